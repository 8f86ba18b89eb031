# 3744: Ctrl-C misses a command's children

**Found by** a model that tested the fixes of waits and of the launcher.

**How it showed.** The command of `moorings run` has a process group of its own, and waits for a child, as in `os.system` or a shell script. Ctrl-C does nothing.

**Cause.** `run_command` passes a typed signal to the command alone, where a terminal sends it to the whole group. The release has it too, and the fix of bug 3571 missed it.

**Fix.** A typed signal goes to the whole group that the command leads.

**Test.** `test_ctrl_c_reaches_all_of_a_commands_own_group`, in `tests/launching/test_run.py`.
