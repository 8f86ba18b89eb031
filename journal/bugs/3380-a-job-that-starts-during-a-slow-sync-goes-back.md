# 3380: a job that starts during a slow sync goes back

**Found by** a model that tested the second fixes of saves, stops and queues.

**How it showed.** If a sync of a job's last save takes 25 s, a job that starts meanwhile runs from the save before, and all its work is then set aside; cf8c3f30 refused it at the start. A fix caused it (0159c783; a gap in the fix of 3323).

**Cause.** `await_any_save` goes ahead after 20 s with no new bytes, though a live process has the lock. A sync may take 30 minutes (the fix of 3321), and a lost host holds a save up for 30 s.

**Fix.** A job never starts while another process has the lock. It waits, and is refused once that has written nothing for 60 s. A disk with no locks can't tell a stalled save from a killed one, so there it still goes ahead after 20 s.

**Test.** `test_a_job_does_not_start_from_the_save_before_one_that_stalls` in `tests/saves/test_checkpoints.py`.
