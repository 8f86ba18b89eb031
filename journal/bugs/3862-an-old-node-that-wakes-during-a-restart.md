# 3862: an old node that wakes during a restart captures the new one

**Found by** a model that fixed saves and the launchers, as the rest of [bug 3230](3230-an-old-cluster-captures-a-node.md).

**How it showed.** A node of an earlier cluster woke while the node at the join address was being restarted. That joined the earlier cluster, and a `lookup` there gave day 10 and not 40.

**Cause.** Only the inviter could hold back, and it had met nobody of the later cluster.

**Fix.** A node notes beside its socket when its cluster was founded, once that has other nodes. Its successor at that address takes no invitation from an earlier one. It still joins whatever it finds at its own `--join` addresses, which is how to go back on purpose. A lone cluster is not noted, or a restart would not undo a mistaken `init` (bug 3643).

It costs one more small file, which outlasts the node.

**Test.** The case "in the restart" of `test_a_node_of_an_earlier_cluster_captures_no_restarted_node`, in `tests/membership/test_recovering_the_log.py`.
