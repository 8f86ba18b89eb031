# Bug 3707: Dask frees what an argument puts as it is pickled

**Found by.** A model that tested the fixes for handles on their way.

**How it showed.** With no fault, a Dask task's argument calls `put` in its `__getstate__`, and returns the handle. The value is often freed, and the task gets `HandleExpired`. A plugin fails likewise. Keep the handle in the object. It passes if the argument keeps its handle.

**Promise.** A handle anywhere in a task's arguments keeps its value until Dask forgets the task.

**Cause.** `serialize` in `python/moorings/dask/_pickles.py` makes its open ticket from one pickle, and then sends another. The values that the second has put are not in the ticket. No fix caused it: cf8c3f30 does the same.

**Fix.** If the second pickle has new handles, the first is sent. A plugin is pickled once, and that pickle's handles are held. [Bug 3624](3624-an-argument-that-puts-each-time.md) is what is left. The two tests with `as_it_is_pickled` in `tests/with_dask/test_side_paths.py` show it with no race.

**Test.** `test_a_task_holds_what_its_argument_puts` in `tests/with_dask/test_side_paths.py`.
