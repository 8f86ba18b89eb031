# Bug 220: a Dask dataset did not hold another task's result

**How it showed.** A task published its input as a dataset. When Dask released that result, the value was freed under the dataset.

**Found by.** A tester of the clients.

**Cause.** The scheduler held only the handles in the open ticket of a dataset. A worker makes none for the values that its results hold. It was left over from bug 57.

**Fix.** The header of a serialized value lists tickets for all its handles, and the scheduler loads them all. If one can't be loaded, `publish_dataset` raises.

**Cost.** A result's tickets travel twice: in its pickle, and in its header.

**Test.** `test_a_dataset_holds_a_result_that_a_task_published` in `tests/with_dask/test_datasets_and_answers.py`.

**Attacked.** A tester reran the first case and Dask's tests, and read the change. That found nothing.
