# Bug 249: a restore that was paused went on with its old plan

**How it showed.** A restore's host was paused, and another restore did the work. Names were then unpublished. When the host woke, 743 of 1,000 were listed again.

**Found by.** A tester of the operator's tools.

**Cause.** It swapped each record from absent, and a record that had been restored and removed was absent again.

**Fix.** A restore takes a **turn** (`registry/src/turn.rs`). It reads the key `restore` before it asks anybody anything, and puts a random token there before its first write. Each write also needs that token to be there,
in one step. So once a later restore has written, no write of an earlier one lands, even one that was already on its way.

**Cost.** The registry has a new key. Of two restores that write at once, one fails and says to try again.

**Test.** `test_a_restore_that_was_held_up_writes_nothing_after_a_later_one` in `tests/test_restore_races.py`, and `a_turn_ends_when_another_writes` in `crates/registry/tests`.

**Attacked.** A tester reran the first case, which passes, read the change for both kinds of registry, and found nothing.
