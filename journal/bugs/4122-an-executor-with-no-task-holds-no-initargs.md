# Bug 4122: an executor that has had no task does not hold its `initargs`

**Found by.** The model that fixed [bug 4022](4022-dropped-initargs-hang-a-pool.md), of which it is the rest.

**How it shows.** A `ProcessPoolExecutor` that spawns has a handle in `initargs`, which the program drops before its first `submit`. That raises `HandleDropped`.

**Cause.** Such an executor has no thread and has pickled nothing, so none of our code has seen it.

**Given up.** Nothing was built. Only a search of all the process's objects at each `drop` would find it, or a change to the standard library's class. The error comes at once, and says to keep the handle.

**Test.** `test_an_executor_holds_it_before_its_first_task` in `tests/pools/test_starts_and_ends.py` is expected to fail.
