# 3844: the default memory ignores the job

**Found by** a model that tested the operator's tools.

**How it showed.** A Slurm job has 1,200 MiB on each host, and no cgroup. Under `moorings run --host-list` each node has a store of 63 GiB, and under `--hosts=2` one of 31 GiB, with no warning. So a program can pass the job's memory long before it gets `StoreFull` or spills.

**Promise.** The default is half, "under `moorings run`, of the Slurm job's share" (docs/operations/cluster.md).

**Cause.** Only `srun` in `python/moorings/run/launchers.py` calls `memory_of`. `mpirun` gives no shares, and `cluster` in `__main__.py` gives a local cluster no `job_memory`.

**Fix.** All three ways to start nodes ask for the job's shares. That costs one call of `scontrol`.

**Test.** `test_nodes_that_srun_does_not_start_are_sized_for_the_job_too`, in `tests/launching/test_slurm.py`.
