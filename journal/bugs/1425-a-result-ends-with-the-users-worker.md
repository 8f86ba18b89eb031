# Bug 1425: closing a worker of one's own voided a finished Dask result

**How it showed.** A task returned `current_worker().put(...)` while another task had a worker open. Once that was closed, the tasks that used the result on the same Dask worker raised `HandleDropped`. The client could still read it.

**Found by.** A tester of the clients.

**Cause.** Dask stores the very object that a task returns, and gives that to the tasks beside it. The fix of [bug 55](055-dask-and-the-users-worker.md) held the value for pickles only.

**Fix.** If a result is a handle of any Moorings worker but Dask's, or has one with only plain tuples around it, the Dask worker stores a handle of its own in its place. Nothing else is copied.

**Cost.** Each such handle takes one more load, and its tuples are made anew. A carried one is stored as a listed one.

**Test.** `test_a_result_outlives_the_worker_that_put_it` in `tests/with_dask/test_tasks.py`.

**An attempt that failed.** We first stored a deep copy of any result with such handles. That mended lists, dicts and plain objects, but caused bugs [1600](1600-a-copied-result-is-finalized.md), [1601](1601-a-copied-result-splits-a-dict.md), [1602](1602-a-copied-result-loses-its-file.md) and [1603](1603-storing-a-result-takes-quadratic-time.md).
Those lost files and gave wrong answers silently, with no worker closed, whereas this bug raises an error. So we undid it. Even a list or a dict can't be copied safely, since something else may refer to it.

**Still open.** A handle in a list, a dict, a closure or any other object remains the task's own. So does one that a fault kept from being handed over when the task ended.
It raises `HandleDropped` once its worker is closed. The test's cases `in_an_object` and `in_a_closure` are expected to fail.

We had no time to try moving a `Handle` object from one worker to another in place. It is not a small change: the object is immutable, and threads use it without a lock.
Nor is it plainly right. The user may still have that very object, which would then outlive the `close` that is promised to drop it.

**The deep copy, attacked.** A tester returned about 45 kinds of result from tasks on Dask workers in processes, with and without the fix. With it, the original's clean-up ran under the stored copy, which deleted a temporary directory and dropped handles (bug 1600); shared lists and dicts were split (1601); a memory map and a future stopped working (1602); and some results took quadratic time (1603). The first case passed, but the tester judged the fix worse than its bug. Dask in threads and faults were not tried.

**Since.** [The Dask adapter's last rules](../decisions/dask-stops-growing.md) says what became of this, and of its tests.

## Listed as open again

A narrower contract did not end this, so it is in the known issues again. Plain Dask does the same with a file that is closed. A passing test still records today's behaviour, and must go with a fix.

`test_a_handle_in_a_results_list_outlives_the_worker_that_put_it`, in `tests/with_dask/test_side_paths.py`, is expected to fail.

**Given up.** Copying the result caused four worse bugs. Moving the handle in place would keep it alive through the `close` that promises to drop it. The value stays held, and the error is explicit.
