# 3725: late news has a sound team refused

**Found by** a model that tested the fixes of teams, values, forks and signals.

**How it showed.** Three ranks make the same two teams, and one begins in the second. If its link to another loses packets for 0.1 s as it comes to the first, the second team is refused on every rank.

The fixes of bugs 3417 and 3419 (f9ba451f, ba2d3704) caused it, by the code: cf8c3f30 gives both arrays right.

**Cause.** Rank 1 hears rank 0's answer before rank 2's `News::Used`. It lets go of the finished team while that is still in doubt, so `find_spare` in session/teams.rs calls it a spare. An answered call proves that every rank has used the team, and could settle the doubt.

**Fix.** Rank 0's answer settles every doubt of its team, and news that comes later raises none.

**Test.** `test_a_team_whose_call_has_finished_is_no_spare` in `tests/arrays/test_repeated_calls.py`.
