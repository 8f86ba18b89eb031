# Bug 3538: an executor's child keeps the arguments of a task that failed

**Found by.** A model that tested the clients and connectors.

**How it showed.** With no fault, a `ProcessPoolExecutor`'s task raises one exception from another. The values of its arguments stay until another task fails in that child, or the executor ends. It passes if the exception has no cause.

**Promise.** Memory is reclaimed within 15 s of the last drop.

**Cause.** Python's `_process_worker` keeps its last exception in a local variable. It clears that one's traceback, but not that of its cause, whose frames have the task's handles. `Pool` does not.

**Given up.** The child keeps any argument in this way, as we saw with a plain object and no Moorings. A task may also have kept its handle on purpose, so to drop it at the task's end would free values early. It is at most one task's arguments for each child.

**Test.** `test_the_argument_of_a_task_that_failed_is_freed` in `tests/pools/test_failed_tasks.py`, which is expected to fail.
