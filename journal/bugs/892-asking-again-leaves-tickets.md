# Bug 892: each time that Dask asked again for several results, it left open tickets

**How it showed.** Four handles were scattered to a worker whose node was away. Later a task on another needed them all, while that one's node was away for 2 s. The answer was right, but about 15 tickets stayed.

**Found by.** A tester of the clients.

**Cause.** A result that its worker could not hold when it came travels with an open ticket, which reading it ends. The error that makes Dask ask again was raised in the first result, so the others were never read.

**Fix.** The whole answer is read, and then the error is raised.

**Cost.** Each try still makes tickets, which the receiver cancels once its node is back. If it ends before that, they stay ([bug 890](890-a-late-handles-ticket-outlives-its-worker.md)).

**Test.** `test_asking_again_for_several_results_leaves_nothing` in `tests/with_dask/test_outages.py`.

**Attacked.** A tester's script fails on the code before the fix and passes on it: the task's answer was right, and nothing stayed. Sixty reads of data that was scattered and spilled during six outages were still right. A client's `gather` of such data was only read.
