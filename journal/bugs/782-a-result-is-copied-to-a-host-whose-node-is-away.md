# Bug 782: a Dask result that was copied to a worker whose node was away became a lasting stand-in

**How it showed.** A task's input came while its worker's node was restarting. The task failed with `Unavailable`, though the node was back when it used the handle.

**Found by.** A developer, in mending [bug 780](780-a-passing-fault-loses-a-queues-item.md).

**Cause.** [Bug 565](430-dask-void-result-hangs-its-dependents.md) was mended only for the sender's errors. The receiver's still became a `LostHandle`, which Dask took for a good copy.

**Fix.** In an answer, the receiver too raises `ConnectionError` for an error that may pass, so that Dask asks again.

**Cost.** While a worker's node is away, its tasks wait for such inputs. While a client's is, `result()`, `gather` and `run` raise `ConnectionError` for a handle.

**Test.** `test_a_result_that_is_copied_while_its_receivers_node_is_away_is_kept` in `tests/with_dask/test_outages.py`.

**Attacked.** A tester saw the new test fail on the code before the fix, and had a task wait out a 2 s outage of its node for four inputs, which it then read rightly. But the error ends the reading of an answer at its first key, so the open tickets of its other keys stayed for good: 15 in one run (bug 892). With Dask in threads, a passing error still made a lasting stand-in of a result (bug 894).
