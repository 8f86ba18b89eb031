# 4022: a pool hangs once the handle in its `initargs` is dropped

**Found by** a model that tested the clients and connectors.

**How it showed.** With no fault, a `Pool` that spawns is given a handle in `initargs`, and has `maxtasksperchild`. The program drops its handle. When the first child is replaced, the pool's thread dies of `HandleDropped`. `map` then waits for good, and so does `terminate`. It passes if the handle is kept.

An executor with `max_tasks_per_child` hangs in the same way. So does a pool whose handle is kept, once its node has restarted: the thread dies of `Expelled`.

**Promise.** The guide says that a handle keeps its value alive from the moment that a pool or an executor has taken it.

**Cause.** The pool pickles `initargs` again for each child, on its `_handle_workers` thread. `_waiting.py` looks only at tasks and queued items, and does not count that thread as a pickler, so the handle gets no spare.

**Fix.** A handle is noted as it is pickled for a pool's or an executor's child. While that may start another, with no child's death ([bug 4162](4162-a-plain-pool-keeps-dropped-initargs.md)), the handle counts as [waiting](../decisions/holding-what-waits-in-a-queue.md), so a `drop` or a `close` leaves a spare.
To search `initargs` was rejected on paper: it would also hold what a `__getstate__` leaves out, for the pool's whole life.

Any other error of ours would have ended that thread too. So it now does as a queue's does: it waits for a fault that may pass, and otherwise gives the child a stand-in.
If an initializer then raises, a `Pool` starts children for ever, as it does after any initializer's error. An executor that has had no task is [bug 4122](4122-an-executor-with-no-task-holds-no-initargs.md).

**Cost.** Once `multiprocessing.queues` is imported, each plain pickle of a handle makes one more call in Python. While such a pool runs, any `drop` in its process frees its value about 50 ms later, as it does while tasks wait.

**Test.** The tests in `tests/pools/test_starts_and_ends.py`.
