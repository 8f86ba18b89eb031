# 6101: a crash is saved for its exit code

**Found by** a model that tried other systems' public bug reports on Moorings.

**How it showed.** Every failed run-time check of Intel Fortran's exits with 408, which is 152 in eight bits. The launcher took that for a death by SIGXCPU, and saved names of two different days as the newest checkpoint. So it did after a crash in a script with `trap 'kill 0' EXIT`.

**Cause.** The fix of [5003](5003-only-one-signal-saves-a-job.md) guessed at a warning from the exit code, and did not look at a signal's sender.

**Fix.** A warning is a signal whose sender is no descendant of the launcher. With none, an exit code of 138, 140 or 152, or a failure after the job has signalled itself, gets a save that is set aside. The job says how to go on from it, and keeps its code. Not saving at all would have lost the work in one of 5003's scenes, where SIGXCPU reaches only a model inside a script.

**Cost.** In that scene a person now has to rename the save. So it is for a script that succeeds and then dies of its own `kill 0`, since its exit code is lost.

**What is still a guess.** A command that is itself killed by SIGTERM, SIGHUP, SIGUSR1, SIGUSR2 or SIGXCPU counts as warned, since Linux does not tell a parent who sent that. So does a signal whose sender has already been reaped, such as `/bin/kill` in a script.

**Test.** `test_a_crash_that_looks_like_a_warning_is_set_aside` in `tests/launching/test_warnings.py`. The scene of SIGXCPU in `tests/launching/test_ends_of_jobs.py` now demands that save as `aside-N`, and loads it.
