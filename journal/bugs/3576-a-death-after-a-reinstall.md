# 3576: a death after a reinstall

**Found by** a model that tested the operator's tools.

**How it showed.** Another release is installed during a `--checkpoint` job of two hosts, and one node then dies. Nobody is told, so the last save fails, though the other host has every value. It is a gap in the fix of bug 3227.

**Cause.** `announce_death` looks the command up afresh, and does not use `own_release`. The arbiter refuses that one, so lookups wait for the absent keeper.

**Fix.** `moorings run` opens the command as it starts, and tells of deaths with that one.

**Test.** `test_a_job_tells_of_a_death_though_its_command_has_been_replaced` in `tests/launching/test_run.py`.
