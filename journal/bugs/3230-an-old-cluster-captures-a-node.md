# 3230: a node of an earlier cluster captures a restarted node

**Found by** a model that tested the operator's tools.

**How it showed.** A host was paused while the operator founded a new cluster. Some time after it woke, the node at the join address was restarted. About one time in three it joined the old cluster,
printed a ready line with no warning, and a `lookup` there gave day 10 and not 40.

**Cause.** `greet` and `search` go on inviting at a join address where they have met a stranger, and a node with no cluster takes the first invitation.

**Open.**

**Test.** `test_a_node_of_an_earlier_cluster_captures_no_restarted_node` in `tests/faults/test_nodes_behind_the_operator.py`.
