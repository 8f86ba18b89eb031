# Bug 72: an unread standard error froze the node until it was expelled

**How it showed.** With a full pipe for a log, as under a pager or after Ctrl-S, the node's next warning stopped its loop. Its healthy workers were expelled with it.

**Found by.** One of the reviews of f7ed91f.

**Cause.** Whichever thread logged wrote to the descriptor itself. The line that says that the node is ready, and the report of a panic, did the same, so a node could also fail to abort.

**Fix.** All three go through `cli/outlet.rs`: a queue of 1 MiB, and a thread. A writer waits up to 10 ms for its line to be out, and not at all while earlier ones wait.

**Cost.** Two more threads. Lines beyond the queue are left out, and the log says how many. An ending node gives its log one second.

**Test.** `tests/launching/test_surroundings.py`, and `lines_that_nobody_reads_are_bounded_and_counted`.

**Attacked.** A second reader only read the fix, and reran its script and its tests, the tests under load.
