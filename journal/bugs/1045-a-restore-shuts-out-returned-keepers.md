# Bug 1045: a restore shut out keepers that had just joined again

**How it showed.** Both keepers of a checkpoint were expelled, and joined again. The registry was emptied before any member had read that. A restore wrote the older view, and the members wrote another after it.
From then on the keepers' view conflicted with theirs, so the checkpoint was lost though no node had failed.

**Found by.** A tester of operations.

**Cause.** That of [bug 1044](1044-a-restore-leaves-a-live-twin.md). The restore ignored the members' links with the keepers' new ids.

**Fix.** That of [bug 980](980-without-gives-up-a-live-newcomer.md). The restore is refused, and says to run it on one of those hosts. The first case then reads its checkpoint.
A keeper that has reached no member since it joined was still shut out, which is [bug 1150](1150-a-keeper-that-joins-unheard.md).

**Cost.** No more than that fix's.

**Test.** `test_a_restore_shuts_out_no_keeper_that_has_joined_again` in `tests/test_lost_joins.py` fails without it.

**Attacked.** A tester reran the first case once, and it passes. The new test passes, and fails on the old code. The attacks on the fix itself are on the pages of bugs 980 and 951.
