# Bug 4044: a job that has lost a host can start no cluster

**Found by** a model that tested the operator's tools.

**How it shows.** A job with `sbatch --no-kill` loses one of three hosts. Its `moorings run --checkpoint` saves and ends, and its script starts another, to go on from that save. That one waits for 120 s, and exits with 125: "only 0 of 3 hosts have called back". A step on the two hosts that are left runs at once.

**Promise.** In a Slurm job, `moorings run` starts a node on each of its hosts, and with `--no-kill` the job outlives a host (docs/operations/cluster.md).

**Cause.** `srun` in `python/moorings/run/launchers.py` counts the hosts by `SLURM_JOB_NUM_NODES`, which is as it was when the job began.

**Given up,** untried. It fails before anything is stored. The count would have to come from `scontrol`, for each part of a job, and a host can be lost just after it is read.

**Test.** `test_a_job_that_has_lost_a_host_starts_nodes_on_the_rest` in `tests/launching/test_slurm.py` is expected to fail.
