---
topic: Moving and keeping bytes
summary: "A job is saved without waiting for its command or a silent host, and a signal reaches its model once."
---

# The end of a job

Tried with an ocean model under Slurm, a plain `scancel` lost all the work of 3 jobs in 6. The launcher waited for its
command without limit, guessed from exit codes why that had ended, and let its last save wait for a silent host. Seven
bugs came of this: [6125](../bugs/6125-a-cancelled-job-waits-for-its-command.md),
[6121](../bugs/6121-a-cancelled-job-waits-for-its-dead-reader.md),
[6103](../bugs/6103-a-script-dies-and-the-nodes-stop-under-its-model.md),
[6102](../bugs/6102-one-signal-reaches-the-model-twice.md), [6101](../bugs/6101-a-crash-is-saved-for-its-exit-code.md),
[6124](../bugs/6124-a-job-on-two-hosts-is-not-saved-in-time.md) and
[6127](../bugs/6127-a-silent-host-holds-up-the-last-save.md).

Only the chosen options were built. The others were rejected by reasoning, from Slurm's 30 s and LSF's 10 s between
SIGTERM and SIGKILL.

## When to save

| option | chosen | why |
| --- | --- | --- |
| Kill the command some seconds after the SIGTERM. | no | It cuts off a model that needs longer, and the launcher does not know how long the batch system will wait. |
| Save once, at the SIGTERM. | no | Most commands end within a second, and would be saved twice. A model that publishes and then hangs would lose that publish. |
| Save after 2 s, and whenever the names have changed since. | yes | It leaves 8 s under LSF. A look that finds nothing new writes nothing. The pause grows to an eighth of the time so far, in case no SIGKILL comes. |
| Let an early save finish before the last. | no | A save of 20 s and a publish after 5 s would end at 42 s. |
| Always end an early save when the command ends. | no | With a save of 20 s, a command that dies after 15 s would lose everything. |
| End it only if the names have changed. | yes | Those cases end at 25 s and 22 s. |

One case is still lost. If a save takes 20 s, and the command ends with new names after 15 s, the early save is given up
and the last can't finish. Letting the early one finish would keep older work there, and lose the newest in the case
above. The launcher knows neither the time that is left nor how long a save takes.

## Who is warned

The launcher is a subreaper, so what the command leaves behind becomes its children. Finding those by `MOORINGS_NODE` in
their environment was rejected: Slurm's ranks have it too, and `srun` warns them itself. Waiting for the cluster's
workers to leave was rejected because a plot that somebody has left open is one.

| an orphan that | is |
| --- | --- |
| had the signal from its sender | waited for |
| ignores it | neither warned nor waited for |
| has a handler, when a process of the command has died of the signal | warned and waited for, since the dead one passed nothing on |
| has a handler, when the script caught the signal | waited for, since a `trap` usually passes it on, and warned after 10 s unless the script's code is that of an interrupted `wait` |
| has no handler, but has children | warned at once, as it may be a shell around the model |
| has neither | warned last, as it may be the model's `tee` |

## What was run

`tests/launching/test_series_of_jobs.py` ran seeds 1 to 5, with 20 jobs each, under a real Slurm that left 10 s before its
SIGKILL. Each job began at the right step, and each run's output had every step.

| what varied | jobs |
| --- | --- |
| the ending | 23 warnings to the script, 17 to the steps, 12 requeues, 11 `scancel`s, 10 time limits, 27 crashes |
| the command | 42 `srun`, 28 `mpirun`, 30 scripts |
| the handler | 24 none, 22 raised, 29 published, 25 hung |
| a host cut off | 19 before the save, and 12 as soon as a partial save was seen |

24 jobs made an early save after a SIGTERM, and 13 saves read their values by id. The saves were of 1.5 MB, so a cut
"during" one may often have come too late. The model flushes its writer before it publishes. The series was run before
the fixes of bugs 6271 to 6279 and 6302, and found none of those, since it has no plots, pipes or slow disks. Its first
try hung at each crash, because plain `srun` leaves the other ranks running. It now gives `-K`.

From the documents, LSF's `JOB_TERMINATE_INTERVAL` is 10 s by default, and Lustre's `localflock` gives locks that hold on
one client. Neither was to be had, nor was NFS. Slurm's behaviour was seen under 22.05, with `proctrack/linuxproc`.
