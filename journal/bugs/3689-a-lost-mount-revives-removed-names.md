# 3689: a lost mount revives removed names

**Found by** a model that tested version 3 of the saves.

**How it showed.** A job removed its last name, and its host lost the mount. It saved nothing, exited with 0, and the next job had the name again.

**Cause.** The empty directory under the mount needed no save, and that was decided before the check of bug 3575.

**Fix.** A save is left out only in a directory that is known to be the shared one.

**Test.** `test_a_lost_mount_does_not_bring_a_jobs_last_name_back` in `tests/launching/slurm_jobs.py`.
