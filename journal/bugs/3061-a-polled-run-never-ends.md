# Bug 3061: a run that was polled never ended

**Found by.** A model that tested the Python client.

**How it showed.** An asyncio rank gave each try at 256 MB only 10 ms.

**Cause.** Each try began its copy afresh.

**Fix.** A copy that was cut short is seen through by the next try, for as long as the node answers within 0.2 s. I did not keep progress in `out`, since a new array can have the address of the last, and the program may have changed it. The cost is that one try overruns its timeout by one copy, and holds up an event loop meanwhile. See [keeping teams in step](../decisions/teams-in-step.md).

**Test.** `test_long_copies_end_however_short_each_try_is[cancellation]` in `tests/arrays/test_repeated_calls.py`. It fails on cf8c3f30.
