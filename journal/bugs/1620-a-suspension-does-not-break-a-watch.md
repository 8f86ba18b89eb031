# Bug 1620: peers that had been suspended too said that they had watched a host throughout

**How it showed.** A host lacked the registry for 5 or 10 s, and was then the first of a job to be suspended. The others stopped 29 s after the cut began. It was expelled when all went on, though no host had seen it silent for 30 s. It breaks promise P61.

**Found by.** A developer, in the attempt at [bug 1571](1571-a-suspension-just-after-a-cut.md).

**Cause.** Such a host writes that its lease has lapsed, and a peer expels it if it has watched its silence without a break. The peer told a break by the time between its looks. But a node's clock leaves its own stops out, so a suspension was no break.
The protocol's tests had one clock, which went on in a pause, and so did not show it.

**Fix.** A gap of over three beats in the clock that goes on in a pause breaks the watch too (`Silence::note_gap`).

**Cost.** A host that could not renew before a pause of over 30 s is expelled only by its lease, if all its peers were stopped for a part of that pause.

**Test.** `a_suspension_spares_a_host_whose_cut_and_early_stop_come_to_29_seconds`, in `crates/protocol/tests/hosts/membership.rs`, fails without the fix. On real nodes with etcd, three such suspensions of three expelled the host without it, and none with it.

**Attacked.** A tester cut one of three real nodes from etcd for 5 or 10 s, stopped it, and suspended the rest about 29 s after the cut began, for 2.5 to 12 s. In other runs that host woke first, or the job was suspended twice. No worker had an error in seven runs, and a host that was paused for 32 s was still expelled though one or both of its peers were stopped for 4 s of that. These runs were not repeated without the fix, and no load or larger cluster was tried.
