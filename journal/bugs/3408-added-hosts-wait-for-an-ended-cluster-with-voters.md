# 3408: added hosts wait for an ended cluster with voters

**Found by** a model that tested the third fixes of saves and stops.

**How it showed.** With no fault, once a LocalCluster(3, voters=3) is closed, closing a host that was added to it and keeps a published value takes 61 s. A fix caused it (by the code, e9a83006, which brings bug 3344 back for such a founder): cf8c3f30 took 1 s.

**Cause.** `founder_at` in `_cluster.py` knows only a founder with an arbiter, though this one had every vote.

**Fix.** A cluster has ended if this process has stopped its founder, and most of the voters that an added node names were the founder's. An arbiter is one case of that.

**Test.** `test_added_hosts_close_soon_once_all_voters_are_closed` in `tests/leaving/test_stopping_voters.py`.
