# Bug 3624: Dask frees what an argument puts as the scheduler pickles it

**Found by.** The model that fixed bug 3707, of which it is what is left.

**How it shows.** A task's argument calls `put` in its `__getstate__` every time, even after it has been loaded with a handle. A worker that is slow to read the task gets `HandleExpired`.

**Cause.** The scheduler holds the handles in its own copy of the task. Its pickle for the worker has others, which nothing holds.

**Still open.** No fix was tried, for want of time. `with_keepers` could keep those with the task.

**Test.** `test_what_an_argument_puts_on_the_scheduler_outlasts_a_slow_worker` in `tests/integrations/test_dask_side_paths.py` is expected to fail.
