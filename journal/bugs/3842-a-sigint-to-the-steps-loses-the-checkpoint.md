# 3842: a SIGINT to the steps loses the checkpoint

**Found by** a model that tested the operator's tools.

**How it showed.** A Slurm job under `moorings run --checkpoint` gets `scancel --signal=INT`, as from `#SBATCH --signal=INT@300`. Its model catches `KeyboardInterrupt`, and exits with 0. But every node has stopped at once, so nothing is saved, and all that the job published is lost. SIGHUP stops them too. With TERM, USR1 or USR2 the job is saved.

**Promise.** "It saves when the command exits with 0" (docs/guide/checkpoints.md), and "the nodes stay up while the command deals with" signals (docs/operations/cluster.md).

**Cause.** The nodes are a step, so every supervisor gets the signal. `python/moorings/run/supervisor.py` asks the launcher whether a SIGTERM was for the whole job, but leaves at once on the other two of `STOP_SIGNALS`.

**Fix.** Under `--checkpoint`, all three are blocked in the supervisors, their nodes and Open MPI's daemons. A supervisor now asks its node to hand over with SIGPWR. In a Slurm job with no terminal they are also blocked in the nodes of `--hosts` and the arbiter, and SIGINT does not end the last save, in which a warning could land too.

The cost is that a SIGINT or SIGHUP to one such supervisor or node does nothing. SIGTERM still makes it hand over.

**Test.** `test_a_job_that_ends_well_after_a_sigint_to_its_steps_is_saved`, in `tests/launching/test_ends_of_jobs.py`, and `tests/launching/test_slurm_signals.py`.
