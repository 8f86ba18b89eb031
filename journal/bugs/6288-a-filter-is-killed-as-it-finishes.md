# Bug 6288: the launcher kills a filter just as it finishes the model's output

**Found by.** A model that attacked the second round of fixes to [the end of a job](../decisions/the-end-of-a-job.md). The wait for survivors had caused it, and it was never released.

**How it showed.** The command is `exec python model.py > >(sort -o floats)`, and only the launcher is warned. The job ended with 0, and the file had under a third of its lines.

**Cause.** A survivor with no handler was warned as soon as the others had ended. That is when a filter gets the end of its input, and begins its last work.

**Fix.** One that reads a pipe has 10 s to end by itself. Giving every survivor that time would let an idle plot hold each job up. A filter that needs longer is still cut short.

**Test.** `test_a_filter_may_finish_what_it_has_read`, in `tests/launching/test_warnings.py`.
