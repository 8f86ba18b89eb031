# Bug 3344: running a cell again waits a minute for a handover

**Found by** a model that tested the fix of bug 3002, which caused it.

**How it showed.** A notebook's cell started a cluster, added hosts with `LocalCluster(join=)`, and published. About every second run of it stood still for 60 s, and warned of lost values.

**Cause.** The cell's earlier clusters were closed in any order. If the founder went first, the added hosts tried to hand their values to nobody.

**Fix.** Added hosts try for only 2 s, and don't warn, once this process has stopped the cluster that they joined. A cell closes founders first, and then all added hosts together. In turn, four sets took 13 s.

**Test.** `test_added_hosts_do_not_wait_for_a_cluster_that_this_process_has_closed`, in `tests/membership/test_log.py`, and `tests/notebooks/test_cells.py`.
