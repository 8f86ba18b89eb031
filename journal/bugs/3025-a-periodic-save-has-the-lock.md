# Bug 3025: a periodic save made a job lose both

**Found by.** A model that tested the operator's tools.

**How it showed.** The last save was refused while another had the lock, and stopping the nodes failed that one too.

**Cause.** It waited 1 s for the lock, and was tried once.

**Fix.** It waits while the holder's files grow, and goes ahead once they have stood still for 60 s. See [A job's last save](../decisions/last-saves.md).

**Test.** `test_the_last_save_waits_for_the_lock_unless_its_holder_stands_still`, in `tests/saves/test_checkpoints.py`.
