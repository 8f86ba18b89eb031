# Bug 6432: two backups pull one long put

**Found by** a model that timed full stores, in traces of `moorings bench full`.

**How it showed.** In tight stores, about half of the puts of 0.5 to 2 GB were pulled by two hosts at once, and one copy was then thrown away. That takes the room and the CPU twice, and halves the owner's link.

**Cause.** A backup that has refused a put stays in line for room. By the time that it finds some, the owner has as a rule asked another, which may have had room at once. The fix of [bug 5771](5771-attempts-beside-one-that-is-pulled.md) stopped a third attempt, and let those two run.

**Fix.** When a backup finds room beside an attempt that nobody has refused, one of the two ends. The other attempt stays if it is 0.1 s old, since it is then being pulled. A younger one ends, since its refusal may be on its way.

**Test.** `a_backup_that_finds_room_late_does_not_pull_beside_one_that_is_under_way`, in `crates/protocol/src/calls/puts/mod.rs`. The test of bug 5771 beside it now also expects the younger attempt to end.
