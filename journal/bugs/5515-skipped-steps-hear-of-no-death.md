# Bug 5515: a rank that was skipping old steps did not hear of a death

**How it showed.** With `resume=True`, a rank was killed while the others repeated steps that the stream had had. They raised only at their first new step, and not within three calls, so they could have computed for hours in vain.

**Found by.** [A tester of the team's writer](../runs/checking-teams-and-steps.md).

**Cause.** A skipped `write` did not read the news from rank 0.

**Fix.** Every `write` reads it, and only one that has something to send waits.

**Test.** `test_a_rank_that_is_skipping_old_steps_hears_of_a_death` in `tests/streams/test_team_writers.py`. It fails on the old code.
