# Bug 3270: `recover --without` of hosts that still run makes two clusters

**Found by.** A model that listed what the project's own records admit.

**How it shows.** One host of three is cut off. The operator recovers there without the others, and accepts. A `publish` then returns on the other side, and a later `lookup` on this one gives the older object.

**Cause.** A node can't tell hosts that are cut off from dead ones, so it takes the operator's word. The others still have a majority, and never hear of it.

**Given up,** since no fix is possible. Take three histories. In the first the two others have died, and the lone host must answer after `--accept`. In the second the lone host has died, and the two must go on publishing.
In the third there is only the cut. The lone host gets exactly the inputs of the first, and the two those of the second, so both sides answer. Only something that both can reach could tell them apart, and a cut may leave nothing.

Once the cut heals there is one cluster again: the others [go back](../superseded/going-back.md) to the recovered log.

**Test.** `test_a_recovery_without_hosts_that_run_on_gives_no_older_edition`, in `tests/faults/test_two_clusters.py`, is expected to fail.

## How it ended

`recover` now [refuses](../decisions/freezing.md) to leave out hosts that may be running. Its scene is `the_others_run_on_and_change_names`, in `tests/membership/test_recovering_the_log.py`. Without `--force` the recovery is refused, and all is whole once the hosts are back. With it, the host freezes and is salvaged. The argument above still holds for `--force`, so `test_a_forced_recovery_without_hosts_that_run_on_gives_no_older_edition`, in the same file, is expected to fail.
