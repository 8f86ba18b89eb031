# Bug 305: a restore brought back a name that was unpublished while its keepers were away

**How it showed.** A name's keeper was expelled, and the name was unpublished. The registry was lost with the caller's node, and restored. When the keeper came back, `lookup` gave the old object.

**Found by.** A tester of the fixes to `moorings restore`.

**Cause.** An `unpublish` returns before its ticket has ended. Until then only the record says that the edition is over, and a restore believes the keepers.

**Fix.** Before an `unpublish` returns, it tells the members which editions it has removed, with the renewal of its lease. A restore asks for those, and discards them.

They include the editions that a restore has discarded, but only those that were confirmed. A ticket that may yet be committed is never named, which was [bug 371](371-publish-across-two-restores.md).
A restore also takes out the intent of a removed edition that a backup has, so that it is not committed again.
A member remembers a removal for as long as the registry has it as unfinished, which is until the keepers know, and the last 4,096 besides. One that joins later reads them there ([bug 306](306-restore-forgets-a-lost-name.md)).

**Given up.** The name comes back if the registry is lost with every node that heard of the `unpublish`. `test_an_unpublish_outlives_the_registry_and_all_who_heard_of_it` shows it.
No fix is possible. Host A keeps the object, and is paused.

1. The others expel A, and one of them unpublishes the name. They die, and the registry is emptied.
2. They die and the registry is emptied, with nothing else done.

A wakes, and is the same in both. The first needs `NotFound`. The second needs the object, or a confirmed checkpoint is lost though its keeper lives. So a restore gives the answer that loses nothing.
Only an `unpublish` that waited for A could part them. It would have to wait for every silent host that has ever kept the object, even an expelled one whose copy has been replaced, so one silent host could stop it for good.

**Cost.** A restore asks each node once more. A hearing has a new field, and there is a new question. An edition that a restore has discarded is freed only once the current one's keepers answer.

**Test.** `test_a_name_that_was_unpublished_without_its_keeper_stays_so` and `test_an_unpublish_outlives_an_edition_that_a_restore_discarded` in `tests/test_restore_races.py`.
`a_removal_that_the_registry_still_has_outlasts_any_number_of_others` in `crates/protocol/src/published/news.rs`, and `a_restore_leaves_no_intent_of_an_edition_that_was_removed` in `crates/protocol/tests/old_records.rs`.

**Attacked.** A tester reran the first case, which passes, and ran `publish`, `unpublish` and `lookup` on real nodes beside restores of sound, old and emptied registries.
An `unpublish` was undone by a restore that came before the members had been told: [bug 338](338-unpublish-straddles-a-restore.md). The limit of 4,096 was only read.
And an older edition came back, which one restore had discarded and no sweep had yet ended when the registry was lost again.
Telling the members of those too lost a `publish` that was still under way, which is [bug 371](371-publish-across-two-restores.md), so that was undone.
Under load it showed 6 times in 186 restores that came about a second apart. The rule about confirmed discards came after that.
A second tester reran its tests, and saw the new one on real nodes fail without the fix. A removal outlived the restart of three hosts in turn while its keeper was away, with an old and an emptied registry. Six loads with three to ten writers on each name had no wrong answer in about 125,000 calls beside 715 restores. The tester only read the argument for giving up and agrees, but found that a remembered removal is obeyed by any later restore even if its `unpublish` had failed, which is [bug 513](513-a-failed-unpublish-strikes-later.md).
