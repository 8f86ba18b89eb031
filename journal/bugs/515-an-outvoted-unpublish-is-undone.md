# Bug 515: a restore undid an `unpublish` on a host whose quorum was broken

**How it showed.** One host of three was cut off, day 7 replaced day 6 on the others, and the registry went back. One of those died, and the other was silent.
On the first host `lookup` waited, but `unpublish` removed day 6 and returned `True`. After the restore the name gave day 7.

**Found by.** A tester of the fixes for published names.

**Cause.** The fix of [bug 350](350-expelling-one-of-a-quorum.md) made only readers doubt an edition from before the quorum was broken.

**Fix.** An `unpublish` makes the same check.

**Cost.** It waits, and raises `Unavailable`, wherever a `lookup` of that name does so for this reason.

**Test.** `test_the_death_of_one_of_a_quorum_lets_no_older_edition_be_unpublished` in `tests/test_unnoticed_rollbacks.py` fails without the fix.

**Attacked.** A tester reran the first case, in which the `unpublish` now times out and the name gives day 7, and saw the test fail without the fix. The tester otherwise only read the change. It adds a refusal before anything is written, and a second try makes the same check.
