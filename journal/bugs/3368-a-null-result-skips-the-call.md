# 3368: a null result in C mixes two steps

**Found by** a model that tested the fixes of teams.

**How it showed.** A C rank that gives put_global a null result, as MPI allows off the root, is refused without taking part, so the others wait; if it goes on, as the guide allows, their array has its next day's tile, with no error.

**Cause.** `answer` in crates/c/src/status.rs refuses a null result before the call is entered. `moorings_plan` does the same.

**Fix.** `moorings_put_global` and `moorings_plan` take part with that refusal, as for any other wrong argument, so the call fails on every rank.

**Test.** `test_a_null_result_does_not_leave_a_rank_a_step_ahead` in `tests/languages/test_c.py`.
