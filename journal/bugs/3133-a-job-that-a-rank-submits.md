# Bug 3133: a job that a rank submits is refused

**Found by.** A model that tested the operator's tools.

**How it shows.** Rank 0 of a model submits the next job, which exits with 125: "each of srun's tasks would get its own cluster". So the chain stops.

**Cause.** `sbatch` passes on the rank's environment, and `python/moorings/run/launchers.py` takes the earlier job's `SLURM_STEP_NUM_TASKS` for this job's.

**Fix.** `run` reads the title of its `slurmstepd`. We first asked `scontrol` for the step that the variables name, which caused bug 3746.

**Test.** `test_a_rank_can_submit_the_next_job`, in `tests/launching/slurm_jobs.py`.
