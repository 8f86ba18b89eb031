# Bug 1022: a handle after an open netCDF4 or h5py file in a Dask result was freed at its spill

**How it showed.** A task returned `{"file": netCDF4.Dataset(path), "sst": handle}`, and Dask spilled that. Each later task raised `HandleExpired`.

**Found by.** A tester of the clients.

**Cause.** The plugin's search stops at the first object that pickle refuses, but Dask has its own way to write these. The spill wrote a cancelled ticket, and nothing held its value.

**Fix.** A spilled file keeps whatever holds the values of its tickets, until Dask deletes it or its worker closes. That does not depend on the search of the result. To refuse the spill would fail a task whose result is over the target by itself. Such a result is sent with an open ticket, as is anything that the plugin does not hold.

**Cost.** One reference for each handle in a spilled result. If the search missed it, the first spill also takes hold of it.

**Test.** `test_a_spill_holds_a_handle_that_the_search_of_its_result_missed` in `tests/with_dask/test_results.py`.

**Attacked.** A tester reran the find's script with netCDF4, and the mean was right. The test's two cases with listed handles fail on the old code, and all four pass on the new. The spill's hooks were read, and no new fault was aimed at them.
