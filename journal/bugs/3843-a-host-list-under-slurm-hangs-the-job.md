# 3843: a host list under Slurm hangs the job

**Found by** a model that tested the operator's tools.

**How it showed.** With no fault, a Slurm job of two hosts runs `moorings run --host-list c1,c2 -- mpirun ./model`. The nodes start, but the model never does, and nothing is printed. With `srun` for a command, that says "Requested nodes are busy", and waits too. It is so with Open MPI 4 and 5, and in cf8c3f30.

**Promise.** `moorings run` "starts the nodes, runs your command once", and this is the form of its third example (docs/operations/cluster.md). The guide to checkpoints also speaks of `--host-list` under Slurm.

**Cause.** In a Slurm job, Open MPI starts its daemons with `srun`. That step does not overlap, so it has all that the job has on the other hosts. `mpirun` in `python/moorings/run/launchers.py` passes on none of `step_options`. With `SLURM_OVERLAP=1` in the environment, the job runs. The other tests of this run their command on the first host, which has no daemon.

**Fix.** In a Slurm job, the nodes' `mpirun` gets `SLURM_OVERLAP`. Before Slurm 22.05 the command does too.

**Test.** `test_a_jobs_step_runs_beside_nodes_that_mpirun_started`, in `tests/launching/test_slurm.py`.
