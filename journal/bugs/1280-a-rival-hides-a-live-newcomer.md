# Bug 1280: a restore over a rival view gave up a live newcomer that was not named

**How it showed.** With `--copies 1`, n4 joined and published while n1 was slow to reach etcd. The registry went back to a backup. While n1 and n4 were paused, n2 restarted twice without its `.members` file, so its rival view also knew an n4.
n2 was stopped, n1 woke, and `restore --without n2` succeeded there while n4 was still paused. The name raised `ValueLost`, n4 stalled, and a restore on n4 was refused as a conflict.
If n1 can fetch n4's view first, nothing is lost. With no rival, the restore is refused and names n4.

**Found by.** A tester of the fix of [bug 980](980-without-gives-up-a-live-newcomer.md). It is what is left of that bug, and was the same before the fix.

**Cause.** The hosts of a rival view are named by their old ids. So the restore counted every id that the rival knew as named, though a member's link may be with another node of that id.
And n1 had been shown two views of one number, so its view was taken to conflict with any later one.

**Fix.** Each member reports the tokens of the unknown nodes that have dialed it, even one that it refused. An id counts as the rival's only if such a node has that id or a later one, and all of those have the tokens that the rival's view gives them.
So the restore is refused, and names n4. It then succeeds on n4, since a view whose lineage shows that it came from a disputed one no longer conflicts with that.

**Cost.** A member's answer to a restore has one more field. A node of the rival history that a member has heard of, and that the rival's view no longer has, must now be named too. The refusal lists it.

**Test.** `test_nor_does_one_over_a_rival_that_knows_the_same_id` in `tests/test_repeated_restores.py` fails without either half of the fix.

**Attacked.** A tester read the change and found no way to break it, but tried no new case on the real system. Its test, which is the case that first showed the bug, failed on the code before the fix and passed four times with it. A newcomer that no member has a link with, and the path for a refused token, were not run.
