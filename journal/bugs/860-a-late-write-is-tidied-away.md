# Bug 860: a late write that was tidied away left the holder refused, and never told

**How it showed.** A dead node's take-over landed late, and the first member, which had been paused, then removed that record. The holder said that it had the name, but each `publish` raised `Refused`, and a `send` to the name timed out.

**Found by.** A tester of the last fix of [bug 445](445-a-late-claim.md).

**Cause.** Both of that fix's rules passed over a record that was absent.

**Fix.** Once a node has gone since a worker claimed its name, an absent record counts as a loss too. The worker is told, by the round of its node or by its own `publish`.

**Cost.** A name that somebody deletes from the registry after a node has gone is lost for good, unless a restore comes first. The next departure already had that effect.

**Test.** Both cases of `test_a_holder_is_told_of_a_late_write_that_was_tidied_away`, in `tests/names/test_workers_under_faults.py`, fail without the fix.

**Attacked.** A tester reran the first case, and it held; both new test cases fail with the fix taken out. After a node had gone, 25 rollbacks and restores (to an old, a recent or an empty registry, and with a host paused) cost none of 225 named workers its name, while most of them published and were read.
