# 3391: added hosts drop last copies once their founder is closed

**Found by** a model that tested the fix of bug 3344, which caused it.

**How it showed.** Once the LocalCluster that founded a cluster with voters= is closed, closing added hosts while the rest are paused for 8 s loses all their last copies, with no warning.

**Cause.** `_stop` in `_local_node.py` takes a stopped founder for an ended cluster, which holds only with an arbiter. So the nodes get 2 s of patience, and the warning is left out.

**Fix.** A cluster counts as ended only if its founder had an arbiter, this process has stopped that, and an added node still names it as the only voter. In any other case, or with no answer, the hosts hand over in full.
To ask only whether the founder had an arbiter would miss a cluster that `moorings recover` has revived. The question adds a little to such a close.

A recovery that the added node has not heard of, or that comes after the close began, is still not waited for.

**Test.** `tests/leaving/test_stopping_voters.py`.
