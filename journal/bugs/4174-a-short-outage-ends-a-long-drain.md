# 4174: a few seconds with no leader end a long drain

**Found by** a model that tested the fix of [bug 4043](4043-a-drain-with-no-leader-never-ends.md), which causes it.

**How it shows.** A drain has been copying one large group for longer than `--expel-after` and 10 s. The log then has no leader for 6 s, and the drain fails. Before the fix it finished. An election, or an outage of 4 s, does no harm.

**Promise broken.** A drain returns once other hosts keep all that its host did. A short fault should cost it only time.

**Cause.** `give_up_groups` in `crates/daemon/src/admin/operations/draining.rs` counts its patience from the last group that moved. From then on, one look that finds no leader ends it.

**Fixed** with [bug 4172](4172-a-drain-that-says-it-is-undone-finishes.md).

**Test.** `test_a_long_drain_outlasts_a_few_seconds_with_no_leader` in `tests/leaving/test_drains.py`.
