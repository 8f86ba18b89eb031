# 4023: a pool's task with a lost value keeps its other arguments for good

**Found by** a model that tested the clients and connectors.

**How it showed.** An executor's task has a sound handle, and then one whose value is lost. The task fails with `ValueLost`, and the sound value is never freed, though every handle is dropped. Each such task leaks one more. It passes if the lost handle comes first.

**Promise.** Memory is reclaimed within 15 s of the last drop.

**Cause.** The sound handle has made its open ticket when the second one's `__reduce__` raises, and the executor throws the pickle away. That is the mechanism of [bug 97](097-failed-pickle-leaks.md), but the error is Moorings' own, and a pool can't be told to use `worker.dumps`. `reduce_unsent` in `_pools.py` gives a stand-in only for a queue.

**Fix.** `multiprocessing` pickles a task into a buffer, and sends none of it after an error. So the tickets are listed on that buffer, and an error of ours ends those before it.
Only a handle that this pickler meets directly counts, since the program's own `__reduce__` may catch the error, or keep a pickle. The task fails as it did.
A stand-in was rejected on paper: the task would run, and after a fault that passes its handle would never load.

What is pickled on a main thread, as a child's result is, or by `mpi4py`, is still bug 97. So is another object's error.

**Cost.** Once `multiprocessing.queues` is imported, each plain pickle of a handle on another thread makes one more call in Python. The first such failure starts the worker that holds a pool's results.

**Test.** The two tests in `tests/pools/test_lost_arguments.py`.
