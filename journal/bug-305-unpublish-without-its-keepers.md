# Bug 305: a restore brought back a name that was unpublished while its keepers were away

**How it showed.** A name's keeper was expelled, and the name was unpublished. The registry was lost with the caller's node, and restored. When the keeper came back, `lookup` gave the old object.

**Found by.** A tester of the fixes to `moorings restore`.

**Cause.** An `unpublish` returns before its ticket has ended. Until then only the record says that the edition is over, and a restore believes the keepers.

**Fix.** Before an `unpublish` returns, it tells the members which editions it has removed, with the renewal of its lease. Each remembers the last 4,096. A restore asks for those, and discards them.

**Still open.** The name comes back if every node that heard of the `unpublish` has ended, is left out or has since heard of 4,096 others. `test_an_unpublish_outlives_the_registry_and_all_who_heard_of_it` shows it.
An `unpublish` that waited for the keepers would close that, and has not been tried. A name whose keepers are away could then not be removed.

**Cost.** A restore asks each node once more. A hearing has a new field, and there is a new question.

**Test.** `test_a_name_that_was_unpublished_without_its_keeper_stays_so` in `tests/test_restore_races.py`.

**Attacked.** A tester reran the first case, which passes, and ran `publish`, `unpublish` and `lookup` on real nodes beside restores of sound, old and emptied registries.
An `unpublish` was undone by a restore that came before the members had been told: [bug 338](bug-338-unpublish-straddles-a-restore.md). The limit of 4,096 was only read.
And an older edition came back, which one restore had discarded and no sweep had yet ended when the registry was lost again.
Telling the members of those too lost a `publish` that was still under way, which is [bug 371](bug-371-publish-across-two-restores.md), so that was undone.
This case is open, and `test_an_unpublish_outlives_an_edition_that_a_restore_discarded` is expected to fail. Under load it showed 6 times in 186 restores that came about a second apart. An `unpublish` could name only the discards that were confirmed editions.
