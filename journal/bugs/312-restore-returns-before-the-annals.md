# Bug 312: a restore returned before the annals were back

**How it showed.** As [bug 247](247-annals-lost-with-the-registry.md), but the members were restarted as soon as `moorings restore` had returned. The keepers that had been away stalled for good, with the only copies of a checkpoint.

**Found by.** A tester of that fix.

**Cause.** The members filed their copies of the annals only some beats after the restore.

**Fix.** The restore asks each member for its entries, and files them before it writes the view (`daemon/annals.rs`). A node copies all the entries before it joins, and has one as soon as it has read that entry's view.

**Cost.** A node reads one record for every 128 views before it joins, and so does a restore. There is a new question between nodes.

**Test.** The case `are killed at once` of `test_keepers_that_sleep_through_hundreds_of_views_and_a_restore_return` in `tests/test_old_registry.py`.

**Attacked.** A tester reran the first case. In a harder one, 1,300 views had passed, the only member that had just joined restored without the other, and was killed at once. The keepers returned with the checkpoint. Faults during the restore were only read.
