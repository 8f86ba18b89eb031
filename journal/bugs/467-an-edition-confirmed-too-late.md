# Bug 467: the object of a failed `publish` came back after an `unpublish`

**How it showed.** A restore came between the commit of a `publish` and its word to the members, and discarded it. The `publish` raised `Unavailable`, and the name was unpublished.
The registry was lost again before the next sweep, and that restore gave the name the failed call's object.

**Found by.** The developer of the fix for [bug 305](305-unpublish-without-its-keepers.md), whose load showed it twice in 78 restores that came under a second apart.

**Cause.** The publisher confirmed its edition just after the restore had taken it for one that never was. So the `unpublish` did not name it to the members.

**Fix.** An `unpublish` also names every confirmed edition that it was told of in its first hearing, even if it finds the name gone. All those were committed before it, so this can't undo a later `publish`, as in [bug 371](371-publish-across-two-restores.md).

**Cost.** None.

**Test.** `test_an_unpublish_outlives_an_edition_that_was_confirmed_too_late` in `tests/test_restore_races.py` fails without the fix.
That load then had no wrong answer in about 43,000 calls beside 235 restores, of old, emptied and sound registries.

**Attacked.** A tester saw both cases of its test fail without the fix, and loads with several writers had no wrong answer beside 715 restores. But the fix needs an `unpublish` to follow. Without one, the late edition can make the next restore drop the confirmed object, even on a sound registry, or prefer the failed object to a later one. That is [bug 510](510-a-late-edition-drops-the-name.md), which is older than the fix, and showed in 7 of 22 rounds with no request held up.
