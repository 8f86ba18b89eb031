# Bug 1602: the copy of a Dask result lost what `deepcopy` does not keep

**How it showed.** A result had a handle and a `numpy.memmap`. What the next task wrote and flushed never reached the file. A Dask `Future` in such a result raised `RuntimeError`.

**Found by.** A tester of the fix.

**Cause.** The first fix of [bug 1425](1425-a-result-ends-with-the-users-worker.md) deep-copied all of an object that had a handle, but for plain arrays.

**Fix.** The copy is undone. Only plain tuples are made anew.

**Cost.** Most of [bug 1425](1425-a-result-ends-with-the-users-worker.md) is open again.

**Test.** `test_a_memory_map_in_a_result_still_writes_to_its_file` in `tests/with_dask/test_results.py`.

**Attacked.** A tester reran the script that first showed this bug, once, after the copy was undone, and it passed. So did the new tests of finalizers and of handles that a task drops after a scatter or a gather. Spilling and the loss of a Dask worker were not tried, and the change was not reverted.
