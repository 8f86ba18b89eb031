# Bug 1603: storing a Dask result took quadratic time

**How it showed.** A result had a handle, and 1,000 objects that shared a grid of 2,000. It held up its worker's event loop for 5.2 s, where it had taken 0.03 s.

**Found by.** A tester of the fix.

**Cause.** The first fix of [bug 1425](1425-a-result-ends-with-the-users-worker.md) searched each item by itself, to learn whether it needed a copy, and so went through the grid for each.

**Fix.** The copy is undone. Only plain tuples are made anew.

**Cost.** Most of [bug 1425](1425-a-result-ends-with-the-users-worker.md) is open again.

**Test.** `test_what_the_items_of_a_result_share_is_not_searched_for_each` in `tests/with_dask/test_results.py`.

**Attacked.** A tester reran the script that first showed this bug, once, after the copy was undone, and it passed. So did the new tests of finalizers and of handles that a task drops after a scatter or a gather. Spilling and the loss of a Dask worker were not tried, and the change was not reverted.
