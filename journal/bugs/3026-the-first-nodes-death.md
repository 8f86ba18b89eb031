# Bug 3026: the first node's death lost the checkpoint

**Found by.** A model that tested the operator's tools.

**How it showed.** One node of three was killed. The others had every byte, and were stopped unsaved.

**Cause.** The launcher saved only through the socket in `MOORINGS_NODE`.

**Fix.** It tries each live node. Across hosts it orders that node's supervisor to run the save, which `test_any_host_that_can_makes_the_last_save` shows under Slurm.

**Test.** `test_the_last_save_goes_through_another_node_if_the_first_has_died`, in `tests/saves/test_checkpoints.py`.
