# 3746: each task of a heterogeneous job gets a cluster

**Found by** a model that tested the fixes of waits and of the launcher.

**How it showed.** In a heterogeneous Slurm job, `srun moorings run` is not refused. Each task gets a cluster of its own, so the ranks never meet.

**Cause.** `is_one_of_several_tasks` refuses only if `scontrol show step JOB.STEP` shows a running step of that many tasks, and for such a job it does not. The fix of bug 3133 caused it.

**Fix.** `run` no longer asks `scontrol`. It refuses unless the title of its task's `slurmstepd` says that this is a batch script. Where `/proc` hides other users' processes, bug 3133's job was still refused, which was [bug 3865](3865-a-chained-job-is-refused-under-hidepid.md).

**Test.** `test_a_cluster_for_each_task_of_a_heterogeneous_job_is_refused`, in `tests/launching/test_slurm.py`.
