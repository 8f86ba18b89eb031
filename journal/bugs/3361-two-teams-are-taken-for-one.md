# 3361: a second team that is made late is mixed with the first

**Found by** a model that tested the fixes of teams.

**How it showed.** With no fault, every rank makes two teams in the same order and uses the first in a thread; if one rank is late to make its second, the others are refused, and when they start again one global array has both teams' fields, with no error; cf8c3f30 gave both arrays right.

**Cause.** `find_ahead` in session/teams.rs takes a team that another rank has yet to use for a spare, if this rank has yet to make the next. This rank's count jumps to 2^40, so its second team gets the count of the others' new first team, and never hears of the refusal.

**Fix.** A spare that its rank still holds looks just like a team that it is late to use, so no count moves for it. Counts are set right only once the rank has let go of the team unused.
Until then the calls wait. A rank that leaves such a call unfinished might take its next step in its next team, which is [bug 3057](3057-a-spare-team.md). So its later teams of those workers are refused until the other rank uses that team.

A grace period was rejected on paper, since a rank that is later still would get the same wrong array.

**Cost.** A spare that is kept, as every one is in C and Fortran, no longer fails at once and then mends. Its call waits until its timeout, or for good without one, and the ranks must then connect anew. The kept cases of 3057's test demanded the guess that caused this bug, so they now demand that no steps mix. A sound program is still refused if its first team's call times out while one rank has yet to use that team and another has yet to make the second.

**Test.** `test_a_rank_may_make_its_second_team_late` in `tests/arrays/test_teams_out_of_step.py`.
