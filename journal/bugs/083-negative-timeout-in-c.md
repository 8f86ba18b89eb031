# Bug 83: in C, a deadline that had just passed waited for ever

**How it showed.** `moorings_recv` with a timeout of -0.001 never returned.

**Found by.** One of the reviews of f7ed91f.

**Cause.** Any number that was no `Duration` meant no limit.

**Fix.** Only `MOORINGS_FOREVER`, which is -1, and times too long to count mean that. Other negative times,
and NaN, are 0. Fortran passes its timeouts on as they are.

**Cost.** A program that passed another negative number to mean for ever now gets `MOORINGS_TIMEOUT`. A
difference of whole seconds can still be exactly -1, and the guide says so.

**Test.** `test_a_deadline_that_has_passed_is_no_wait_for_ever` in `tests/languages/test_c.py`.

**Attacked.** A second reader ran its test and the script that first showed it. Exactly -1 has to mean for ever, as compiled programs have that number from the header.
