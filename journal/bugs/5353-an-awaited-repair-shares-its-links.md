# Bug 5353: a repair that a call waits for shares its links

It was what was left of [bug 5104](5104-lookups-wait-for-a-whole-repair.md). The call waited, and did not fail.

**How it showed.** In that bug's scene a group needs 16 s, so the promise is 21 s. Five lookups at once took up to 35 s. All 160 names at once are in every group, and took up to 89 s.
In the simulator, one ticket among four hosts waited 219 s for a group that needs 96 s.

**Cause.** A newcomer preferred an awaited group only among those that have the same sources. It went on pulling from other keepers, and other newcomers went on pulling from the same one.

**Fixed.** [A lookup waits for no repair, and other repairs give way](../decisions/calls-beside-repairs.md) to one that a call does wait for.

**Tests.** `nor_for_those_that_other_hosts_pull_from_the_same_keeper`, in `testing/sim/tests/busy_links.rs`, and `a_lookup_waits_for_no_repair_whichever_keeper_is_silent`, in `crates/protocol/tests/hosts/names.rs`.
