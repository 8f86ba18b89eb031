# Bug 3289: nodes that `mpirun` started end at the job's SIGTERM

**Found by.** A model that fixed bug 3031.

**How it showed.** Under Slurm with `--host-list`, a command exited with 0 after `scancel`. The nodes had gone, and nothing was saved.

**Cause.** Open MPI's daemons get the signal too, and it ends every process when it loses one.

**Still open.** Blocking the signal in `mpirun`, the supervisors and the nodes was tried, and did not help. The nodes would have to leave `mpirun`'s care once they have started.

**Test.** `test_nodes_that_mpirun_started_outlast_the_jobs_sigterm_until_they_are_saved`, in `tests/operations/slurm_jobs.py`.
