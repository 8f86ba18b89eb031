# Bug 1600: the copy of a Dask result outlived the original's clean-up

**How it showed.** A task returned an object with a handle and a `TemporaryDirectory`. The directory was deleted as the task ended. A `__del__` that drops handles ran then too, and the next task got `HandleDropped`.

**Found by.** A tester of the fix.

**Cause.** The first fix of [bug 1425](1425-a-result-ends-with-the-users-worker.md) stored a deep copy of the result. The original became garbage, and its finalizers took what the copy used.

**Fix.** The copy is undone. Only plain tuples are made anew.

**Cost.** Most of [bug 1425](1425-a-result-ends-with-the-users-worker.md) is open again.

**Test.** `test_a_result_is_not_finalized_while_dask_has_it` in `tests/with_dask/test_results.py`.

**Attacked.** A tester reran the script that first showed this bug, once, after the copy was undone, and it passed. So did the new tests of finalizers and of handles that a task drops after a scatter or a gather. Spilling and the loss of a Dask worker were not tried, and the change was not reverted.
