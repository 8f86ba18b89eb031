# 4141: teams that are made again after an error are refused for good

**Found by** a model that tested the fix of [bug 4063](4063-a-loop-that-skips-a-call-mixes-steps.md), which caused it.

**How it showed.** Three ranks make two teams before they use either, and make both again after any error. One run of the first team has a wrong tile on rank 2. Rank 0 is no neighbour, so it finishes that run and waits in the second team. Every later team is then refused on every rank, with "has made more teams". All had made the same teams.

So it is with one team, if a rank has an exception between `Team()` and its first call, and all try that step again.

Before that fix, both programs went on after a `Refused`. On cf8c3f30 they go on after a `Timeout`, the second only if the timeouts fall well.

**Promise.** After a failed run, the guide says to make a new team. The changelog says to make both teams before you use either.

**Cause.** The failing rank lets go of its second team unused, so `find_spare`, in `session/teams.rs`, takes that for a spare. The doubt now outlives the new count.

**Open.** Making a plan in each team before any run avoids the first program's trouble.

**Test.** Both tests in `tests/api/test_teams_made_again_after_errors.py` are expected to fail.
