# Bug 466: two `unpublish`es both said that they had removed one object

**How it showed.** A restore undid a removal that nobody had seen. Another `unpublish` removed the object, and returned `True`. So did the first.

**Found by.** The developer of the fix for [bug 380](380-second-try-returns-false.md), as part of [bug 370](370-a-seen-removal-is-undone.md).

**Cause.** The first call found the name gone once it had told the members, and took that for its own work.

**Fix.** An `unpublish` returns `True` only if the record then still has its note, or a `publish` has replaced the very edition that came back. Otherwise it raises `Unavailable`.
The members remember which call removed each edition, and a restore that knows of just one writes that call's note back.

**Cost.** An `unpublish` raises `Unavailable`, though the name is gone, if it is held up after its commit until a sweep has finished it, which takes 4 to 8 s. A restore can have that effect too.

**Test.** `test_of_two_unpublishes_around_a_restore_one_says_that_it_removed_it` in `tests/test_restore_races.py` fails without the fix.

**Attacked.** A tester saw its test fail without the fix. In loads with three to ten writers on each name, about 9,500 `unpublish`es beside 715 restores gave answers that all fit one order, and 17 raised `Unavailable`. None of 1,633 raised while the registry was sound. The cost for a call that is held up past a sweep was only read.
