# Bug 3541: a task that is submitted again keeps the scheduler's void handles

**Found by.** A model that tested the clients and connectors.

**How it showed.** The node of Dask's scheduler restarts, and a waiting task is submitted again with a sound handle, as the guide says. It still raises `Expelled`, if its old future exists. Give `pure=False`. It passes if the second `submit` has `pure=False`.

**Promise.** If the scheduler's node dies, it is enough to submit everything again.

**Cause.** Handles to one value hash alike, so the task has its old key. Dask keeps the old `run_spec`, whose handles ended with the node, and throws the new one away.

**Given up.** We had the scheduler take the new copy of such a task, and the test still failed: `submit` sends nothing for a key that it has a future of. That was undone. The guide says to release the old futures first.

**Test.** `test_a_task_can_be_submitted_again_after_the_schedulers_node_restarts` in `tests/with_dask/test_failures.py`, which is expected to fail.
