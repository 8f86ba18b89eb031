# Bug 1607: the copy of what a task scattered or gathered outlived the original's clean-up

**How it showed.** A task scattered or gathered an object with a handle and a `TemporaryDirectory`. The directory was deleted while the object was in use.

**Found by.** A tester of the fix.

**Cause.** The first fix of [bug 1428](1428-a-task-shares-what-it-scatters.md) gave the receiver a deep copy, with the outcome of [bug 1600](1600-a-copied-result-is-finalized.md).

**Fix.** The copy is undone. Only plain tuples are made anew.

**Cost.** `drop` does nothing to a handle that the task and Dask both have.

**Test.** `test_nor_is_what_a_task_has_scattered_or_gathered` in `tests/with_dask/test_tasks.py`.

**Attacked.** A tester reran the script that first showed this bug, once, after the copy was undone, and it passed. So did the new tests of finalizers and of handles that a task drops after a scatter or a gather. Spilling and the loss of a Dask worker were not tried, and the change was not reverted.
