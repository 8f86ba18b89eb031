# 3643: a ceded address is never taken back

**Found by** a model that tested the fixes of the log, recovery and stops.

**How it showed.** The host at the join address is restarted while it is cut off, and somebody runs `init` there. After the cut has healed, the operator restarts that node to undo this. It never joins the real cluster, which is healthy, and says to run `init` again. The fix of bug 3230 caused it: in cf8c3f30 it joins. Only that bug's page has the remedy.

**Cause.** `Context::ceded` is cleared only when the same cluster answers at that address, which needs an invitation first. It does not lapse, however long the node there has had no cluster.

**Fix.** A cluster with several voters and a leader goes on inviting where the later cluster has no other node, since that ends with a restart. If others had joined the mistaken cluster, or the real one has one voter, it still takes a member's address in `--join`. The first form of this fix caused bug 3747.

That corner breaks no promise. The operator's `init` gave the address to a later cluster, and the earlier one sees the same whether that was meant or not. If it took the address back, it would serve stale names whenever it was meant (bugs 3230 and 3747).
Meanwhile the restarted node has no cluster and answers nothing, and the real one keeps its values. The manual gives the remedy.

**Test.** `test_a_restart_undoes_a_mistaken_init` in `tests/membership/test_founding.py`. `test_a_members_address_undoes_a_mistaken_init_beside_one_voter` has the corner and its remedy.
