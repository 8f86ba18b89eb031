# 3406: with no locks a job starts before a stalled save

**Found by** a model that tested the third fixes of saves and stops.

**How it showed.** On a disk with no flock, a job that starts while a save stands still for over 20 s runs from the save before, or afresh. cf8c3f30 has it too (the remainder of 3380).

**Cause.** With no locks, `await_turn` takes a partial save that has not grown for 20 s for a killed one.

**Fixed in part.** A save that has no real lock now touches the lock's file twice a second, from a thread of its own. A job waits for one that does as for one that has the lock, so a slow sync or a lost host no longer lets it start early.

**Given up** for a save whose whole process is suspended, or whose disk hangs for that thread too. The directory is then just as a killed save leaves it, for any time. Waiting for it would let one kill stop every later job (bug 3379). That save has not been confirmed, and whichever of the two is made second is set aside, and says so.

Two more fixes were built:

- **Refuse the job** while a silent partial save is there. That passed this bug's test, but no job started after a killed save: `test_with_no_locks_a_last_save_does_not_wait_again_for_a_killed_one` failed. A kill at the time limit is an ordinary end.
- **Remove the partial save,** so that its writer can only fail. With a last save really suspended, the second job still began afresh. The first tried again and was saved, and the second was set aside, just as now.

**Test.** `test_with_no_locks_a_job_waits_for_a_save_that_stalls_but_lives` in `tests/saves/test_disks.py`, and `test_with_no_locks_a_job_does_not_start_from_before_a_stalled_save` for what is open.

**How it ended.** The save [listens on a port](../decisions/saves-in-doubt.md#the-port-in-the-locks-file), which tells a suspended process from a killed one. The old test only renamed a finished save, with no process behind it, which is just what a kill leaves. It now suspends a real save, and then expects the job to be refused. The next one starts from that save if it was resumed, and without it if it was killed.

**What is still open.** A saving host that can't be reached by its name looks like one that has crashed, and refusing then would let one crash stop every later job. Writing its addresses in place of its name would help only where names don't resolve, and a bridge's address can mean another machine on each host.
`test_nor_does_it_if_the_saving_host_is_out_of_reach` is the expected failure.
