# Bug 3107: Dask frees the value in a worker plugin

**Found by.** A model that tested the connectors.

**How it shows.** The client registers a plugin with a handle, and drops its own. The Dask workers end. In the next to join, the plugin's handle raises `HandleExpired`.

**Cause.** The scheduler keeps only the plugin's pickle, which is a cancelled ticket. Nothing holds it, as a dataset's is held.

**Still open.** No fix has been tried. The suggested rule: a handle that a call has accepted is held before that call returns, and until its reader has it or has gone. Where Moorings can't hold it, the call is refused at once. One more patch for each of Dask's paths would not do.

**Test.** `test_a_worker_plugin_holds_its_handle_for_the_workers_that_join_later`, in `tests/integrations/test_dask_side_paths.py`, is expected to fail.
