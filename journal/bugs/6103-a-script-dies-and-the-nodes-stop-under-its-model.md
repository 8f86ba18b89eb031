# 6103: a script dies, and the nodes stop under its model

**Found by** a model that tried other systems' public bug reports on Moorings.

**How it showed.** The command was a shell script. The shell died of the warning at once, and the launcher saved, said so, and stopped the nodes. The model had caught the signal, and its last `publish` raised `Expelled`. With `B:USR1` the model was never told at all.

**Cause.** The launcher knew only its own child.

**Fix.** With `--checkpoint` the launcher is now a subreaper, so the command's orphans become its children. After a warning it saves at once, warns those that have not had the signal, waits up to 300 s for them, and saves what they publish. The page on [the end of a job](../decisions/the-end-of-a-job.md) says who is warned, and why.

**What went wrong on the way.** The orphans of the nodes' processes are adopted too, such as a killed node's janitor. The first version reaped one twice, and the job ended with `No child processes`. Three old tests showed that before it was merged.

**Cost.** A process that is left behind and outlasts the warning keeps a saved job running for 300 s. The first version caused [6272](6272-a-plot-that-outlives-the-model-costs-its-last-checkpoint.md), [6276](6276-an-idle-plot-with-a-handler-holds-a-job.md) and [6279](6279-a-job-with-a-survivor-is-never-salvaged.md), and missed [6277](6277-the-launcher-kills-a-warned-models-tee.md).

**Test.** `tests/launching/test_warnings.py`.
