# Bug 1200: a Dask `submit` that raised a warning kept its arguments

**How it showed.** With warnings as errors, a graph of over 10 MB raised "Sending large graph". Its handle's value was still stored 17 s after Dask had closed.

**Found by.** A tester of the fix of bug 1028, a `submit` on a closed client.

**Cause.** Dask serializes the graph, which opens its ticket, then warns, and then sends. The fix of 1028 covered only `ClosedClientError` in the last step. A Ctrl-C in between did the same.

**Fix.** Any exception from Dask's `_graph_to_futures` cancels the ticket, unless the client has been asked to send the graph. From then on it may be read, so its ticket stays, as in [bug 1028](1028-a-failed-submit-keeps-its-arguments.md).

**Cost.** One more of Dask's methods is wrapped. The wrapper's module is added to Dask's `ignore-modules`, so that its dashboard still shows the user's code.

**Test.** In `tests/with_dask/test_tasks.py`, `test_a_submit_that_raises_a_warning_leaves_nothing` and `test_a_submit_that_is_interrupted_before_it_sends_leaves_nothing` fail without the fix.
`test_a_submit_that_is_interrupted_once_it_has_sent_keeps_its_arguments` guards against an early free.

**Attacked.** A tester saw the two tests fail without the fix, and pass in three runs with it. Six threads made 1,200 calls of `submit`, `map` and `compute` on one client, of which half raised the warning, each with a handle that other graphs shared. Every graph that was sent gave the right answer, and no value was left. An asynchronous client and real signals were not tried.
