# Bug 3624: Dask frees what an argument puts as the scheduler pickles it

**Found by.** The model that fixed bug 3707, of which it is what is left.

**How it showed.** A task's argument calls `put` in its `__getstate__` every time, even after it has been loaded with a handle. A worker that is slow to read the task gets `HandleExpired`.

**Cause.** The scheduler holds the handles in its own copy of the task. Its pickle for the worker has others, which nothing holds.

**Fix.** The scheduler keeps whatever its pickles of a task need, until that task has ended or is forgotten. Dask pickles a batch of tasks later, on any thread, so a task is known by the argument of Dask's `dumps`. To wrap the task would have shown the wrapper to a worker in the same process.

**Cost.** One more handle on the scheduler for each in a running task, and a walk of the stack for each handle that its process pickles for Dask.

**Test.** `test_what_an_argument_puts_on_the_scheduler_outlasts_a_slow_worker` in `tests/with_dask/test_side_paths.py`.
