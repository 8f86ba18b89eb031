# Bug 3921: a temporary directory that `TMP` or `TEMP` names is refused

**Found by** a model that tested the fixes of room and defaults.

**How it showed.** `TMP` or `TEMP` names a directory of the user's with mode 777, and `TMPDIR` is not set. `LocalCluster` raises "anyone can move what is in" it. It starts if `TMPDIR` names the same directory, and it did in cf83a6a9.

**Promise.** The changelog says that the temporary directory is not refused.

**Cause.** The fix of [bug 3279](3279-the-directories-above-a-socket.md). `check_modes`, in `listener.rs`, exempts only `TMPDIR` and `/tmp`. But `_local_node.py` asks Python's `tempfile`, which also takes `TEMP` and `TMP`.

**Fix.** Every place that `tempfile` tries is exempt, except its last resort, the current directory.

**Test.** `test_a_cluster_starts_in_a_temporary_directory_that_is_not_sticky`, in `tests/launching/test_local_clusters.py`.
