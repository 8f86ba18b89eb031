# Bug 4043: a drain with no leader never ends

**Found by** a model that tested the operator's tools.

**How it shows.** Two of three voters are dead. After 100 s, with an `--expel-after` of 2 s, `moorings drain` on another host has neither ended nor said anything. The same happens while a lone arbiter is paused.

**Promise.** A drain "fails after 40 s with no progress" (CHANGELOG.md). With no leader, calls that run out of time raise `Unavailable`, which names the missing voters (docs/operations/cluster.md).
A worker's calls do wait without end once its node has lost its lease, as the reference says. But `expel` and `unpublish` end after 10 s in this scene, and name the voters.

**Cause.** `give_up_groups` in `crates/daemon/src/admin/operations/draining.rs` ends a stalled drain only for want of room, or of hosts that answer. Its order never lands, and nothing looks at the log.

**Fixed.** A drain that has not begun, and still has no leader after `--expel-after` and 10 s, fails and says so.
At first any stalled drain did, which caused [bug 4172](4172-a-drain-that-says-it-is-undone-finishes.md) and bug 4174. One that has begun must wait, since only a leader can finish or undo it.

**Test.** `test_a_drain_ends_though_the_log_has_no_leader` in `tests/leaving/test_drains.py`.
