# Bug 795: a lossy backup that lacked values was never replaced

**How it showed.** A backup died, and the newcomer lost 60% of the large packets that came to it. It got none of 15 values, and took the free place with only their records.
It was heard from, and was not found slow. After 100 s those values still had one copy, beside a sound host with room. With 15% of all packets lost it got them in the end, and with 35% it was unheard, and replaced.

**Found by.** A tester suspected it, and a developer showed it in network namespaces.

**Cause.** A backup that lacks a value was unfit only if it was full, or slow in a trial.

**Fix.** So is one that has got none of the values that it lacks for 30 s, unless the owner can't read some value or a keeper is being drained. As ever, it loses its place only to a newcomer that has everything.
If that one gets stuck too, the fault is probably the owner's, and no third is tried unless it is found slow.

**Cost.** While an owner's disk gives nothing, one more host copies the rest of each of its groups that a backup lacks values of. Ticket calls wait for that newcomer too.

**Test.** `a_backup_that_never_gets_a_value_is_replaced_though_it_is_not_found_slow` and `it_stays_if_no_other_gets_the_value_either`, in `crates/protocol/tests/unreadable.rs`, fail without the fix.
