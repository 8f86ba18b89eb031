# Bug 3030: one host that could not write lost the checkpoint

**Found by.** A model that reviewed the design.

**How it showed.** The directory turned read-only on one host of three, and the save failed.

**Cause.** Any scribe's error ended the save.

**Fix.** That scribe is dismissed, and its share is dealt again. Only the last one's error fails the save.

**Test.** `test_any_host_that_can_makes_the_last_save`, in `tests/launching/slurm_jobs.py`.
