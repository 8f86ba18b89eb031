# Bug 3214: a pause of its keepers frees a value whose handle is in a queue

**How it showed.** Both keepers of three values were paused for longer than `--expel-after`. Meanwhile a healthy worker put its handles on a `multiprocessing.Queue`, which raised and printed nothing. Twenty seconds after the keepers had come back, the items still raised `Unavailable`, and two of the values had been freed. The third was kept, out of everyone's reach.

**Found by.** A model that tested the clients and connectors.

**Cause.** `reduce_unsent` gives up at the first error, and sends a stand-in that holds nothing and never loads. [Bug 1421](1421-a-queue-loses-an-item.md) has the producer send that handle again, but nothing tells it to. The last value is probably kept by the copy of the feeder's locals that `f_locals` makes.

**Fix.** The queue's thread waits for a fault that may pass, and logs a warning. Only an error that lasts makes a stand-in. The feeder's locals are no longer copied.
A reusable ticket would have kept the queue moving, but it ends with its producer, so that was not built.

**Cost.** The items behind it wait too, and so does the producer's exit, unless it has called `cancel_join_thread`. Keepers that are dead hold it up until they are restarted or said to be dead.

**Test.** `test_an_item_that_is_queued_while_its_keepers_are_paused_can_be_fetched_later`, in `tests/pools/test_queues.py`.
