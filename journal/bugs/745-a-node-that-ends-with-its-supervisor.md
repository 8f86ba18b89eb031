# Bug 745: `moorings run` told nobody of a node that ended with its supervisor

**How it showed.** On two hosts, one supervisor got SIGTERM or SIGKILL, and its node ended with it. The host stayed an absent keeper, so every `lookup` and `loads` timed out for the rest of the job. It breaks promises P104 and P6.

**Found by.** A tester of the operator's tools.

**Cause.** Only the supervisor told of its node's end.

**Fix.** Each supervisor starts a mourner, which blocks every signal. That waits for the end of the node's output, which comes only with the node's own, and then calls the launcher to say so.
A supervisor that is ended by a signal waits up to 3 s for it, since a batch system may kill whatever is left behind.

The launcher still concludes nothing from a connection that has ended or a port that refuses, since a host that is only cut off does both.
So a host that loses the mourner too, as by a power cut or a SIGKILL to all of its processes, is silent and not dead. So is one that can't reach the launcher within 15 minutes, or is refused by it for 5 s.

**Cost.** One more Python process on each host of a job.

**Test.** `test_a_node_that_ends_with_its_supervisor_is_said_to_be_dead`, in `tests/launching/test_run.py`, fails without the fix for both signals. `test_a_node_that_outlives_its_supervisor_is_not_yet_said_to_be_dead` is beside it.

**Attacked.** A tester reran the first case, and it held; the three new test cases fail with the fix taken out. On two hosts the death was told within 3 s of being possible in seven more ways, among them a SIGKILL to the supervisor's process group, SIGTERM to all of its processes, a launcher paused for 25 s, and a killed `srun`. Sixty-one signals to the mourner, a paused supervisor and a suspended job had nobody called dead, and thirteen jobs left no process behind. If the mourner is killed first, a supervisor that then gets SIGTERM still tells nobody; real `srun` and `mpirun` were not tried.
