# 3416: a kept spare team leaves every rank waiting

**Found by** a model that tested the fix of [bug 3361](3361-two-teams-are-taken-for-one.md).

**How it showed.** If one rank keeps a team that the others never made, the next team's first call waits on every rank until its timeout, or for good without one, and later teams of those workers fail too.

cf8c3f30 waits too, and then mixes steps. The fix of bug 3057 had mended this, and that of bug 3361 (57e81a6f) brought the wait back. 69dfe1d8 dropped the test's demands that the call be refused on every rank and that the next teams work.

**Cause.** `find_ahead` in session/teams.rs ignores a team that its rank still holds. So each rank waits in a different team, and nothing sets the counts right.

**Given up.** Until the rank lets go of its spare, every rank has done just what those of the correct program of bug 3361 do, whose late thread may come at any time. [A team's identity](../superseded/team-identity.md) has the argument. No steps are mixed, and a later team's `Timeout` names the cause.

**Test.** `test_a_kept_spare_team_is_refused_on_every_rank` in `tests/arrays/test_teams_ending.py`, an expected failure. It used to demand that the next teams work too. `test_a_spare_team_that_is_kept_never_mixes_steps` demands that they fail, and is right: to make them work is the guess that caused bug 3361.

**How it ended.** Fixed by [the local rule](../decisions/naming-teams.md). The rank with the spare waits 5 s for a thread to use it, and then has it and all later teams of that name refused on every rank. The twin, a thread that is over 5 s late, is refused too, unless its teams have names. The test has lost its mark, and now waits out those 5 s.
