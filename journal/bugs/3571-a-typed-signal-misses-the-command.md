# 3571: a typed signal misses the command

**Found by** a model that tested the operator's tools.

**How it showed.** The command of `moorings run` has a process group of its own, as under `timeout`. Ctrl-C at the terminal does nothing. cf8c3f30 has it too.

**Cause.** `run_command` passes on no typed signal, taking it that the terminal has sent it to the command too. It does not compare their process groups.

**Fix.** A typed signal is passed on if the command has another process group.

**Test.** `test_ctrl_c_reaches_a_command_that_has_its_own_process_group` in `tests/launching/test_run.py`.
