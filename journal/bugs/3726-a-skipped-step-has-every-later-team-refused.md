# 3726: a skipped step has every later team refused

**Found by** a model that tested the fixes of teams, values, forks and signals.

**How it showed.** Every rank makes a team for each step. One skips a step, keeps its team, and begins the next while another still waits. Once that one gives the step up, every later team is refused.

The fixes for spare teams caused it: cf8c3f30 gives every later step right. The cost in team-identity.md leaves it out.

**Cause.** The waiting rank doubts the skipped team, and `find_spare` in session/teams.rs calls it a spare once that rank lets go of it. A kept spare makes the same calls, but equal `step=` numbers could tell them apart.

**A fix that was undone.** If the two calls gave different steps, there was no doubt, and later teams went ahead. But different steps show only that one rank has skipped, and not that the other has no spare. With two teams for each step, that joined one field to another ([bug 4061](4061-a-spare-and-a-skipped-step-mix-fields.md)).

**Given up.** Where a team's first call has no step, as `plan` and all calls from C and Fortran have none, no fix is possible. Rank 1 keeps its first team unused and calls in its second. Rank 0 times out in its first, and calls in its second. If rank 1 skipped a day, that call must be answered. If its first team is a spare, an answer mixes two days. The two differ only in the elements of rank 1's tile. See [a team's identity](../superseded/team-identity.md).

**Test.** `test_the_teams_after_a_skipped_step_work` and `test_they_do_if_the_calls_give_their_steps` in `tests/arrays/test_skipped_steps.py` are expected failures.

**How it ended.** Under [the local rule](../decisions/naming-teams.md), the teams after a skipped step work if each step's has a name, and the tests now give one. Without names they are still refused, now whatever the timing, and the error asks for a name. A skipped step and a spare can't be told apart otherwise.
