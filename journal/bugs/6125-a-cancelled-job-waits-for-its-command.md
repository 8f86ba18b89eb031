# 6125: a cancelled job waits for its command, and is not saved

**Found by** a model that used Moorings as an ocean group would, with Veros under a real Slurm.

**How it showed.** Veros turns SIGTERM into `SystemExit`. One rank then waits in `MPI_Finalize`, and another inside an MPI call never runs its handler. After a plain `scancel` the nodes sat idle for 30 s with the whole state, and were killed. 3 jobs of 6 lost all their work, in silence. It was the same when `srun` waited 32 s for a task on a dead host.

**Cause.** The launcher saved only once its command had ended, and waited for that without limit.

**Fix.** 2 s after a SIGTERM from outside, the launcher saves without waiting, and goes on doing so whenever names have changed. Such a save declares no host dead. When the command ends, an unfinished one goes on if it has the last names, and otherwise gives way. The page on [the end of a job](../decisions/the-end-of-a-job.md) has the options.

**What the first idea missed.** The rules for retiring saves would have removed the save that the job had loaded as soon as a second one followed the early one. The user's way back would then have been an early save, which can fall between two publishes. Now the early one goes, unless there is no room for three.

**Cost.** An early save keeps one more edition in memory while it writes. A job that is killed during a second early save leaves a partial one. If the command ends with the early save's names, the hosts read that save once more to check it.

**Test.** `tests/launching/test_cancelled_jobs.py`, and `tests/launching/test_series_of_jobs.py` under a real Slurm.
