# 6301: the supervisor's handler enters itself

**Found by** a model that took [the final figures](../runs/final-figures.md), with 1,024 nodes.

**How it showed.** The supervisor of a `LocalCluster` raised `RecursionError` as its nodes were stopped.

**Cause.** Its handler of SIGCHLD polled every node, and the next signal entered it again before it had finished.

**Fix.** The handler does nothing. The signal wakes the main loop through a pipe, and that polls the nodes.

**Test.** `test_the_supervisor_outlasts_a_storm_of_ended_children` in `tests/launching/test_local_clusters.py`. The fault takes a race. The old code passed that test once on crowded cores, and hung in it on the next run.
