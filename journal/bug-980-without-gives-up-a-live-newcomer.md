# Bug 980: `restore --without` a dead member also gives up a live newcomer

**How it showed.** With `--copies 1`, one host was slow to reach the registry while another joined and published. A third died, and the registry was emptied. A restore on the slow host, without the dead one, succeeded.
The name raised `ValueLost`, and the newcomer stalled. The same command on the newcomer saves everything.

**Found by.** A tester of the fix for [bug 954](bug-954-a-restore-skips-the-views-of-a-live-host.md). It is what is left of that bug. Before bug 832 was fixed, the name gave the edition before.

**Cause.** Any host in `--without` counts as leave to give up every node whose join no member has read.

**Still open.** The restore could refuse unless `--without` names such a node, or while that is still heard on its link. Neither was tried.

**Test.** `test_nor_does_one_that_leaves_another_host_out` in `tests/test_repeated_restores.py` is expected to fail.
