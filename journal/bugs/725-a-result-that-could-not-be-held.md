# Bug 725: a Dask result that could not be held when it was made was freed at its spill

**How it showed.** A task returned a carried handle while no backup could be made. Dask spilled the result once all was well again, and later tasks got `HandleExpired`.

**Found by.** A tester of the clients.

**Cause.** The plugin gave up on holding it, and the spill let go of the only handle.

**Fix.** That of [bug 781](781-a-spilled-result-loses-its-handle.md), which is the same bug, found by reading.

**Cost.** None beyond that.

**Test.** `test_a_result_that_came_while_no_backup_could_be_made_may_be_spilled` in `tests/with_dask/test_outages.py`.

**Attacked.** A tester reran the script that first showed it, which passes, and saw both cases of its test fail on the code before the fix. The rest is on the page of bug 781.
