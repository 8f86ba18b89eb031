# Bug 6110: a dataset that another library reads lazily is stored as a path

**Found by.** A model that tried faults which users have reported of other systems.

**How it shows.** A `Dataset` whose variables come from cubed, xarray-tensorstore or dask-array is put. After the file is written again, a fetch gives the new numbers.

**Cause.** A variable was read only if its wrappers ended in a `BackendArray`, so every lazy kind that we did not know passed for one in memory.

**Fix.** The list is turned round. A variable is loaded unless it is known to need no reading: it ends in NumPy, an index, the store, or an array of Dask's, which has its own reducer.
Only xarray's wrappers and ours are looked through, since another's `array` attribute may mean anything. Loading a kind that is in memory after all changes nothing.

**Test.** `test_an_opened_file_is_read_by_the_call_that_is_given_it[another library's]`, in `tests/values/test_xarray.py`. It has an adapter that is built as xarray-tensorstore's is; the three libraries themselves were not run.
