# Bug 3056: one rank's wrong `root` or `timeout` left the ranks out of step

**Found by.** A model that tested the Python client.

**How it showed.** One rank gave a root out of range, or a NaN timeout. It alone got `Refused`, and was a step ahead from then on.

**Cause.** Both were checked before the rank took part.

**Fix.** Every argument is checked inside the call. Rank 0 now decides every `put_global` and passes the tiles to the root, so ranks that give different roots are refused too, where they used to wait for each other. See [keeping teams in step](../decisions/teams-in-step.md).

**Test.** `test_any_wrong_argument_of_put_global_fails_that_call_on_every_rank` and `test_a_failed_run_reaches_a_rank_that_waits_for_another_in_another_plan` in `tests/arrays/test_teams_ending.py`. It fails on cf8c3f30.
