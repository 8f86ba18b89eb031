# 3863: an old node that wakes during a reboot captures the new one

**Found by** a model that fixed saves and the launchers, as the rest of [bug 3862](3862-an-old-node-that-wakes-during-a-restart.md).

**How it showed.** The same, if the restarted node has lost the files beside its socket, as in a reboot. A `lookup` there gives the earlier cluster's object.

**Cause.** A node that remembers nothing takes the first invitation.

**Given up,** since no fix is possible. Take a second history, in which no later cluster was founded: the host at the join address was just down for that long. There the two must join again, since nodes that come back with an empty disk are promised to. While the later cluster is silent, both nodes get exactly the same inputs in either history. To wait for a better invitation would only make it take a longer silence.

**Test.** The case "in a reboot" of `test_a_node_of_an_earlier_cluster_captures_no_restarted_node`, in `tests/membership/test_recovering_the_log.py`, is expected to fail.

**Narrowed.** The argument needs a node that remembers nothing, and a reboot need not make one. The note is now [kept in the home directory too](../decisions/notes-for-a-successor.md), and "in a reboot" passes. The case "after a wipe" is what is left, and is expected to fail.
