# 3568: up does not tell of its last death

**Found by** a model that tested the operator's tools.

**How it showed.** The last node of `up --join` dies. The cluster is never told, so with one other host every lookup times out.

**Cause.** `announcing_deaths` speaks only through this launcher's own live nodes, and tries for ever with none.

**Fix.** A cluster takes orders only through one of its own nodes' sockets, so this was first given up. But a new node at the dead one's address proves it dead, as a tester pointed out. So with no node left, `up` starts one there, and stops it as soon as it has joined. That also brings back a log of two voters. A node that stopped in order has told the cluster itself, and gets no successor. If the successor can't join, `up` prints the command to run.

The cost is that the cluster sees one more node come and go.

**Test.** `test_up_join_tells_of_its_last_nodes_death` in `tests/launching/test_local_clusters.py`.
