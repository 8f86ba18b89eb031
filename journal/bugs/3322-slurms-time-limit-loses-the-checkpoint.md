# 3322: Slurm's time limit loses the checkpoint

**Found by** a model that tested the fixes of saves and queues.

**How it showed.** Under a real Slurm, the guide's job that is warned and exits with 0 at its time limit's SIGTERM saves nothing. cf8c3f30 has it too (3031 is fixed only for --hosts).

**Cause.** The fix of 3031 blocks SIGTERM for the launcher's children, which Slurm's tasks are not. Each supervisor (`python/moorings/run/supervisor.py`) still exits on SIGTERM and kills its node. Without `B:` it also removes the mark of the warning, so the job says that no SIGUSR1 had come.

**Fix.** The supervisors that `srun` starts block SIGTERM under `--checkpoint`, and their nodes inherit that.

**Test.** `test_a_warned_job_is_saved_when_slurm_ends_it` in `tests/launching/test_slurm_time_limits.py`.
