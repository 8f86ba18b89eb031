# Bug 4043: a drain with no leader never ends

**Found by** a model that tested the operator's tools.

**How it shows.** Two of three voters are dead. After 100 s, with an `--expel-after` of 2 s, `moorings drain` on another host has neither ended nor said anything. The same happens while a lone arbiter is paused.

**Promise.** A drain "fails after 40 s with no progress" (CHANGELOG.md). With no leader, calls that run out of time raise `Unavailable`, which names the missing voters (docs/operations/cluster.md).
A worker's calls do wait without end once its node has lost its lease, as the reference says. But `expel` and `unpublish` end after 10 s in this scene, and name the voters.

**Cause.** `give_up_groups` in `crates/daemon/src/admin/operations/draining.rs` ends a stalled drain only for want of room, or of hosts that answer. Its order never lands, and nothing looks at the log.

**Fixed.** A drain that has stalled with no leader fails and says so. It orders its own undoing, and does not wait for that, which needs a leader too.

**Test.** `test_a_drain_ends_though_the_log_has_no_leader` in `tests/operations/test_drains_with_no_leader.py`.
