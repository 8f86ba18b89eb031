# Bug 1101: a signal's handler that interrupted a queue's `get` was taken for the queue

**How it showed.** A handler ran while the program waited in `multiprocessing.Queue.get`, and loaded an expired pickle. It got a stand-in, and no `HandleExpired`. A stand-in that it tested counted as true.

**Found by.** A tester of the clients.

**Cause.** `_is_pool_reading` took any `get` or `recv` on the stack for the reader of the pickle.

**Fix.** It does not if a handler or a finalizer lies in between. Those are told as they are during a pickling. A `get` that the handler makes itself is nearer, and still counts.

**Cost.** A pool's load that has Python's frames between it and the pipe reads the process's handlers.

**Test.** `test_a_handler_that_interrupts_a_queues_get_is_no_part_of_it` in `tests/pools/test_pools.py`.

**Attacked.** A tester saw both cases of the test fail on the old code and pass on the new. The change was read, and no other handler or finalizer was tried.
