# Bug 3102: a value is freed while its handle waits in a queue

**Found by.** A model that tested the connectors.

**How it showed.** A producer put 20 handles on a `multiprocessing.Queue`, and closed its worker. The reader got stand-ins that held nothing. A `drop` after the `put` did the same.

**Cause.** The queue's own thread pickles later, and only that makes the ticket.

**Fix.** [A spare holds what waits in a queue](../decisions/holding-what-waits-in-a-queue.md). It covers `ProcessPoolExecutor.submit` too, which had the same fault.

**Test.** `tests/pools/test_queues.py`. It also checks that the handles which are in no queue are freed while that is stalled.
