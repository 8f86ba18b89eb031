# Bug 245: after a clock step and a restore, `recv` kept to a replaced sender

**How it showed.** A name was claimed while the clock was an hour ahead, and the registry was then emptied and restored. After a take-over, `recv(sender=name)` gave the old worker's message.

**Found by.** A tester of the operator's tools.

**Cause.** Only the clock kept the numbers of claims rising when the registry was lost.

**Fix.** The members are told each claim's number, in the hearing of [bug 240](240-restore-after-a-pause-unfences-a-worker.md). A restore writes back a number above the highest.

**Cost.** That of bug 240.

**Test.** `test_a_restore_needs_no_clock_to_keep_the_numbers_of_claims_rising` in `tests/test_restore_races.py`.

**Attacked.** A tester reran the first case, which passes, read the change, and found nothing.
