---
topic: The replicated log
summary: "Why no program chooses between a doubtful state and the last save; verdicts on the launcher's changed tests."
---

# A job that can only be salvaged

This page is from a model that did not write [the launcher's recovery](launchers-replace-their-arbiter.md), and tried to break it.

**Problem.** With the arbiter dead and a host silent, the last save failed until the nodes were stopped ([5231](../bugs/5231-a-job-with-no-leader-is-not-saved.md)).
With a host dead instead, it accepted the doubt and made an ordinary save ([5232](../bugs/5232-a-doubtful-save-passes-for-a-good-one.md)). In both, what the other hosts have is an earlier part of the log, and nothing says how much earlier.

**Rule.** Such a state is written, and no program chooses between it and the previous save. It goes to `salvaged-<cluster>` beside the saves, and the directory does not load while that is there. That is the rule of [saves in doubt](saves-in-doubt.md) once more.

| option | why not |
| --- | --- |
| An ordinary save, and exit code 125 | The next job of a chain sees no exit code. |
| `aside-N` | The next job would go on from the previous save with one line of warning, and repeat the work that was there to be had. |
| A salvage to another directory | The launcher has none, and the next job would not know of it. |
| Force the recovery | The silent host may be alive. |
| Accept the doubt, and let all hosts write | It is faster for a large state, but is a second path for a double fault. One host salvages about 500 MB a second. |
| Salvage only when the patience has run out | The batch system's SIGKILL usually comes first. So it comes before the tries, which go on, and a save that succeeds removes it. |

The launcher no longer runs `recover --accept`. It waits 6 s for a recovery, which takes 4 s if nothing holds it up, so an arbiter that dies alone still gives an ordinary save.

**Cost.** A chain of jobs stops until somebody renames or removes a folder. A command that crashes is not salvaged, as it is not saved: that would stop a chain which today goes on from its last save.

## What else was tried

- **The one job of 24 that was not saved.** Arbiters were killed 3.2 s apart under `ring_of_days.py`, so that each died just before it had recovered. With two kills the job ended right. With three a `lookup` ran out of its 10 s, the program exited with 1, and a crash is not saved.
  So the last save was never at fault. Of each 3.5 s, 3 s is the survey that `recover` waits out even when all have answered. That was left, and the limits say so.
- **Signals.** See [5233](../bugs/5233-a-stray-signal-ends-or-saves-a-job.md).
- **The home directory.** Jobs and pytest left nothing. The audit, run by itself, left 62 files: [5234](../bugs/5234-the-audit-leaves-notes-in-the-home.md).
- **Stopped workers.** An old reading of the processor time can't move a heartbeat back, nor forward past the time of that reading.
  A worker that was stopped for 2 s, ran for 2 s and was stopped for 5 s was expelled under `expel_after=4`. A deadlocked one is not, as before.

## The changed tests

| test | verdict |
| --- | --- |
| `test_a_command_that_a_signal_ends_is_saved` | As strict. The answer changed by design, and that a crash saves nothing is still tested. |
| `test_the_nodes_stay_up_after_every_try_has_failed` | As strict. A typed Ctrl-C stands for the signal. |
| Five tests that got `restart_arbiter=False` | As strict. They play the same scenes by hand. |
| `test_the_cluster_ends_when_its_arbiter_does_and_the_command_runs_on` | Rightly deleted, as it asserted the bug. Its successors ask for more. |
| `test_up_ends_when_its_arbiter_and_every_host_have` | As strict about what is left behind. |
| Those of 3863 and 3864 | Stricter. The old scenes must pass, and only a wiped disk is excused. |
| `membership/test_founding.py` | As strict. Without the wipe the new notes would have hidden what it tests. |
| `test_a_job_that_loses_a_host_with_its_arbiter_is_saved_and_says_that_it_is_in_doubt` | It asserted 5232. Its successor in `saves/test_salvage.py` has the same fault, exit code and data, and also the refusal. |
