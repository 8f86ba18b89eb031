# Bug 247: keepers that were away through 300 views and a restore could never return

**How it showed.** Both keepers of a checkpoint were paused and expelled. 300 views passed, and etcd lost its disk and was restored. The keepers woke with their stores whole, and stalled for good: the view `can't be traced back`.

**Found by.** A tester of the operator's tools.

**Cause.** The annals of [bug 21](021-view-of-another-history.md) were only in the registry, so a restore could not write them back.

**Fix.** Every node copies each entry that its view leads to, those from before it started too (`daemon/annals.rs`). A restore [files what any member has](312-restore-returns-before-the-annals.md).
The proof that a keeper demands is as strict as before.

**Cost.** Each node keeps 2 KB for every 128 views that the cluster has had, and reads them when it starts.

**Test.** `test_keepers_that_sleep_through_hundreds_of_views_and_a_restore_return` in `tests/test_old_registry.py`. Every member is restarted before the loss, so none has seen those views go by.

**Attacked.** A tester killed and restarted the members just after the restore, and the keepers stalled for good again: [bug 312](312-restore-returns-before-the-annals.md). The first case now passes.
