# Bug 3892: `fire_and_forget` keeps a quick task's arguments for good

**Found by.** The model that wrote [the Dask layer](../decisions/dask.md), which left it to Dask.

**How it showed.** A task ends before the scheduler hears of its `fire_and_forget`. Its arguments' values stay for as long as the scheduler runs.

**Cause.** Dask releases such a task only as it ends. `client_desires_keys` does not look at whether it already has.

**Fix.** Each second, the scheduler's plugin releases those that have ended. A future or another task that wants one still keeps it.

**Cost.** A pass each second over the unfinished tasks of `fire_and_forget`.

**Test.** `test_a_task_that_ends_before_fire_and_forget_lets_go_of_its_argument` in `tests/with_dask/test_side_paths.py`.
