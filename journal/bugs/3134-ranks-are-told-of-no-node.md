# Bug 3134: with `--hosts`, ranks under `--export=NONE` are told of no node

**Found by.** A model that tested the operator's tools.

**How it shows.** The ranks of `moorings run --hosts 2 -- srun --export=NONE model` have none of the three variables that name a node. So `connect()` would go to the usual socket, which is not this job's.

**Cause.** For a cluster on one machine, the launcher does not use `variables_for_ranks`.

**Fix.** It sets the three variables. Using all of that function caused bug 3741.

**Test.** `test_ranks_that_are_passed_no_variables_are_told_of_a_local_clusters_node`, in `tests/launching/slurm_jobs.py`.
