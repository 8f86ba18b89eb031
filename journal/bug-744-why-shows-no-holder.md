# Bug 744: `why` and `ls` said that a held value had no holder

**How it showed.** The holder's host was silent, and the value's owner was paused for 6 s. `why` gave an empty list with no warning, and `ls` counted 0 holders.

**Found by.** A tester of the operator's tools.

**Cause.** A new owner took its list for whole at once. It is whole only when every member has reported, which is also when it may free anything.

**Fix.** Until then the count is unknown. `ls` shows `?`, and `why` asks every host for its holders, and warns that there may be more.

**Cost.** None.

**Test.** `test_a_new_owner_counts_no_holders_while_a_member_has_yet_to_report` in `tests/test_watching.py` fails without the fix.
