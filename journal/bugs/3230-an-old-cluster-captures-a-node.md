# 3230: a node of an earlier cluster captures a restarted node

**Found by** a model that tested the operator's tools.

**How it showed.** A host was paused while the operator founded a new cluster. Some time after it woke, the node at the join address was restarted. About one time in three it joined the old cluster,
printed a ready line with no warning, and a `lookup` there gave day 10 and not 40.

**Cause.** `greet` and `search` go on inviting at a join address where they have met a stranger, and a node with no cluster takes the first invitation.

**Fix.** The roster says when its founder started, by the calendar. A node that meets a later cluster at a join address invites nobody there, until its own cluster is there again. A node of the later cluster answers an earlier one's invitation, so that it finds out.
To stop at any stranger would be simpler, but after one capture the new cluster would stop inviting, and the old one would not.

A node that wakes only while the one at the join address is being restarted has met nobody, which was [bug 3862](3862-an-old-node-that-wakes-during-a-restart.md). To bring that host back to an earlier cluster on purpose, give it a member's address in `--join`.

**Test.** `test_a_node_of_an_earlier_cluster_captures_no_restarted_node` in `tests/membership/test_recovering_the_log.py`, and `a_node_of_an_earlier_cluster_invites_nobody_where_it_has_met_a_later_one` in `crates/control/tests/log`.
