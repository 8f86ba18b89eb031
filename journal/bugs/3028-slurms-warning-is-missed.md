# Bug 3028: with `--hosts`, Slurm's warning was missed

**Found by.** A model that tested the operator's tools.

**How it showed.** The model died of `--signal=USR1`, and no save was tried or mentioned.

**Cause.** That signal goes only to steps, and with `--hosts` the nodes are not one.

**Fix.** An exit code of 128 + SIGUSR1 counts as a warning. That misses a model which catches it and exits with 99, so the launcher also starts a step that only listens. That serves `--host-list` too, and needs Slurm 22.05. A job that is not saved now says so.

**Test.** `test_a_warning_to_the_steps_is_heard_for_nodes_that_are_none`, in `tests/launching/slurm_jobs.py`.
