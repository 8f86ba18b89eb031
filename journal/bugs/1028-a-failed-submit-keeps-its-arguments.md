# Bug 1028: a Dask `submit` on a closed client left an open ticket

**How it showed.** Each `client.submit(f, handle)` on a closed client raised `ClosedClientError`, and left a ticket that held the value until `moorings cancel`.

**Found by.** A tester of the clients.

**Cause.** Dask pickles a graph before it finds that it can't send it.

**Fix.** The graph's ticket is cancelled when the client refuses to send it. A graph that the client has accepted may yet be read, so its ticket stays, as it does when a client is killed.

**Cost.** None.

**Test.** `test_a_submit_on_a_closed_client_leaves_nothing` in `tests/with_dask/test_tasks.py`.

**Attacked.** A tester reran the find's script, which passed. On the old code the test's body passes, and it errs only in its teardown. The fix covers only a closed client: a submit that raises Dask's warning of a large graph as an error still leaves its ticket, in 2 of 2 runs (bug 1200, which the old code has too).
