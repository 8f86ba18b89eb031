# Bug 5103: a gather waits for its root, beside idle backups

**How it showed.** 8 workers on each of 7 hosts put 12 MB with `to=root`, on links of 80 Mbit/s. They raised `NotSaved` after 47 s.

**Causes.** There were three. The deadline was [bug 5102](5102-puts-fail-while-their-bytes-move.md)'s. No put knew that the root's link was shared by seven hosts, and its own by none.
And each put judged its backup by the time for its own bytes at 5 MB/s, so eight that shared one link all hedged, again and again, and so slowed each other further.

**Fixed.** A backup says how many hosts it is pulling from, and puts go round one that has three times as many as their host has pullers. The allowance at 5 MB/s is for all of the host's unsaved puts.
The puts are saved in a median of 18 s. [The numbers for each change](../decisions/one-machine-for-a-call.md#a-gather) are in the journal.

**Test.** `a_gather_does_not_wait_for_its_root_beside_idle_backups`, in `testing/sim/tests/busy_links.rs`.
