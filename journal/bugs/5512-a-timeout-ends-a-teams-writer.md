# Bug 5512: a `write` that timed out while it took another worker's handle could not be repeated

**How it showed.** Rank 0's values had a handle of another worker in its process, whose node was paused. `write` raised `Timeout`, and its repeat ended the writer.

**Found by.** [A tester of the team's writer](../runs/checking-teams-and-steps.md).

**Cause.** The timeout was stored as the call's arguments, so the repeat could not be compared with them.

**Fix.** An error that may pass leaves before the call is entered.

**Test.** `test_a_write_that_timed_out_while_it_took_another_workers_handle_is_repeated` in `tests/streams/test_team_writers.py`. It fails on the old code.
