# 4021: a rebound team after a skipped step has every later team refused

**Found by** a model that tested the clients and connectors.

**How it showed.** Every rank runs `team = moorings.Team(worker, ids)` at the top of its loop, and gives `step=`. One skips a step. Every later team is then refused, with "rank 1 is at step 4, and rank 0 at step 3", and so on. It passes if that rank keeps the skipped team in a second variable, or comes after the other has timed out.

**Promise.** The guide says to give `step=` if you ever skip a step, and the known issues give that as the way round [bug 3726](3726-a-skipped-step-has-every-later-team-refused.md).

**Cause.** `note_doubts` in session/teams.rs heeds different steps only if `is_held`. Rebinding lets go of the skipped team, so it is taken for a spare. One rank's step n and the other's step n + 1 are refused together, and both count afresh, one step apart for good.

**Open.**

**Test.** `test_the_teams_after_a_skipped_step_work_though_its_team_was_let_go_of` in `tests/api/test_rebound_teams_after_skipped_steps.py`, an expected failure.
