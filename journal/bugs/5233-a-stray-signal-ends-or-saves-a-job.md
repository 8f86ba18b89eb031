# 5233: a stray signal ends or saves a job

**Found by** a model that compared the fix of [5003](5003-only-one-signal-saves-a-job.md) with the release before it. It was never released.

**How it showed.** SIGURG, which every process ignores by default, ended a job during its start or its load. At any later time it counted as a warning, so a crash hours afterwards was saved as the newest checkpoint.
So was a model that died of its own `alarm()` or real-time timer.

**Fix.** SIGURG is passed on, but counts only if the command catches it, or ends within a second of it. That keeps LSF's `-wa URG`.
A command's death counts by itself only for signals that no timer of its own sends. SIGALRM and the real-time signals still count when the launcher or a supervisor gets them, and they ended the released launcher too.

**Test.** `tests/launching/test_ends_of_jobs.py`.
