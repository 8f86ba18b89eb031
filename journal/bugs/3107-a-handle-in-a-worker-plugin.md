# Bug 3107: Dask frees the value in a worker plugin

**Found by.** A model that tested the connectors.

**How it shows.** The client registers a plugin with a handle, and drops its own. The Dask workers end. In the next to join, the plugin's handle raises `HandleExpired`.

**Cause.** The scheduler keeps only the plugin's pickle, which is a cancelled ticket. Nothing holds it, as a dataset's is held.

**Fix.** By [the rule for what Dask keeps](../decisions/what-dask-keeps.md): `register_plugin` makes a ticket that the plugin owns, until it is replaced or removed. A nanny's plugin gets one too.

**Test.** `test_a_worker_plugin_holds_its_handle_for_the_workers_that_join_later` and the one after it, in `tests/with_dask/test_side_paths.py`.
