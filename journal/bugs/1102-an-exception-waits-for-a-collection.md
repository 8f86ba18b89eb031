# Bug 1102: values were still stored after a Dask task's exception had had their handles

**How it showed.** After the test of [bug 960](960-a-handle-replaces-a-tasks-exception.md), two values were still stored 15 s later.

**Found by.** The author of that test.

**Cause.** The client's own process still had both handles, in the exceptions. Dask rebuilds a traceback from frames whose callers have the exception as a variable, which is a cycle. None of its objects is ours but the handle. One `gc.collect()` in the client freed both values, and no Dask worker had a handle.

**Why it is no bug.** A handle holds until it is dropped or collected, and these were neither. Any other object in such an exception lasts as long. [The guide](../../docs/guide/dask.md#limits) now says so.

**Test.** That of bug 960 now collects, and demands an empty store with Dask still up.

**Attacked.** A tester ran the test, which passed, and agrees from reading that this is no bug: the handles are live objects in the client, and one collection frees them. The guide's new line weakens no promise.
