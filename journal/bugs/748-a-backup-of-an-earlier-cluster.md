# Bug 748: a node joined a backup of an earlier cluster

**How it showed.** The cluster had once been started afresh under the same prefix. The registry went back to a backup from before that, and a node restarted while the others were silent. It joined at once, and said `NotFound` of a checkpoint.

**Found by.** A tester of the operator's tools.

**Cause.** A view of another cluster never counted as older than the `.members` file.

**Fix.** It does. The node goes on only once every host in the file has answered, or shown that its node has ended.

**Cost.** After a fresh start, a host whose file names one that stays silent waits, until that file is deleted. The first host always did.

**Test.** `test_a_node_that_restarts_on_a_backup_of_an_earlier_cluster_waits` in `tests/test_old_registry.py` fails without the fix.

**Attacked.** A tester reran both forms of the case, and the node waited each time; the test fails on the code before the fix. When the others woke, a restore was refused until the registry had been emptied, and then worked. The waiting node did not join after that, two times of two, since it had taken the backup's cluster for its own (bug 750).
