# Bug 3275: the death of the only arbiter stops every call

**Found by.** A model that listed what the project's own records admit.

**How it shows.** A `LocalCluster` has three healthy hosts, and its arbiter is killed. Once their leases have ended, even the fetch of a value on the worker's own host waits.

**Cause.** These clusters have one voter, and nothing recovers the log without it. A node that no leader has heard can't know that it was not expelled.

**Still open.** It is untried to have the launcher recover its own arbiter.

**Test.** `test_a_default_cluster_outlives_its_arbiter`, in `tests/faults/test_endless_waits.py`, is expected to fail.
