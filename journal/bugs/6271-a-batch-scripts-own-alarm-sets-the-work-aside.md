# 6271: a batch script's own alarm sets the job's work aside

**Found by** a model that attacked the fixes of [the end of a job](../decisions/the-end-of-a-job.md), which had caused it. It was never released.

**How it showed.** Where the batch system sends no warning, a script starts `(sleep N; kill -USR1 $$) &` before its `exec`. The model died of that, and was saved only as `aside-N`.

**Cause.** After the `exec` the alarm is the launcher's child, so its signal counted as the job's own.

**Fix.** A sender is the job's own only if it does not come from a process that was there before the command.

**Test.** `test_an_alarm_that_the_batch_script_set_is_a_warning` in `tests/launching/test_warnings.py`.
