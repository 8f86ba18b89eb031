# Bug 1421: a `multiprocessing.Queue` threw an item away if its handle could not be pickled

**How it showed.** The other host of two was paused for 50 s, or the producer's host was drained. `put` on the queue returned, and the consumer saw a gap in the items, with no error.

**Found by.** A tester of the clients.

**Cause.** A queue pickles in a thread of its own, which prints an error and goes on to the next item. [Bug 726](726-stand-ins-as-keys-and-in-queues.md) mended only the reading side.

**Fix.** In that thread, a handle whose ticket can't be made is pickled as a stand-in, which raises the reason at each use. So is one that was dropped too soon, and a stand-in that is passed on. An executor's queue still fails the task's future.

**Cost.** The stand-in holds nothing, so the producer has to send that handle again. Its standard error no longer shows the failure.

**Test.** `test_a_queue_loses_no_item_whose_handle_cannot_be_pickled` in `tests/pools/test_pools.py`.

**Attacked.** A tester reran the pause and the drain, in which the consumer now gets a stand-in that raises the reason. No item was lost with a dropped handle as a key, in an array of objects or in a `JoinableQueue`, nor with a closed worker's handle in a lazy xarray. The new test passed three times and fails on the older code. A manager's queue still loses its item (bug 1555).
