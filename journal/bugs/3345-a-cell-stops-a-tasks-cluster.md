# 3345: running an unrelated cell again stops a task's cluster

**Found by** a model that tested the fixes of stops and names.

**How it showed.** With no fault, re-running a notebook's progress cell makes one asyncio task's new LocalCluster stop another task's, with all its values.

**Cause.** The fix of bug 3213 made `current_run` pass over other threads only. A kernel's tasks run on the main thread, between cells.

**Fix.** A cluster is a cell's only if that cell's own code is on the stack. This replaces the test for the main thread, which was the first fix of bug 3213.

**Test.** `test_a_tasks_cluster_does_not_belong_to_the_cell_that_ran_last` in `tests/notebooks/test_cells.py`.
