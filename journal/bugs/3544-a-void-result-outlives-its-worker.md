# Bug 3544: a copy of a void result keeps Dask from computing it again

**Found by.** A model that tested the clients and connectors.

**How it showed.** A node restarts while a Dask task there runs, and a worker on another host copies its result. After the first Dask worker is restarted, as the guide says, the result still raises `Expelled`, for good. It passes if no other worker reads the result before that restart.

**Promise.** If a node dies, restart the Dask workers on that host, and Dask computes their results again.

**Cause.** `in_an_answer` gives the other worker a `LostHandle` for a lasting error. Dask counts that as a good replica, so the loss of the first worker recomputes nothing, and retries fail too.

**Given up.** To refuse the copy would have its readers wait without end, unless someone restarts the first worker, where they now get an error that says why. Restarting the readers' workers too computes it again.

**Test.** `test_a_void_result_is_computed_again_though_another_worker_has_read_it` in `tests/with_dask/test_failures.py`, which is expected to fail.
