# Bug 6029: a rank's death leaves a model with a plan and a writer hanging

**Found by.** A model that tested streams at their limits, on real nodes.

**How it showed.** The dead rank's neighbour got `PeerGone` from `write`, and went to join again. A rank that was a little ahead waited for it in `plan.run` for good.

**Cause.** A death that a writer found ended only the writer's own teams.

**Fix.** An end now names the worker that has gone, and a rank that raises for it fails all its teams that have that worker. Calls that it had finished still finish. A rank that ends by an exception aborts its writer first, so no worker has gone yet. For that case, a rank that joins again after its writer has ended gives up the old team. [The decision](../decisions/how-far-a-teams-end-reaches.md) has the options.

**Cost.** One more uncontended lock for each call of a team, and a walk through a worker's teams at a death or a join.

**Tests.** `test_a_death_that_a_writer_finds_ends_the_wait_in_a_plan`, `test_a_death_that_one_team_finds_ends_those_that_have_that_worker_and_no_other`, `test_a_rank_that_joins_again_after_its_writer_has_ended_ends_the_wait_in_a_plan`, `test_ranks_that_mix_plans_and_writers_all_join_again_whatever_befalls_one`, in `tests/streams/test_teams_with_writers.py`.
