# 6279: a job with a survivor is never salvaged

**Found by** a model that attacked the fixes of [the end of a job](../decisions/the-end-of-a-job.md), which had caused it. It was never released.

**How it showed.** A job had lost its arbiter and a host. Its script died of the SIGTERM, its model was stuck, and nothing was written before the SIGKILL.

**Cause.** The launcher waited for the model with only early saves, which need the log.

**Fix.** That wait ends once the log has been lost for 6 s, or is in doubt, since nothing can be published then. The salvage comes 18 s after the SIGTERM, where it came after 11 s with no survivor. A job whose log is lost and whose command itself never ends is [still not salvaged](6303-a-stuck-job-with-no-log.md).

**Test.** `test_a_job_with_no_log_is_salvaged_without_waiting_for_its_scripts_model` in `tests/launching/test_cancelled_jobs.py`.
