# 5006: a job that is suspended by SIGTSTP is expelled

**Found by** a model that read how other batch systems than Slurm suspend a job.

**How it showed.** LSF suspends a parallel job with SIGTSTP, and no SIGSTOP follows. The model stopped, its node ran on, and after `--expel-after` it was expelled. Ctrl-Z did the same, to `moorings run` and to any program with a `LocalCluster`, and so did Grid Engine's SIGSTOP to a process group.

**Cause.** The nodes have a session of their own, so that Ctrl-C leaves them alone. No signal to the job's group reaches them, and Linux discards a SIGTSTP for such an orphaned group.

**Fix.** A suspension that reaches the launcher reaches its nodes.

- On one machine the nodes' parent looks at the launcher's state every 0.1 s, and stops or wakes them with it. A handler for SIGTSTP was the first idea, but no handler hears SIGSTOP, and a library may not install one.
- Across hosts the launcher takes SIGTSTP, tells the supervisors, and stops itself. A supervisor whose pings go unanswered hangs up and calls again, so a single "go on" would be lost. Each answer to a ping therefore has the state. The arbiter runs on, which is safe since silence counts only while some host runs.

**Left.** A SIGSTOP of the launcher's group alone reaches no other host, and so stops neither the nodes nor the ranks there. A worker in that very group, such as a Python driver, is then expelled as any stopped worker is.

**Cost.** Workers that are not suspended with the launcher wait for it: those of `moorings up` in other shells, or `srun`'s ranks after Ctrl-Z.

**Test.** `tests/membership/test_suspension.py`.
