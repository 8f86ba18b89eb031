# Bug 3532: a repeated `attach` succeeds without setting up a worker

**Found by.** A model that tested the clients and connectors.

**How it showed.** `attach` raises because a Dask worker's node is down, and is called again once it is back. It succeeds, but that worker is never set up, so it keeps old values, and frees that of a spilled result early. It passes if the node is up during the first `attach`, and restarts after it.

**Promise.** After `attach`, handles are safe on present and future workers.

**Cause.** `OnWorker` is `idempotent`, and the scheduler has kept it from the call that failed. So the second `register_plugin` does nothing. The rest is as in bug 3531.

**Fix.** That of [bug 3531](3531-a-dask-worker-that-starts-before-its-node.md): the call that raised has set the worker up all the same.

**Test.** `test_an_attach_that_is_repeated_after_a_fault_sets_up_every_worker` in `tests/with_dask/test_attaching.py`.
