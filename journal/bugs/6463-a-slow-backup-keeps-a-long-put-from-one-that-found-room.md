# Bug 6463: a slow backup keeps a long put from one that has found room

**Found by** a model that read the change "Hold no put for a group that is not coming, and pull a long one once", and tried it on real nodes. No release had it.

**How it showed.** One backup was full until 0.4 s into a put of 40 MB, and the only other had a link of 20 Mbit/s. The put took 3.3 to 3.6 s, where it had taken 0.43.

**Cause.** That change ended one of two attempts when a backup found room late, so that only one would pull. It kept the attempt that was under way. But an owner hears only that a backup is pulling, and not how far it has come.

**Fix.** That part is undone, by "Let a backup that finds room late race the one that is pulling", so both pull again. [The decision](../decisions/real-sizes-in-full-stores.md) says what that costs.

**Test.** `a_long_put_makes_no_attempt_beside_one_that_has_found_room_until_that_stalls` and `a_backup_that_finds_room_late_races_one_that_is_under_way`, in `crates/protocol/src/calls/puts/mod.rs`.
