# Bug 5511: a signal while rank 0's values were pickled ended a team's writer

**How it showed.** Ranks wrote steps and stopped their own calls with alarms, and rank 0 had a NumPy array among its other values. 14 times in a few minutes of that, the writer ended on every rank with `Refused: Alarm`. A handler's exception should only interrupt the call.

**Found by.** [A tester of the team's writer](../runs/checking-teams-and-steps.md).

**Cause.** `write` is the first collective call whose native part runs Python code, to pickle those values. Any `Exception` from that part was taken for a wrong argument.

**Fix.** `collective` passes on an exception that came from a signal's handler, as the Python part always did.

**Test.** `test_a_signal_while_rank_0s_values_are_pickled_only_interrupts_the_write` in `tests/streams/test_team_writers.py`. It fails on the old code.
