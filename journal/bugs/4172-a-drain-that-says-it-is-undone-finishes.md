# 4172: a drain that says it is undone finishes

**Found by** a model that tested the fix of [bug 4043](4043-a-drain-with-no-leader-never-ends.md), which causes it.

**How it shows.** The log loses its leader while a drain is copying. The command fails, and says that the drain "is undone once there is one". When the leader is back the drain often finishes instead, and the host's puts raise `NotSaved` until its node is restarted.
Before the fix the command waited, and then reported success.

**Promise broken.** A drain that fails is undone.

**Cause.** The copies arrive without a leader, so the owners' promotions wait beside the order to undo the drain. If they land first, no group names the host, and `can_undrain` is false. `give_up_groups` in `crates/daemon/src/admin/operations/draining.rs` checks for that, but returns before the check if it lacks a leader.

**Fixed.** Only a drain that has not begun fails for want of a leader. One that has begun waits for a leader, as before.

**Test.** `test_a_drain_that_says_it_is_undone_leaves_the_host_in_use` in `tests/leaving/test_drains.py` failed in about half of its runs.
