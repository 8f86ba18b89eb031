# 3361: a second team that is made late is mixed with the first

**Found by** a model that tested the fixes of teams.

**How it showed.** With no fault, every rank makes two teams in the same order and uses the first in a thread; if one rank is late to make its second, the others are refused, and when they start again one global array has both teams' fields, with no error; cf8c3f30 gave both arrays right.

**Cause.** `find_ahead` in session/teams.rs takes a team that another rank has yet to use for a spare, if this rank has yet to make the next. This rank's count jumps to 2^40, so its second team gets the count of the others' new first team, and never hears of the refusal.

**Fix.** Open.

**Test.** `test_a_rank_may_make_its_second_team_late` in `tests/api/test_teams_made_late.py`.
