# Bug 3624: Dask frees what a plugin puts as it is pickled

**Found by.** A model that tested the fixes for handles on their way, as part of bug 3707.

**How it shows.** A plugin's `__getstate__` calls `put`, and returns the handle. A later worker gets `HandleExpired`.

**Cause.** The scheduler holds the handles that a search of the plugin found, and Dask's own pickle has others.
By reading, the same goes for a task's argument that puts again each time that the scheduler pickles it.

**Still open.** No fix was tried, for want of time. `with_keepers` could give the handles of Dask's own pickle.

**Test.** `test_a_plugin_holds_what_it_puts_as_it_is_pickled` in `tests/integrations/test_dask_side_paths.py` is expected to fail.
