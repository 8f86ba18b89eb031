# Bug 514: a review made the members forget an edition that was seen

**How it showed.** Day 2 was committed and looked up, and day 3 was committed over it unseen, just before the members' review. Both publishers' nodes died, and the registry was emptied. The restore gave day 1.

**Found by.** A tester of the fixes for published names.

**Cause.** That of [bug 512](512-late-news-displaces-an-edition.md). The review's day 3, of which nobody had told, took the place of day 2.

**Fix.** That of bug 512. The members remember both.

**Cost.** None besides.

**Test.** `an_edition_that_was_told_of_stays_until_a_later_one_is_published` in `crates/protocol/src/published/news.rs`. The case on real nodes waits 32 s for a review, so it is not among the tests.

**Attacked.** A tester reran the case on real nodes, which gives day 1 without the fix and day 2 with it. A seen edition whose publisher's node was killed also outlived two losses of the registry, in six combinations of old and emptied. The unit test was only read, since it does not compile without the fix.
