# Bug 3531: a Dask worker that starts before its node frees results early

**Found by.** A model that tested the clients and connectors.

**How it showed.** A Dask worker starts while its host's node is down, as after a reboot. It is never set up: it keeps the values of its last 10,000 results, and frees that of an older, spilled one whose future lives. It passes if the node restarts only after the Dask worker has started.

**Promise.** Workers that join later are set up by themselves, and spilling a result changes nothing.

**Cause.** `OnWorker.setup` raises `Unavailable` before it has installed anything. Dask logs that, and lets the worker run. The first handle that it loads installs only `_pickles`, whose tickets hold nothing, and `transition` fails for every result. Each of those tracebacks keeps its result alive, until it leaves the worker's log.

**Fix.** `setup` installs everything first, and looks for the node last. If that raises, the worker looks again when it first needs one.

**Test.** `test_a_dask_worker_that_starts_before_its_node_holds_its_results` in `tests/with_dask/test_attaching.py`.
