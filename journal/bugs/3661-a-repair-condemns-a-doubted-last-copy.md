# Bug 3661: a repair condemns a doubted last copy

**Found by** a model that tested the fixes of spilling and placement.

**How it showed.** With `--copies 1`, one block gave errors for longer than `expel_after`, while nobody fetched it. After the disk had recovered, its value raised `ValueLost`. The fix of bug 3222 caused it.

**Cause.** The scrub's doubt started a repair, whose reads count towards a bad block.

**Fix.** Doubt makes no keeper unfit while the owner doubts a value that no backup has, since no newcomer could get that. A mend that gets nothing rests for 8 s, so that two keepers don't condemn each other's blocks; that part has no test.

**Test.** `tests/keeping/test_spill_disks.py`.
