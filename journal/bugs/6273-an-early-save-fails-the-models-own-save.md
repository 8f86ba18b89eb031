# 6273: an early save fails the model's own save

**Found by** a model that attacked the fixes of [the end of a job](../decisions/the-end-of-a-job.md), which had caused it. It was never released.

**How it showed.** A model that saves to its job's directory itself got `Refused` after a SIGTERM, and died before its last work.

**Cause.** The early save had the directory's lock, and an ordinary save does not wait for that.

**Fix.** An early save names its cluster in the lock's file. A save of all names by the same cluster takes its place, since waiting could cost it the time that is left. The early one can then only fail, and says that it can't write. A save of a prefix waits for it.

**Test.** `test_an_early_save_does_not_fail_the_programs_own` in `tests/launching/test_cancelled_jobs.py`.
