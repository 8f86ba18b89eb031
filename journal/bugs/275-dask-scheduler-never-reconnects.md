# Bug 275: Dask's scheduler held no result once its node had restarted

**How it showed.** From then on, a result was held only by the Dask worker that had it. If that worker died while the result was on its way, nothing held its values.

**Found by.** A tester of the clients, by reading. The test below confirmed it.

**Cause.** Workers send each result's handles to a mailbox of the scheduler's. That ended with its node, and was never connected again.

**Fix.** The scheduler tries each second to connect a new one, and then tells the workers. A worker that was not told asks when its message is refused. Either way it sends the handles of all its results.

**Cost.** One message for each result with handles, after such a restart. The arguments and datasets that were held through the dead node still go with it, as [the guide](../../docs/guide/dask.md#limits) says.

**Test.** `test_the_scheduler_holds_results_again_after_its_node_restarts` in `tests/with_dask/test_tasks.py`.

**Attacked.** A tester ran its test, and only read the rest. A Dask worker on the same node tells the new mailbox nothing of its old results, since their handles ended too. The guide says to restart it.
