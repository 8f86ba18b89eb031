# 3865: a job that a rank submits is refused under `hidepid`

**Found by** a model that fixed saves and the launchers, as the rest of [bug 3133](3133-a-job-that-a-rank-submits.md).

**How it showed.** Where `/proc` hides other users' processes, the job exited with 125: "each of srun's tasks would get its own cluster".

**Cause.** `run` could not read the title of its `slurmstepd`.

**Fix.** It then asks `scontrol listpids` which step its task is in. That answered a user with no rights under Slurm 22.05, the only release that was tried. So the title still comes first.

**Test.** `tests/launching/test_slurm_hidden_processes.py`.
