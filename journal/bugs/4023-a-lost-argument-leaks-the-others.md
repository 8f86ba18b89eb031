# 4023: a pool's task with a lost value keeps its other arguments for good

**Found by** a model that tested the clients and connectors.

**How it showed.** An executor's task has a sound handle, and then one whose value is lost. The task fails with `ValueLost`, and the sound value is never freed, though every handle is dropped. Each such task leaks one more. It passes if the lost handle comes first.

**Promise.** Memory is reclaimed within 15 s of the last drop.

**Cause.** The sound handle has made its open ticket when the second one's `__reduce__` raises, and the executor throws the pickle away. That is the mechanism of [bug 97](097-failed-pickle-leaks.md), but the error is Moorings' own, and a pool can't be told to use `worker.dumps`. `reduce_unsent` in `_pools.py` gives a stand-in only for a queue.

**Open.**

**Test.** `test_a_task_that_fails_for_a_lost_value_keeps_no_other` in `tests/integrations/test_lost_values_in_pools_tasks.py`, an expected failure.
