# Bug 3036: a job's last names came back in the next

**Found by.** A model that tested for bugs that are reported of other systems.

**How it showed.** A job unpublished its three tasks, and every later job did them again.

**Cause.** The save was skipped if nothing was published.

**Fix.** An empty save is made if the job descends from one that has names. That one stays.

**Test.** `test_removed_names_stay_removed_and_the_last_save_that_had_any_is_kept`, in `tests/saves/test_checkpoints.py`.
