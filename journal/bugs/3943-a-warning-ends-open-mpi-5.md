# 3943: Slurm's warning ends Open MPI 5's daemons, and loses the checkpoint

**Found by** a model that tested the fixes of the launchers.

**How it showed.** A job runs `moorings run --checkpoint --host-list -- srun ...` with Open MPI 5, and gets `--signal=USR1` without `B:`. Its nodes end at once, and nothing is saved. The launcher even says that no SIGUSR1 had come.
That is with `proctrack/pgid`. With `proctrack/linuxproc`, which the other tests have, the daemons die too, but the nodes outlive them. `proctrack/cgroup` was not tried.

**Promise.** "Without `B:`, Slurm signals only the job's steps. That serves too if the command is `srun`" (docs/guide/checkpoints.md).

**Cause.** The daemons are a step, and `prted` dies of SIGUSR1 and SIGUSR2. `python/moorings/run/shield.py` blocks only SIGHUP, SIGINT and SIGTERM.

**Fix.** The shield blocks those two as well.

**Test.** `tests/launching/test_ends_of_jobs.py`.
