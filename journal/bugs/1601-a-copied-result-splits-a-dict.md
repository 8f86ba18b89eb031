# Bug 1601: the copy of a Dask result split a dict that its parts shared

**How it showed.** A result had two parts with one dict of settings, and a handle in one of them. The next task on that worker changed a setting through one part, and read the old one through the other.

**Found by.** A tester of the fix.

**Cause.** The first fix of [bug 1425](1425-a-result-ends-with-the-users-worker.md) copied the parts that had handles, with their lists and dicts, and kept the others.

**Fix.** The copy is undone. Only plain tuples are made anew.

**Cost.** Most of [bug 1425](1425-a-result-ends-with-the-users-worker.md) is open again.

**Test.** `test_the_parts_of_a_result_still_share_a_dict` in `tests/with_dask/test_results.py`.

**Attacked.** A tester reran the script that first showed this bug, once, after the copy was undone, and it passed. So did the new tests of finalizers and of handles that a task drops after a scatter or a gather. Spilling and the loss of a Dask worker were not tried, and the change was not reverted.
