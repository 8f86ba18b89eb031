# Bug 244: a restore gave a live worker's name to a `connect` that was waiting for it

**How it showed.** During a stall a second process asked for a name that was in use. After the restore both had it, and the first one's `publish` was refused.

**Found by.** A tester of the operator's tools.

**Cause.** A node reported the names that were still being claimed as its workers' own.

**Fix.** It reports only those whose claims are final. See [bug 248](248-sound-restore-unfences-a-worker.md) for the rule.

**Cost.** None.

**Test.** `test_a_restore_gives_no_name_to_a_connect_that_is_waiting_for_it` in `tests/test_restore_races.py`.

**Attacked.** A tester reran the first case, which passes. A `connect` that had made its claim before the registry was lost now returned without its name: [bug 307](307-connect-straddles-a-restore.md).
