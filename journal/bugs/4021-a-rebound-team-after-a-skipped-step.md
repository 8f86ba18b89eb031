# 4021: a rebound team after a skipped step has every later team refused

**Found by** a model that tested the clients and connectors.

**How it showed.** Every rank runs `team = moorings.Team(worker, ids)` at the top of its loop, and gives `step=`. One skips a step. Every later team is then refused, with "rank 1 is at step 4, and rank 0 at step 3", and so on. It passes if that rank keeps the skipped team in a second variable, or comes after the other has timed out.

**Promise.** The guide says to give `step=` if you ever skip a step, and the known issues give that as the way round [bug 3726](3726-a-skipped-step-has-every-later-team-refused.md).

**Cause.** Rebinding lets go of the skipped team, so it looks like a spare. Since the fix of [bug 4063](4063-a-loop-that-skips-a-call-mixes-steps.md), the error says that one rank has made more teams or skipped one. Keeping the team no longer helps.

**Given up.** The fix would be that of bug 3726, for teams that are let go of too. That fix gave a wrong answer ([bug 4061](4061-a-spare-and-a-skipped-step-mix-fields.md)), and was undone. To skip a step, have every rank skip it. See [a team's identity](../superseded/team-identity.md).

**Test.** `test_the_teams_after_a_skipped_step_work_though_its_team_was_let_go_of` in `tests/arrays/test_skipped_steps.py`, an expected failure.

**How it ended.** As bug 3726 did, under [the local rule](../decisions/naming-teams.md): with a name for each step, the later teams work. The test now gives one.
