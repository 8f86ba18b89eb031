# Bug 3289: nodes that `mpirun` started end at the job's SIGTERM

**Found by.** A model that fixed bug 3031.

**How it showed.** Under Slurm with `--host-list`, a command exited with 0 after `scancel`. The nodes had gone, and nothing was saved.

**Cause.** Open MPI's daemons get the signal too, and it ends every process when it loses one.

**Fix.** Blocking the signal in `mpirun`, the supervisors and the nodes was tried first, and did not help, since the daemons still got it. Now, under Slurm, Open MPI's launch agent starts each daemon with it blocked too. Having the nodes leave `mpirun`'s care was considered: Slurm with cgroups should kill what an ended step leaves, which the tests' Slurm would not show.

**The other ways to start them.**

- MPICH was believed to have the bug, since it has no such agent. It needs none: its proxies catch SIGTERM and do nothing (`signal_cb` in `pmip.c`). The test passes unchanged with MPICH 3.4.3 and 5.0.2, and with the later one the step and its nodes were still there 13 s after `scancel`.
- A user's own launch agent was left as it was, and the save was lost. The shield now starts that agent.
- Open MPI can't be given an agent whose path has a blank. Such a job is now refused before it starts.

Other batch systems were not tried. A warned job that ran into a real limit of one minute was tried once, and the next went on from it.

**Test.** `test_nodes_that_mpirun_started_outlast_the_jobs_sigterm_until_they_are_saved`, and the test after it, in `tests/launching/slurm_jobs.py`.
