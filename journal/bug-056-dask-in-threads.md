# Bug 56: with Dask in threads, dropping your handle dropped Dask's

**How it showed.** With `Client(processes=False)`, `future.result().drop()` made the next task on that future raise `HandleDropped`.

**Cause.** Connections within a process pickle nothing, so both ends had one `Handle` object.

**Fix.** Whatever crosses such a connection and contains a handle is copied, with new handles. Arrays are not copied.

**Cost.** In threads, each argument and result is searched for handles. A handle inside an object of your own class that can't be copied is still shared.

**Test.** `test_in_threads_dropping_ones_own_handle_leaves_dasks` in `tests/test_dask.py`.
