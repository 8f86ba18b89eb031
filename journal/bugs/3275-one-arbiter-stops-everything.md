# Bug 3275: the death of the only arbiter stops every call

**Found by.** A model that listed what the project's own records admit.

**How it shows.** A `LocalCluster` has three healthy hosts, and its arbiter is killed. Once their leases have ended, even the fetch of a value on the worker's own host waits.

**Cause.** These clusters have one voter, and nothing recovers the log without it. A node that no leader has heard can't know that it was not expelled.

**Given up.** Nothing is lost or wrong, and `moorings recover` or `voters=` mends it. The launcher could run that itself, but with the only voter gone no recovery is whole, and only an operator may accept the doubt.
The reference also says that the log stands still while the arbiter is dead, and programs that rehearse a recovery rely on that, as five of our own tests do.
Nor can a fetch go on with no leader: to a host, that is the same as being cut off and expelled, after which its handles must fail.

**Test.** `test_a_default_cluster_outlives_its_arbiter`, in `tests/membership/test_waits.py`, is expected to fail.

**How it ended.** Fixed: [a launcher replaces its arbiter](../decisions/launchers-replace-their-arbiter.md), and a recovery that every host answers leaves no doubt. That test passes, and `tests/membership/test_recovering_the_log.py` has the rest.
