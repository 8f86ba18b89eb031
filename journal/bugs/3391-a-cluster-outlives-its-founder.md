# 3391: added hosts drop last copies once their founder is closed

**Found by** a model that tested the fix of bug 3344, which caused it.

**How it showed.** Once the LocalCluster that founded a cluster with voters= is closed, closing added hosts while the rest are paused for 8 s loses all their last copies, with no warning.

**Cause.** `_stop` in `_local_node.py` takes a stopped founder for an ended cluster, which holds only with an arbiter. So the nodes get 2 s of patience, and the warning is left out.

**Open.**

**Test.** `tests/faults/test_clusters_that_outlive_their_founder.py`.
