# Bug 443: a node forgot its last cluster if the registry was spelled otherwise

**How it showed.** A host's `--registry` was edited to list more members of etcd. The registry was emptied, and the node restarted before the restore. It founded a second cluster, said `NotFound` of a checkpoint, and the restore was refused.

**Found by.** A tester of the operator's tools.

**Cause.** The `.members` file counted only if the URL in it was the same to the byte.

**Fix.** It counts for any etcd with the same prefix, and for any path to the same directory. Members are not compared, since all of them may have been replaced or renamed.

**Cost.** A host that is moved to another etcd, with the same prefix, waits while nodes of its old cluster run or are silent. Delete its `.members` file, or use another prefix.

**Test.** `test_a_node_knows_its_last_cluster_however_the_registry_is_spelled` in `tests/test_old_registry.py`. `test_a_node_that_is_given_another_prefix_founds_a_cluster_there` bounds the cost.

**Bug 554.** A directory's old spelling that no longer resolved, such as a link that had been removed, still counted as another registry. It now counts as maybe the same.
So a node that is moved from a directory that is gone also waits for its old cluster. `test_a_node_knows_its_last_cluster_though_its_old_path_is_gone` fails without that.

**Attacked.** A tester reran the first case, which passes, and the test, which fails on the code before the fix. A directory that was spelled with a trailing slash, with dots, or through a link was known again. One whose old spelling no longer resolves is not, which is bug 554.

**Attacked again.** A tester reran the script of bug 554, which passes, and started a second job at the same sockets after removing the first job's directory. It started at once in 9 runs of 9, also with a new secret, after kills, and beside another cluster. It waits if a program that never answers has taken an old node's port, and its log then says to delete the `.members` file, which is the recorded cost.
