# Bug 781: a Dask result that was spilled lost a handle that could not be saved

**How it showed.** A task returned a carried handle while no backup could be made. Dask spilled the result, then or after the fault had passed, and it came back as a `LostHandle`.

**Found by.** A tester of the clients, by reading.

**Cause.** A spill wrote a stand-in for any error, and Dask let go of the only good handle. And the plugin held nothing for a handle that it had failed to save, so a later spill's pickle outlived its value.

**Fix.** A spill raises an error that may pass, and Dask keeps the result in memory. The plugin keeps a handle that it could not save for as long as Dask has the result.

**Cost.** Such a result is not spilled until the fault has passed. If it is by itself over Dask's target for memory, Dask fails its task instead, saying that it could not be pickled.

**Test.** `test_a_result_that_came_while_no_backup_could_be_made_may_be_spilled` in `tests/with_dask/test_outages.py`.

**Attacked.** A tester saw both cases of the new test fail on the code before the fix, and the script of bug 725 pass now. Sixty reads of data that had been spilled while its node was away, in six outages, were all right. A result that could not be held is never anchored later, so each answer with it needs an open ticket, and those could stay (bug 892). The failure of a task that is over Dask's target by itself was not tried.
