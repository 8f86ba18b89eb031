# Bug 1280: a restore over a rival view gives up a live newcomer that was not named

**How it showed.** With `--copies 1`, n4 joined and published while n1 was slow to reach etcd. The registry went back to a backup. While n1 and n4 were paused, n2 restarted twice without its `.members` file, so its rival view also knew an n4.
n2 was stopped, n1 woke, and `restore --without n2` succeeded there while n4 was still paused. The name raised `ValueLost`, n4 stalled, and a restore on n4 was refused as a conflict.
If n1 can fetch n4's view first, nothing is lost. With no rival, the restore is refused and names n4.

**Found by.** A tester of the fix of [bug 980](bug-980-without-gives-up-a-live-newcomer.md). It is what is left of that bug, and was the same before the fix.

**Cause.** The hosts of a rival view are named by their old ids. So `carry_out` in `restore.rs` counts every id that the rival knows as named, though a member's link may be with another node of that id.

**Still open.** For lack of time, no fix was tried. A member could report the token of each link with an unknown node, and the restore excuse only a link whose token is that of the rival's member. That changes the wire format.
Or the operator could have to name the rival's ids too, which would refuse the restore that `test_nodes_that_went_on_from_an_old_view_wipe_nothing_and_can_be_left_out` demands.

**Test.** `test_nor_does_one_over_a_rival_that_knows_the_same_id` in `tests/test_repeated_restores.py` is expected to fail.
