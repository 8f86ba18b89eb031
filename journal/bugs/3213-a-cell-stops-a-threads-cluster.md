# Bug 3213: running an unrelated cell again stops a thread's cluster

**How it showed.** In a Jupyter kernel, one cell started two experiments on threads, each with a `LocalCluster` of its own. Another cell, which only counted the finished ones, was run twice. The second experiment's start stopped the first's cluster, whose fetch raised `Expelled`.

**Found by.** A model that tested the clients and connectors.

**Cause.** `_notebook.current_run` gives the cell that ran last, on any thread, even while no cell is running. So both clusters passed for that cell's.

**Fix.** A cluster belongs to a cell only if that cell's code is on the stack. Asking for the main thread missed asyncio's tasks (bug 3345). Any other lasts until it is closed or collected.

**Test.** `test_a_threads_cluster_does_not_belong_to_the_cell_that_ran_last` in `tests/notebooks/test_cells.py`.
