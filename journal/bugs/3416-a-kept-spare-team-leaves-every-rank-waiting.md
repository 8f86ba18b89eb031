# 3416: a kept spare team leaves every rank waiting

**Found by** a model that tested the fix of [bug 3361](3361-two-teams-are-taken-for-one.md).

**How it showed.** If one rank keeps a team that the others never made, the next team's first call waits on every rank until its timeout, or for good without one, and later teams of those workers fail too.

cf8c3f30 waits too, and then mixes steps. The fix of bug 3057 had mended this, and that of bug 3361 (57e81a6f) brought the wait back. 69dfe1d8 dropped the test's demands that the call be refused on every rank and that the next teams work.

**Cause.** `find_ahead` in session/teams.rs ignores a team that its rank still holds. So each rank waits in a different team, and nothing sets the counts right.

**Fix.** Open.

**Test.** `test_a_kept_spare_team_fails_one_call_and_the_next_team_works` in `tests/api/test_kept_spare_teams.py`, an expected failure.
