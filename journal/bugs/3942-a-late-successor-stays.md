# 3942: a successor that joins late stays, unwatched

**Found by** a model that tested the fixes of the launchers. The fix of [bug 3568](3568-up-does-not-tell-of-its-last-death.md) caused it.

**How it showed.** The last node of `up --join` died while the arbiter was paused for 125 s. `up` gave up, and printed the `expel` to run. But its successor joined once the arbiter was back, and stayed as a host. `up` no longer watches that node, so it would not tell of its death.

**Promise.** The successor leaves as soon as it has joined, and `up` tells the cluster of each node's death.

**Cause.** `_prove_dead` in `python/moorings/_local_node.py` leaves the process running when its wait of 120 s runs out.

**Fix.** `up` still prints the command when that wait runs out, but then waits on, and stops the successor whenever it joins. Killing it at the deadline was rejected, since the cluster would then never hear of the death.

**Test.** `tests/launching/test_local_clusters.py`, which shortens that wait.
