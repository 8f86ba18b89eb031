# Bug 3289: nodes that `mpirun` started end at the job's SIGTERM

**Found by.** A model that fixed bug 3031.

**How it showed.** Under Slurm with `--host-list`, a command exited with 0 after `scancel`. The nodes had gone, and nothing was saved.

**Cause.** Open MPI's daemons get the signal too, and it ends every process when it loses one.

**Fix.** Blocking the signal in `mpirun`, the supervisors and the nodes was tried first, and did not help, since the daemons still got it. Now, under Slurm, Open MPI's launch agent starts each daemon with it blocked too. Having the nodes leave `mpirun`'s care was considered: Slurm with cgroups should kill what an ended step leaves, which the tests' Slurm would not show.

**What is left.** MPICH has no such agent, and none is set if the user has one, or Python's path has a blank. Other batch systems were not tried. A warned job that ran into a real limit of one minute was tried once, and the next went on from it.

**Test.** `test_nodes_that_mpirun_started_outlast_the_jobs_sigterm_until_they_are_saved`, in `tests/operations/slurm_jobs.py`.
