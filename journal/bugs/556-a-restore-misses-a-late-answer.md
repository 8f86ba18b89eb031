# Bug 556: a restore left the cluster stalled, if an answer of the lost registry was still on its way

**How it showed.** A view was written, and the first read that showed it was slow. Meanwhile the registry was emptied, and `moorings restore` succeeded. The node then took the view from the late answer, and stalled. Only a second restore ended that.
`test_a_lost_take_over_takes_no_old_worker_for_its_successor` failed on it in 15 runs of 30, on four busy cores.

**Found by.** A tester of the changes to tests. That test's workload had been changed so that it passed ([test-changes.md](../runs/test-changes.md)).

**Cause.** A member told the restore what it had seen, and then saw more, by a request that had begun before the loss. The late answer to a renewal of its lease could do the same.

**Fix.** A node that answers a restore takes the request that it has in flight for failed, which the protocol allows of any request, and reads again. Nobody has acted on the answer that it drops.

**Cost.** A restore can delay a node's renewal by one retry. A node drops at most one answer between two renewals, so that restores in a loop can't starve its lease.
So a registry that is lost after one restore, before the node has renewed again, can still need a restore more, for which the error asks.

**Test.** `test_one_restore_is_enough_though_a_read_of_a_lost_view_is_on_its_way` in `tests/test_restore_races.py` failed in 4 runs of 4 on 5aaf425. The test above has its first workload back, and passed 30 runs of 30, four at a time on four cores.

**Attacked.** A tester reran the scripts of bugs 556 and 553, which pass. Then 832 restores in 40 s on a sound registry all succeeded, while about 1,200 rounds of publishes and take-overs had no error and none waited over 0.3 s. So the dropped replies starved no lease. The new tests were not run without the fix.
