# 5003: only one signal saves a job

**Found by** a model that used Moorings as an ocean group would, under other batch systems than Slurm.

**How it showed.** LSF warns of a run limit with SIGUSR2. `moorings run --checkpoint` passed it on, the model died of it, and the nodes stopped with no save, though they were sound and had time. So it was with a lone SIGTERM.

**Cause.** Bugs 17, 3028, 3322, 3842 and 3943 had each added one signal to one of five lists: those that the launcher counts, and those that a node, a supervisor, Open MPI's daemon and the lookout outlast. Two of the lists also depended on Slurm's variables.

**Fix.** There is one set, `WARNINGS` in `python/moorings/run/signals.py`, and every process treats all of it alike. LSF's manuals alone gave USR2, INT, TERM, QUIT and XCPU, and Slurm lets a user choose any number.
The launcher no longer guesses whether it is in a batch job. Ctrl-C is known by the kernel's mark on the signal, so only a key ends the last save, and LSF's SIGINT does not.

**What was weighed.**

| a job counts as ended by its batch system if | chosen | why |
| --- | --- | --- |
| the launcher or its host's supervisor got a warning | yes | |
| one comes within a second of a failing exit | yes | A system that signals each process in turn may reach the model first. A crash now takes a second longer to end. |
| the command itself died of a warning, other than the keys' | yes | Only something outside sends those. That was wrong for timers: see [5233](5233-a-stray-signal-ends-or-saves-a-job.md). |
| its exit code is 128 plus USR1, USR2 or XCPU | yes | A shell or `srun` reports such a death so. |
| its exit code is 143 | no | `srun` ends the ranks beside a crashed one with SIGTERM, and reports the highest code. The next job would go on from what a crash left. |
| its exit code is 128 plus a real-time signal | no | Intel Fortran reports a segmentation fault as 174. |

**Cost.** `scancel` and `kill` now save the job, where they used to leave the last save as the newest. That one stays beside it. `kill -INT` no longer gives up a save that keeps failing; Ctrl-C and SIGKILL do.

**Not tried** under a real LSF or PBS, which were not to be had. The tests send what LSF's manuals say, and what we recall of PBS and Flux. Under a real Slurm, USR2, XCPU, QUIT, TERM and ALRM were each sent once to a job's steps, and each job was saved.

**Test.** `tests/launching/test_ends_of_jobs.py`.
