# 3747: an orderly stop lets an earlier cluster back

**Found by** a model that tested the later repairs of stops.

**How it showed.** A node of an earlier cluster still runs, and the later cluster is stopped node by node. The next node at the join address joins the earlier one, and lookups give its stale objects.

**Cause.** The last node to stop says `is_alone`, on which `meet_other_cluster` takes back an address that it had ceded. That line came with the fix of bug 3643, which so reopens bug 3230.

**Fix.** An address is ceded to any later cluster, and the node remembers whether that ever had several nodes. It invites there again only if it never had, and its own cluster has several voters and a leader, which is the case of bug 3643. To ask only for a leader, or for that and other nodes in the table, failed in a simulated cluster of two.

So a working earlier cluster still takes in a restarted node that it has only ever met alone. It can't tell that from a mistaken `init`. That breaks no promise. The lone cluster ended with its only process, and names end with their cluster. The new node joins the only cluster there is, which has a leader and gives its own latest objects.

**Test.** `test_an_earlier_cluster_captures_nobody_after_a_later_one_is_stopped` in `tests/membership/test_founding.py`, and `a_leftover_node_invites_nobody_where_it_has_met_a_later_cluster_of_one` in `crates/control/tests/log`.
