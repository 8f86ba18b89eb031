# 6272: a plot that outlives the model costs its last checkpoint

**Found by** a model that attacked the fixes of [the end of a job](../decisions/the-end-of-a-job.md), which had caused it. It was never released.

**How it showed.** A save took 20 s, and the model published and ended 5 s after the SIGTERM. Beside a plot that lived on, the early save of the old names ran to its end, and the next was killed.

**Cause.** An early save gave way only when its input ended, which was once all survivors had.

**Fix.** Whenever the command or one of its orphans ends, the launcher has the early save compare its names, and begins another at once if that gives way.

**Test.** `test_so_it_does_when_a_model_ends_and_leaves_a_plot` in `tests/launching/test_cancelled_jobs.py`. It tests the save's side only, since the launcher's takes a slow disk and half a minute.
