# Bug 6278: a failed run throws away steps that every rank wrote

**Found by.** A model that attacked the new fixes, on real nodes.

**How it showed.** Every rank caught a run's error and closed its writer. The close raised, and the reader got `PeerGone`.

**Cause.** The fix of [bug 6029](6029-a-death-leaves-a-plan-and-a-writer-hanging.md) also made any failure of a team end its writers at once.

**Fix.** They stay open until this rank closes or drops them, or joins again. [The decision](../decisions/how-far-a-teams-end-reaches.md) has the options.

**Cost.** A rank that makes a new team by its ids, and keeps the old writer open and unused, is waited for there, as it always was. The guide says to close it first.

**Tests.** `test_ranks_whose_run_has_failed_can_still_close_their_writer`, `test_a_rank_that_goes_on_from_a_failed_run_ends_the_wait_in_a_writer`, in `tests/streams/test_teams_with_writers.py`.
