# 3726: a skipped step has every later team refused

**Found by** a model that tested the fixes of teams, values, forks and signals.

**How it showed.** Every rank makes a team for each step. One skips a step, keeps its team, and begins the next while another still waits. Once that one gives the step up, every later team is refused.

The fixes for spare teams caused it: cf8c3f30 gives every later step right. The cost in team-identity.md leaves it out.

**Cause.** The waiting rank doubts the skipped team, and `find_spare` in session/teams.rs calls it a spare once that rank lets go of it. A kept spare makes the same calls, but equal `step=` numbers could tell them apart.

**Open.** No fix was built. The fixes that caused it stay: without them a spare mixes steps in silence, which is worse than a refusal.

**Test.** `test_the_teams_after_a_skipped_step_work` in `tests/api/test_teams_after_skipped_steps.py`, an expected failure.
