# Bug 1061: of two restores over a rival view, one removed what the other had written

**How it showed.** One restore had written a name's record, and not yet its view. A second listed that record as the rival's, and was held up. The first ended, and the nodes went on. The second then removed the record.
It wrote it again a moment later, but nothing would have if its node had died in between.

**Found by.** A tester of the fix for [bug 950](950-a-backup-of-a-lost-view-frees-a-checkpoint.md), by reading. It was then shown on real nodes.

**Cause.** The second only read that the view was still the rival. It took its [turn](249-paused-restore-goes-on.md) with the first removal, and the other could finish in between.

**Fix.** It swaps the rival view for itself, which takes the turn first. So the other has either written its view, and the swap fails, or can write nothing more.

**Cost.** One write in place of a read.

**Test.** `test_a_restore_removes_nothing_that_another_has_put_over_a_rival` in `tests/test_repeated_restores.py` fails without the fix.

**Attacked.** A tester saw the new test pass, and fail on the old code. The change was otherwise only read, and no fault was found.
