# 6276: an idle plot with a handler holds a job for 300 s

**Found by** a model that attacked the fixes of [the end of a job](../decisions/the-end-of-a-job.md), which had caused it. It was never released.

**How it showed.** Only the launcher was signalled, and the model ended with 0. A plot that had a handler was never told, and yet was waited for.

**Cause.** The command had caught the signal, so it might have passed it on, and a second one can cut off a publish.

**Fix.** Such a process is told after 10 s, unless the command's code was 128 plus that signal, which is what the usual `trap` and `wait` give. So a plot still holds a saved job for 10 s. A model whose script passes the warning on and exits with another code gets a second one if it takes longer than that.

**Test.** `test_a_plot_with_a_handler_is_told_in_the_end` in `tests/launching/test_warnings.py`.
