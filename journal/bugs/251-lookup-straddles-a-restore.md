# Bug 251: a lookup that straddled a restore called a name unknown

**How it showed.** A node read the emptied registry before it had stalled, and checked its lease just after the restore. It said `NotFound` of a checkpoint.

**Found by.** A tester of the operator's tools.

**Cause.** The lease was all that showed a read to be sound, and the restore had made it good again.

**Fix.** That of [bug 25](025-short-rollback.md): the record that is read must account for the editions that the members keep.

**Cost.** That of bug 25.

**Test.** `test_a_lookup_that_straddles_a_restore_does_not_call_a_name_unknown` in `tests/test_restore_races.py`.

**Attacked.** A tester reran the first case, which passes. A name whose object is lost is still called unknown after a restore: [bug 306](306-restore-forgets-a-lost-name.md).
