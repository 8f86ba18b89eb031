# Bug 3031: SIGTERM to every process lost the checkpoint

**Found by.** A model that reviewed the design.

**How it showed.** A warned model exited with 0 just after the time limit's SIGTERM, and nothing was saved.

**Cause.** The nodes, their supervisors and the arbiter ended at that signal.

**Fix.** Under `--checkpoint` they run with it blocked. [A job's last save](../decisions/last-saves.md) has an attempt that proved needless. Nodes that `mpirun` started still end: see [3289](3289-mpirun-ends-the-nodes.md).

**Test.** `test_the_nodes_outlive_a_sigterm_to_every_process_until_they_are_saved`, in `tests/saves/test_checkpoints.py`.
