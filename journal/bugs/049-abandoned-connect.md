# Bug 49: a `connect` that had timed out took the name later

**How it showed.** `connect(name=…, replace=True)` timed out on a paused node, and the worker was started elsewhere. When the node woke, the dead attempt took the name from the live worker, and then released it.

**Found by.** One of the reviews of f7ed91f.

**Cause.** The node claimed the name without looking whether anybody was still waiting for the answer.

**Fix.** It looks between reading the holder and swapping, so a name is taken only from a worker that had it while the client still waited. If the client hangs up during the swap, the name is swapped back. An unfinished claim is no longer released by the node's loop, which would race with that.

**Cost.** None. A client that gives up in the instant in which its answer is on the way has still replaced the worker that it asked to replace.

**Test.** `test_a_connect_that_timed_out_takes_no_name_later` in `tests/names/test_workers.py`.

**Attacked.** A second reader cancelled an `aio` connect, forked while a connect waited, and paused the client past its deadline. No connect that failed took the name. One that was paused, and whose node woke first, succeeded late, and said so.
