# 3841: a chained job misses the warning

**Found by** a model that tested the operator's tools.

**How it showed.** A rank submits the next job, which runs `moorings run --hosts=2 --checkpoint DIR -- srun model`. Slurm sends `--signal=USR1` to its steps. The model catches it, publishes, and exits with 99. `run` says that no SIGUSR1 had come, and the job's work is lost. The same script saves if it is submitted from a shell.

**Promise.** It saves when the command "ends in any way after a `SIGUSR1`", and a signal to the steps "serves too if the command is `srun`" (docs/guide/checkpoints.md).

**Cause.** `listening_for_warning` in `python/moorings/run/lookout.py` starts no step if `SLURM_STEP_ID` is set. The job has inherited that from the rank. It is the mistake of bug 3133, whose fix missed this place. `--host-list` takes the same path.

**Fix.** It asks `is_in_batch_script`, as the refusal of bug 3133 does.

**Test.** `test_a_job_that_a_rank_submitted_hears_the_warning`, in `tests/launching/test_ends_of_jobs.py`.
