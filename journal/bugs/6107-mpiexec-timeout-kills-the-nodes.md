# 6107: `MPIEXEC_TIMEOUT` kills the nodes

**Found by** a model that tried other systems' public bug reports on Moorings.

**How it showed.** A job limited each run of its model with that variable. The nodes' own `mpirun` read it too, and killed every node once the job as a whole was that old.

**Cause.** That `mpirun` got all of the job's environment.

**Fix.** It does not get that variable, or Intel MPI's `I_MPI_JOB_TIMEOUT` and `I_MPI_MPIEXEC_TIMEOUT`. Intel's were not run. A list of the variables that may pass, as `srun` has, was not built: a site's settings for reaching its hosts have no common prefix.

**Test.** `test_a_time_limit_for_the_jobs_own_runs_is_not_for_its_nodes` in `tests/launching/test_host_lists.py`.
