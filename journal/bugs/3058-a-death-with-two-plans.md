# Bug 3058: with two plans, one death left the others waiting for good

**Found by.** A model that ran an ensemble.

**How it showed.** A member died having sent its parts to only some ranks. Those went on to the second plan, and waited there for survivors that had left.

**Cause.** News of a death went only under one plan's tag, and a rank watched only the one neighbour that it was waiting for.

**Fix.** A death ends the team, and each rank that finds out tells all. A waiting rank watches for that, and for the death of any rank that it has yet to hear. See [keeping teams in step](../decisions/teams-in-step.md).

**Test.** `test_a_death_that_one_plan_finds_ends_the_wait_in_another` and `test_a_death_is_found_while_a_rank_waits_for_a_late_one` in `tests/arrays/test_teams_ending.py`. It fails on cf8c3f30.
