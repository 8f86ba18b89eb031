# 3362: a rank with no step lets the others' steps differ

**Found by** a model that tested the fixes of teams.

**How it showed.** If rank 0 gives no step, as a collector may and C and Fortran must, put_global joins tiles that the other ranks gave with step=1 and step=2, with no error, and so does a run that gathers to such a rank.

**Cause.** `check_heading` in arrays/round.rs compares a message's step only with the hearer's own, and not with the other messages'. `decide` in team.rs has every rank's step, and does not compare them.

**Fix.** A rank with no step compares each step that it hears with the first that it heard. A run's rank hears all who give it a part, and rank 0 hears every tile.

**Test.** `test_steps_are_compared_though_the_collector_gives_none` in `tests/arrays/test_teams_out_of_step.py`.
