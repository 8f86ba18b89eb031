# Bug 56: with Dask in threads, dropping your handle dropped Dask's

**How it showed.** With `Client(processes=False)`, `future.result().drop()` made the next task on that future raise `HandleDropped`.

**Cause.** Connections within a process pickle nothing, so both ends had one `Handle` object.

**Fix.** Whatever crosses such a connection and contains a handle is copied, with new handles. Arrays are not copied.

**Cost.** In threads, each argument and result is searched for handles.

**Test.** `test_in_threads_dropping_ones_own_handle_leaves_dasks` in `tests/test_dask.py`.

**Still open.** A result that is an object of your own class, and can't be pickled or copied, is one object at both ends, and so are the handles in it. Dropping one makes the next
task raise `HandleDropped`. To copy the object would part it from whatever its lock guards. That is `test_in_threads_a_handle_beside_a_lock_is_dasks_own_too[an object]`, which is expected to fail.

**Attacked.** A second reader returned `(lock, handle)`. The search stopped at the lock, so the handle was shared. It now passes over what can't be pickled, which is that test's other case.
