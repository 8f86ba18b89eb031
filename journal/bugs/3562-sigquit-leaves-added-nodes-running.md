# 3562: SIGQUIT leaves added nodes running

**Found by** a model that tested the operator's tools.

**How it showed.** Ctrl-\ ends `up --join`, but its nodes run on unseen for 60 s. Nodes that are started afresh meanwhile join the old cluster: `init` is refused, and lookups give the old objects. The fix of bug 3002 caused it: cf8c3f30 starts afresh.

**Cause.** `moorings up` handles SIGQUIT only once `leave` has begun. Before that it dies of it, and its supervisor then has the nodes hand over.

**Fix.** `up --join` passes SIGQUIT on to its nodes from the moment that they are up, and then leaves as it would have.

**Test.** `test_sigquit_of_up_join_ends_its_nodes_at_once` in `tests/launching/test_local_clusters.py`.
