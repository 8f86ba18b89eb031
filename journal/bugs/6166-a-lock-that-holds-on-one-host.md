# 6166: a lock that holds on one host lets a job start before a save

**Found by** a model that tried to reproduce what the journal admits.

**How it showed.** On Lustre with `localflock`, or NFS with `local_lock`, `flock` succeeds and other hosts don't see it. A job then started from the save before the one that was under way, and computed the same days again. `strace` stood in for such a disk.

**Cause.** A lock that could be taken was believed. With one, a save did not beat, and a partial save was taken for a killed one without being watched.

**Fix.** A lock proves only that somebody is there. Every save beats and listens, and every partial save is watched, unless its writer was on this very host and its port refuses. Without that exception, each last save would wait 3 s for the early save that the launcher has just ended.

**Cost.** After a save was killed on another host, a job starts 20 s later, and its first save 3 s later, on every disk. Every save has a thread, a listening port on which nothing is said, and one more sync. [3406](3406-with-no-locks-a-job-starts-before-a-stalled-save.md) applies to these disks as it does to those with no locks.

**Test.** `test_a_job_waits_for_a_save_whose_lock_holds_only_on_another_host` in `tests/saves/test_disks.py`. No real NFS or Lustre was to be had.
