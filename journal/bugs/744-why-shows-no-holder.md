# Bug 744: `why` and `ls` said that a held value had no holder

**How it showed.** The holder's host was silent, and the value's owner was paused for 6 s. `why` gave an empty list with no warning, and `ls` counted 0 holders.

**Found by.** A tester of the operator's tools.

**Cause.** A new owner took its list for whole at once. It is whole only when every member has reported, which is also when it may free anything.

**Fix.** Until then the count is unknown. `ls` shows `?`, and `why` asks every host for its holders, and warns that there may be more.

**Cost.** None.

**Test.** `test_a_new_owner_counts_no_holders_while_a_member_has_yet_to_report` in `tests/watching/test_page_and_metrics.py` fails without the fix.

**Attacked.** A tester reran the case, which now shows no count, and saw the test fail without the fix. In two runs, 24 askers made 2,645 `why` commands on one node, through 38 pauses of the other five hosts, one or two at a time. Each either listed the holder or warned that there may be more, as 107 did, and seven failed with an error.
