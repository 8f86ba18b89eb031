# 6102: one signal reaches the model twice

**Found by** a model that tried other systems' public bug reports on Moorings.

**How it showed.** One SIGTERM went to the job's process group, or to each of its processes. The model got it from the sender and again from the launcher, and the second cut off the publish in its `except`. That was 20 tries of 20, and 4 of 5 with a real `scancel`.

**Cause.** The launcher passed on every signal but a terminal's. A signal does not say who else was sent it.

**Fix.** Two idle children block all signals, one in the launcher's process group and one outside it. The launcher passes a signal on unless it is pending for the one that stands where the command does. It reads that from `/proc`, so the answer does not wait for the child to be scheduled.

**Why two.** The suggested rule had one child, in the command's own group. But a command such as `timeout` or `setsid` moves to a new group after it starts, and a child can't follow it into another session.

**Cost.** A signal to the launcher alone is passed on a quarter of a second later, since a batch system that signals each process in turn may not have come to the others yet. One that takes longer than that still causes a second signal, and so does a sender that picks processes by name. A job has two more processes, which are `cat`.

**Test.** `test_a_signal_reaches_the_command_once` in `tests/launching/test_warnings.py`.
