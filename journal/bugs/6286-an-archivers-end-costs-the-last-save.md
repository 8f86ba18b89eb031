# Bug 6286: an archiver that ends throws away the model's last save

**Found by.** A model that attacked the second round of fixes to [the end of a job](../decisions/the-end-of-a-job.md), which had caused it. It was never released.

**How it showed.** The model publishes and exits with 0 at the SIGTERM. An archiver in the background does its item 12 s later, and exits. A save takes 20 s, the SIGKILL comes at 30 s, and nothing was saved.

**Cause.** Each survivor's end made the save give way if any name had changed, even a cursor. That is right if the survivor is the model, whose script has died.

**Fix.** A command that exits with 0 has published its last, so the save that begins then is left to finish, and the survivors' changes are saved after it.
Any other code may be a script's `trap 'exit 1' TERM`, with the model still at work, so there the save still gives way. A script that exits with 0 and leaves its model running gets the outdated save first.

**Test.** `test_a_survivors_end_does_not_cost_the_save_of_a_command_that_succeeded`, in `tests/launching/test_warnings.py`.
