# Bug 834: an interrupted `moorings unpublish` still sent its commit

**How it showed.** The command was interrupted while its node wrote the intent, or read the record again after a conflict. The job then published a checkpoint, and read it back. The node went on, and removed it.

**Found by.** A tester of the fix for [bug 740](740-a-failed-command-strikes-later.md).

**Cause.** The node looked for the hang-up after the transaction had chosen its next step, so calling it off took effect one step late.

**Fix.** It looks when a reply arrives, before the transaction is given it. So a commit swaps only a record that had been read while the command waited.

**Cost.** None.

**Test.** `test_nor_does_one_whose_intent_was_on_its_way` in `tests/membership/test_expelling.py` fails without the fix.

**Attacked.** A tester reran the first case, which passes, and saw the new test fail on the code from before the fix. The change was otherwise only read, and no fault was found.
