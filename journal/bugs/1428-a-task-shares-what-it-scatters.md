# Bug 1428: a handle that a task scattered and then dropped was dropped for Dask too

**How it showed.** A task called `worker_client().scatter([handle])` and dropped its handle. The next task on that future raised `HandleDropped`. So it did after a task had dropped what `gather` gave it.

**Found by.** A tester of the clients.

**Cause.** In a task, Dask's client writes and reads the worker's store directly. Nothing is pickled or sent, so the task and the store had one `Handle` object.

**Fix.** Both short cuts give the receiver a handle of its own, if it is the value itself or has only plain tuples around it. Any other stays one object, which neither side can drop.
The first fix made a deep copy, which caused [bug 1607](1607-what-a-task-scatters-is-finalized.md).

**Cost.** What a task scatters or gathers is searched for handles. Two more of Dask's methods are wrapped.
What is given up of [bug 56](056-dask-in-threads.md) applies to a handle in a list, a dict or an object: `drop` does nothing to it, and it lasts until nobody refers to it.

**Test.** `test_a_task_may_drop_what_it_has_scattered_or_gathered` and `test_dask_keeps_a_handle_that_a_task_drops_inside_an_object` in `tests/with_dask/test_results.py`.

**Attacked.** A tester reran the first case, which passed, and had a task scatter and gather about 40 kinds of object, with the copying of results switched off. Handles worked in all but a dict that is its own `__dict__`, but an object with a handle is now a deep copy: a memory map, a future or a sentinel in it does not survive, and the original's clean-up may run (bug 1607). The test fails with the commit's product change reverted. Dask in threads and faults were not tried.
