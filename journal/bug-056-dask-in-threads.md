# Bug 56: with Dask in threads, dropping your handle dropped Dask's

**How it showed.** With `Client(processes=False)`, `future.result().drop()` made the next task on that future raise `HandleDropped`.

**Cause.** Connections within a process pickle nothing, so both ends had one `Handle` object.

**Fix.** Whatever crosses such a connection and contains a handle is copied, with new handles. Arrays are not copied. Nor is a closure, or an object that can't be pickled, since a copy would
part it from whatever its lock guards. A handle in one of those has two owners, and nothing says which of them calls `drop`. So that does nothing, and the handle lasts until neither refers to it.

**Cost.** In threads, each argument and result is searched for handles. A handle with two owners keeps its value until it is collected.

**Test.** The first three `test_in_threads_…` in `tests/test_dask.py`.

**Still open.** `drop` is promised to make a handle raise `HandleDropped`, and one with two owners goes on fetching, even after Dask has let go of it. While Dask has it, the next task fetches through
the same object, so to refuse one is to refuse both, which was the bug. To end the sharing when Dask releases the result has not been tried.
The value is right, and is freed late. That is `test_in_threads_a_handle_that_both_ends_had_is_dropped_like_any_other`, which is expected to fail.

**Attacked.** A second reader returned `(lock, handle)`. The search stopped at the lock, so the handle was shared. It now passes over what can't be pickled.
A tester found what is still open, which came with the fix. Handles that went to Dask as arguments, in a submitted closure or by `scatter` were dropped as usual.
