# Bug 3051: one full store failed a run on only some ranks

**Found by.** A model that tested the data path.

**How it showed.** One host had room for one of its rank's parts, and not for two. That rank raised `StoreFull`, one neighbour `Refused`, and the other succeeded. Their retries mixed two steps.

**Cause.** A rank puts and tells one host at a time, and its failure reached only the hosts that it had not yet told.

**Fix.** A failed run ends the team on every rank. A rank that had all its parts may still finish that run, and raises in the next. See [keeping teams in step](../decisions/teams-in-step.md).

**Test.** `test_one_full_store_ends_the_team_and_no_retry_mixes_steps` in `tests/arrays/test_teams_ending.py`. It fails on cf8c3f30.
