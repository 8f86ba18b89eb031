# 3344: running a cell again stalls on its added hosts

**Found by** a model that tested the fixes of stops and names.

**How it showed.** With no fault, re-running a notebook cell that starts a cluster and a LocalCluster(join=) can stall for 61 s and warn of lost values; cf8c3f30 took 1 s.

**Cause.** `LocalCluster.__init__` closes the cell's earlier clusters in the order of a `WeakSet`. Since the fix of bug 3002, added hosts that are closed last try to hand over to a cluster that has ended.

**Open.**

**Test.** `test_running_a_cell_again_stops_its_added_hosts_at_once` in `tests/integrations/test_notebook_added_hosts.py`.
