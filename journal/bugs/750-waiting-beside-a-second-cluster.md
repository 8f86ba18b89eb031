# Bug 750: a node that had waited beside a second cluster never joined its own

**How it showed.** A new host founded a second cluster on an emptied registry. An old host restarted, and rightly waited. The operator cleared that cluster away and restored, but the node stayed stalled until it was restarted.

**Found by.** A tester of the operator's tools.

**Cause.** A node kept for good to the cluster of the first view that it read.

**Fix.** One that has not asked to join, and whose `.members` file names another cluster, forgets that view once the registry no longer has its cluster. It then hears the witnesses again, as a new process would.

**Cost.** None.

**Test.** The test of [bug 748](748-a-backup-of-an-earlier-cluster.md) ends in this case, and fails there without this fix.

**Attacked.** A tester reran the case and that of bug 748, and both passed; the test fails with this fix alone taken out. A node also waited beside two foreign clusters in turn, with its own hosts paused or running, and the registry was then emptied or put back to a backup. In all four forms it joined no foreign cluster, founded none, and after the restore gave the latest object of a name. On a backup that had its own last view it joined before the restore, as a new process does, and a lookup then raised `Timeout` and gave no older object.
