# Bug 6303: a job with no log, whose command is stuck, is never salvaged

**Found by.** A model that attacked the fixes of [the end of a job](../decisions/the-end-of-a-job.md), by reading. Commit ac44cf98 has it too.

**How it shows.** A job has lost its arbiter beside a silent host, so its log has no leader. Its model catches the SIGTERM, and is stuck in a call. Nothing is written before the SIGKILL, though the nodes have every value.

**Cause.** An early save needs the log. Only the last save salvages, and that waits for the command.

**Not fixed.** No attempt has been made. An early save could salvage once the log has been lost for 6 s, as [the wait for a script's model](6279-a-job-with-a-survivor-is-never-salvaged.md) does. But the cluster may yet recover and the command publish more, and the next job refuses a directory with a salvage in it. So a later save of the same job would have to remove that salvage.

**Test.** `test_nor_does_its_salvage_wait_for_a_command_that_is_stuck`, in `tests/launching/test_cancelled_jobs.py`, is expected to fail.
