# Bug 1428: a handle that a task scattered and then dropped was dropped for Dask too

**How it showed.** A task called `worker_client().scatter([handle])` and dropped its handle. The next task on that future raised `HandleDropped`. So it did after a task had dropped what `gather` gave it.

**Found by.** A tester of the clients.

**Cause.** In a task, Dask's client writes and reads the worker's store directly. Nothing is pickled or sent, so the task and the store had one `Handle` object.

**Fix.** Both short cuts give the receiver handles of its own, as a connection in threads does since [bug 56](bug-056-dask-in-threads.md).

**Cost.** What a task scatters or gathers is searched for handles, and copied if it has any, except for its arrays. Two more of Dask's methods are wrapped.
What is given up of bug 56 applies here too: `drop` does nothing to a handle in something that can't be copied.

**Test.** `test_a_task_may_drop_what_it_has_scattered_or_gathered` in `tests/test_dask.py`.
