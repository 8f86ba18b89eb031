# Bug 3270: `recover --without` of hosts that still run makes two clusters

**Found by.** A model that listed what the project's own records admit.

**How it shows.** One host of three is cut off. The operator recovers there without the others, and accepts. A `publish` then returns on the other side, and a later `lookup` on this one gives the older object.

**Cause.** A node can't tell hosts that are cut off from dead ones, so it takes the operator's word. The others still have a majority, and never hear of it.

**Still open.** No fix has been tried. While the cut lasts, nothing can reach the other side to stop it.

**Test.** `test_a_recovery_without_hosts_that_run_on_gives_no_older_edition`, in `tests/faults/test_two_clusters.py`, is expected to fail.
