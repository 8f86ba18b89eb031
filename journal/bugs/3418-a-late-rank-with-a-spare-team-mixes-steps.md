# 3418: a late rank with a spare team mixes steps

**Found by** a model that tested the fix of [bug 3361](3361-two-teams-are-taken-for-one.md).

**How it showed.** If one rank has made a spare team, kept or not, and another gives up a step before that rank begins it and takes the next in a new team with no `step=`, a global array has tiles of both steps, with no error.

cf8c3f30 has it too. It is a gap in the fixes of bugs 3057 and 3361.

**Cause.** A rank tells of a spare only at its next team's first call. By then the other has made as many teams, so `ahead` in session/teams.rs finds nothing, and it looks like a rank that skipped the step.

**Fix.** Open.

**Test.** `test_a_late_rank_with_a_spare_team_mixes_no_steps` in `tests/api/test_spare_teams_of_late_ranks.py`, an expected failure.
