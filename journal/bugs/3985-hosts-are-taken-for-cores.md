# 3985: hosts are taken for a list of cores

**Found by** a model that tested the fixes of the launchers. The fix of bug 3845 caused it.

**How it showed.** The list `u@a c[1,2,3]` lost `c2`, and `a slots=1,10-0-0-2` its second host, with no error.

**Cause.** `MORE_CORES` in `python/moorings/run/host_lists.py` dropped any digits and dashes after any setting, or after the word that follows any `@`.

**Fix.** It drops only numbers and ranges, and only after `binding=`, or after Grid Engine's count and queue.

**Test.** Those lists, in `tests/launching/test_host_lists.py`.
