# Bug 1044: a host of a lost view confirmed puts for the next host that had its id

**How it showed.** A host joined, and the registry was emptied before any member had read that. A restore passed it over, and the next host was given its id. The first confirmed puts as the second's backup.
When their owner died, a third of 150 open tickets raised `HandleExpired`. With no second host, a member could later fetch the lost view, and stall the cluster.

**Found by.** A tester of operations.

**Cause.** That of [bug 980](980-without-gives-up-a-live-newcomer.md) and [bug 951](951-a-reused-node-id-drops-messages.md). A restore ignored links with unknown nodes, and a link was known by the node's id alone.

**Fix.** Theirs. The restore is refused until it is run on the newcomer, or names it. Where no restore can know, as on an old registry that looks sound, the link is dropped once a view gives the id to another token.
The first case was run again, with and without the second host, and nothing was lost or stalled.

**Cost.** No more than theirs.

**Test.** Both cases of `test_a_host_of_a_lost_view_confirms_no_put_for_another` in `tests/test_lost_joins.py` fail without those fixes.

**Attacked.** A tester reran the first case once, and it passes. Both cases of the new test pass, and fail on the old code. The attacks on the fix itself are on the pages of bugs 980 and 951.
