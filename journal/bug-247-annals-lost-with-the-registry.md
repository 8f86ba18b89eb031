# Bug 247: keepers that were away through 300 views and a restore could never return

**How it showed.** Both keepers of a checkpoint were paused and expelled. 300 views passed, and etcd lost its disk and was restored. The keepers woke with their stores whole, and stalled for good: the view `can't be traced back`.

**Found by.** A tester of the operator's tools.

**Cause.** The annals of [bug 21](bug-021-view-of-another-history.md) were only in the registry, so a restore could not write them back.

**Fix.** Every node copies each entry that its view leads to, those from before it started too (`daemon/annals.rs`). A member that a restore has asked files them all again, as soon as it is not stalled.
A keeper that wakes before then stalls, and goes on by itself. The proof that it demands is as strict as before.

**Cost.** Each node keeps 2 KB for every 128 views that the cluster has had. It reads them when it starts and writes them after a restore, for about 20 ms of each beat, newest first.
They are lost only if the registry loses them and every node that had copied them ends before it has filed them again.

**Test.** `test_keepers_that_sleep_through_hundreds_of_views_and_a_restore_return` in `tests/test_old_registry.py`. Every member is restarted before the loss, so none has seen those views go by.
