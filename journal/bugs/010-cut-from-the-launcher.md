# Bug 10: a cut from `moorings run` ended every node

**How it showed.** A firewall rejected calls to the launcher's port for 12 s. Every node stopped, and every value was lost, though the job was running. A cut that dropped packets did the same after 15 minutes.

**Found by.** One of the reviews of f7ed91f.

**Cause.** A supervisor took 5 s of refusals, or 15 minutes of silence, for the launcher's death. The network can produce both.

**Fix.** A supervisor stops its node on a sealed order or a signal. So that a killed launcher still leaves nothing, a small process, the undertaker, shares its port, and gives that order once the launcher is gone. The old limits apply only to a supervisor whose own parent, srun's or mpirun's daemon, has ended too. A call to the registry that the node gave up during the cut is no longer made after it.

**Cost.** One more idle process beside the launcher. If the launcher's whole host is lost, the nodes last until the batch system or mpirun ends them.

**Test.** `test_nodes_keep_their_values_while_the_launchers_port_refuses_them` in `tests/launching/test_run.py`. `test_a_killed_launcher_leaves_no_node` and `test_nodes_stop_when_all_that_started_them_is_killed` show that nodes still stop.

**Attacked.** A second reader killed the launcher outright, after a pause of 8 s, and behind a firewall that refused its port. Nothing of the job was left after 0.2 s, or 10 s with the firewall. A job whose undertaker was killed ran on, and ended as usual.
