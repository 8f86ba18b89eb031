# 3379: with no flock a killed save blocks every later one

**Found by** a model that tested the second fixes of saves, stops and queues.

**How it showed.** On a disk with no flock, what one killed save left makes each later job's last save idle for 60 s, so a job that has 30 s from SIGTERM to SIGKILL saves nothing, again and again; cf8c3f30 saved at once. A fix caused it (a61a750f).

**Cause.** `await_turn` in `saves/directory.rs` takes any partial-* for a save under way. A job's start waits 20 s for it but no longer removes it, and its end waits for it anew, however old it is.

**Fix.** With no locks, a last save watches a partial one for 3 s, and waits only while it grows. Not waiting at all was considered, but two jobs that end together would then remove each other's tries in turn. They still can if their saves stand still for 3 s. The test now allows the job 30 s, where it allowed 60.

**Test.** `test_with_no_locks_a_last_save_does_not_wait_again_for_a_killed_one` in `tests/saves/test_disks.py`.
