# Bug 22: a restore freed a checkpoint whose body was on hosts that were away

**How it showed.** Both keepers of a published object's body were paused during a restore. The name was `NotFound`, and its arrays on the other hosts were freed for good.

**Found by.** One of the reviews of f7ed91f.

**Cause.** Only the body's keepers know that an edition was confirmed. Without them, the rest of its ticket looked like a leak.

**Fix.** While some group has no keeper among the hosts that answer, a restore discards nothing. If the registry had lost anything, it also notes that the names are unsettled
(`publications/mending.rs`), and no name then counts as unknown. The sweep restores the names again once such a group is back or lost. Meanwhile a lookup gives only an edition whose
publish began after that group fell silent. Any other may have a successor there.

**Cost.** While the names are unsettled, `published`, `unpublish` and a `lookup` of any name that has not been published since raise `Unavailable`. Always, each takes one more read of the registry.
The registry has a new key. Calls about names wait while a member is marked for expulsion and the view has yet to show it.

**Test.** `test_a_name_whose_keepers_miss_the_restore_is_unavailable_until_they_return` and `test_a_restore_that_cannot_hear_a_newer_edition_does_not_serve_the_older` in `tests/test_old_registry.py`. The model of published names has no absent keepers.

**Attacked.** A second reader read the fix, and ran its tests under load. A tester reran the three first cases and the tests on real nodes, and read the rule for which editions are served. Nothing was found.
