# Bug 241: a restore brought back an unpublished name from a keeper that had been replaced

**How it showed.** A keeper was paused and replaced, and the name was unpublished. etcd lost its disk and the host woke. After the restore the name was listed, and its lookup raised `Unavailable`.

**Found by.** A tester of the operator's tools.

**Cause.** The woken node was stalled on an old view, so it still had the group's tickets, and the restore believed it.

**Fix.** Each node says which view it has. One that is behind is believed only for the groups that it still keeps in the newest view.

**Cost.** A new field in the answer to a restore.

**Test.** `test_a_keeper_that_was_replaced_in_its_sleep_brings_back_no_name` in `tests/test_restore_races.py`.

**Attacked.** A tester reran the first case, which passes, and read the change. A keeper that was expelled, and came back with its copies, still brought a name back: [bug 305](305-unpublish-without-its-keepers.md).
