# 3226: with no flock, a starting job removes a save under way

**Found by** a model that tested the operator's tools.

**How it showed.** `flock` gave ENOSYS. A job started during the last save of the one before. That exited with 125, unsaved, and the new one started afresh. With locks the new one is refused.

**Cause.** With no locks everybody gets one, and `Unfinished::begin` removes every partial save as abandoned, even for a rehearsal.

**Fix.** A job's check takes no lock, removes nothing, and writes in a hidden folder. With no locks, a job takes any partial save for one under way, and waits while it grows. The first attempt then waited for ever for an abandoned one, which this test showed. It now goes ahead after 3 s (bug 3379), or 20 s at its start.

**Test.** `test_with_no_locks_a_job_that_starts_spares_a_save_under_way` in `tests/saves/test_disks.py`.
