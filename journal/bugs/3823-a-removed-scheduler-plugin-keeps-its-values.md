# Bug 3823: a scheduler's plugin keeps its values after it is removed

**Found by.** A model that tested the clients and connectors.

**How it showed.** With no fault, a `SchedulerPlugin` with a handle is registered, a Dask worker joins or restarts, and the plugin is removed. Its value was still there 40 s later, and went only when that worker restarted. It passes if no worker joins.

**Promise.** A handle in a plugin keeps its value until the plugin is removed or replaced, and memory is back within 15 s.

**Cause.** Dask's `Scheduler.add_worker` runs for as long as its worker stays, and its frame keeps the last plugin that it told. The scheduler's copy of the plugin has real handles, and nothing in `python/moorings/dask/_plugins.py` lets go of them when it is removed.

**Fix.** Our own plugin moves to the end whenever another is added, so it is the one that such a frame keeps. That covers `add_client` too. To drop a removed plugin's handles would break whatever it had given them to.

**Test.** `test_a_removed_plugin_lets_go_though_a_worker_has_joined` in `tests/with_dask/test_attaching.py`.
