# Bug 1425: closing a worker of one's own voided a finished Dask result

**How it showed.** A task returned `current_worker().put(...)` while another task had a worker open. Once that was closed, the tasks that used the result on the same Dask worker raised `HandleDropped`. The client could still read it.

**Found by.** A tester of the clients.

**Cause.** Dask stores the very object that a task returns, and gives that to the tasks beside it. The fix of [bug 55](bug-055-dask-and-the-users-worker.md) held the value for pickles only.

**Fix.** If a result has handles of any Moorings worker but Dask's, the Dask worker stores a copy with handles of its own. Arrays are not copied. Nor are the items of lists, tuples and dicts that have no handle in them.

**Cost.** A result with handles, or one that can't be pickled, is searched once more, and each such handle takes one more load. An object with such a handle in it is deep-copied, so it is no longer the one that the task returned, as after a spill.
A carried handle in a result is stored as a listed one.

**Test.** `test_a_result_outlives_the_worker_that_put_it` in `tests/test_dask.py`.

**Still open.** A handle in a closure, a class, a DataFrame or another object that `copy.deepcopy` does not copy throughout remains the task's own. So does one that a fault kept from being handed over when the task ended.
It raises `HandleDropped` once its worker is closed. The test's case `in_a_closure` is expected to fail. We have not tried to move a `Handle` object from one worker to another in place, which would need no copy.
