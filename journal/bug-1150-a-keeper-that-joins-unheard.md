# Bug 1150: a restore shuts out a keeper that joined again while it was cut off

**How it showed.** A checkpoint's only keeper was cut off and expelled. The members then lost the registry, so it joined again without having reached them. The registry was emptied and restored, and the members wrote another view.
When the cut healed, the keeper's view conflicted with theirs. It stayed absent, and no restore brought it back.

**Found by.** The developer who looked into [bug 1045](bug-1045-a-restore-shuts-out-returned-keepers.md), whose tester had foreseen it. It is what is left of that bug.

**Cause.** No member has heard of the join, so the restore can't tell this keeper from one that has stayed away. And a node whose view is of another history can't give that up and keep its store.

**Still open.** No fix was tried. To ask the absent keepers during a restore would not reach this one, and to wait for them would stop every restore while one is away.
Untried: the keeper could go back to the view in which it was absent. But it may have owned groups in the lost views, and its records then name views and nodes whose numbers have been given out again.

**Test.** `test_nor_one_that_was_cut_off_as_it_joined` in `tests/test_lost_joins.py` is expected to fail.
