# Bug 465: a restore undid a `publish` that others had seen

**How it showed.** A `publish` was held up just after its commit, and a `lookup` gave its object. The registry was then lost and restored. The next `lookup` gave the older object, or `NotFound`.

**Found by.** The developer of the fix for [bug 370](370-a-seen-removal-is-undone.md), which is the same for a removal.

**Cause.** Others can read an edition from its commit on, but a restore respected it only once its keepers had it as confirmed.

**Fix.** That of bug 370: a reader tells a quorum of an unfinished edition before it shows it. A restore of a registry that has lost something counts an edition that a member was told of as confirmed,
if every group that is heard still has its ticket, and neither the record nor an `unpublish` has discarded it. It leaves a note, so that the publisher or a sweep tells the keepers.

The reader does not tell the keepers itself, since `published` would then wait for a publisher's host that is paused.

**Cost.** That of bug 370.

**Test.** `test_an_edition_that_was_seen_outlives_a_restore` in `tests/test_restore_races.py` fails without the fix.

**Attacked.** A tester saw its four cases fail without the fix. A seen edition outlived the death of its publisher's node before the confirmation and two losses of the registry, in six pairs of old and emptied ones. It was undone when a review put a later edition that nobody had seen in its place in the members' memory, which is [bug 514](514-a-review-displaces-a-seen-edition.md).
