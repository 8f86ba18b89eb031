# Bug 1200: a Dask `submit` that raises a warning keeps its arguments

**How it showed.** With warnings as errors, a graph of over 10 MB raised "Sending large graph". Its handle's value was still stored 17 s after Dask had closed.

**Found by.** A tester of the fix of bug 1028, a `submit` on a closed client.

**Cause.** Dask serializes the graph, which opens its ticket, then warns, and then sends. The fix of 1028 covers only `ClosedClientError` in the last step. A Ctrl-C in between does the same, by reading, and a client that is still closing may too. Neither has a test.

**Still open.** Untried: cancel the tickets made in `_graph_to_futures` on any exception, unless the message was queued.

**Test.** `test_a_submit_that_raises_a_warning_leaves_nothing` in `tests/test_dask.py` is expected to fail.
