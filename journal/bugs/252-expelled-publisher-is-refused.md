# Bug 252: an expelled publisher was told that its name had been taken

**How it showed.** After `moorings expel`, a named worker's `publish` or `unpublish` could raise `Refused` in place of `Expelled`.

**Found by.** A tester of the operator's tools.

**Cause.** The names of an expelled host's workers are released, and their intents made void. A call that saw either before its node knew of the expulsion took it for a take-over.

**Fix.** The node then reads the view, and believes in a take-over only if it is still a member.

**Cost.** One read of the view for a call that is fenced.

**Test.** `test_an_expelled_publisher_is_not_told_that_its_name_was_taken` in `tests/test_restore_races.py`.

**Attacked.** A tester reran the first case, in which all 96 calls raised `Expelled`, read the change, and found nothing.
