# Bug 795: a lossy backup that lacked values was never replaced

**How it showed.** A backup died, and the newcomer lost 60% of the large packets that came to it. It got none of 15 values, and took the free place with only their records.
It was heard from, and was not found slow. After 100 s those values still had one copy, beside a sound host with room. With 15% of all packets lost it got them in the end, and with 35% it was unheard, and replaced.

**Found by.** A tester suspected it, and a developer showed it in network namespaces.

**Cause.** A backup that lacks a value was unfit only if it was full, or slow in a trial.

**Fix.** So is one that has got none of the values that it lacks for 30 s, unless the owner can't read some value or a keeper is being drained. As ever, it loses its place only to a newcomer that has everything.
If that one gets stuck too, the fault is probably the owner's, and no third is tried unless it is found slow.
Since [bug 914](914-a-trickle-keeps-a-lossy-backup.md), getting some of them does not put that off.

**Cost.** While an owner's disk gives nothing, one more host copies the rest of each of its groups that a backup lacks values of. Ticket calls wait for that newcomer too.

**Test.** `a_backup_that_never_gets_a_value_is_replaced_though_it_is_not_found_slow` and `it_stays_if_no_other_gets_the_value_either`, in `crates/protocol/tests/unreadable.rs`, fail without the fix.

**Attacked.** A tester had a real newcomer lose 60% of its full packets, or every long transfer: it was replaced after 37 s and 32 s and a second death lost nothing, where the code before the fix lost 20 of 60 values each time. Both new tests fail with the fix taken out. With 28% lost the backup was still in place after 74 s, and a second death lost 60 of 180 values, 3 of 3 times (bug 914); by reading, each value that gets through starts the 30 s again. The cost beside an owner with a failing disk was only read.
