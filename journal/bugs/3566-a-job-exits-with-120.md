# 3566: a job exits with 120

**Found by** a model that tested the operator's tools.

**How it showed.** The standard error of `moorings run` is a full disk, a closed terminal or a broken pipe, and it has a line to say. It exits with 120, and not with the command's code. cf8c3f30 has it too.

**Cause.** `say` ignores the error, but the line stays in the buffer of `sys.stderr`, and Python exits with 120 when its last flush fails. `PYTHONUNBUFFERED` hides it.

**Fix.** `say` writes to the descriptor, with no buffer.

**Test.** `test_the_exit_code_is_the_commands_though_the_log_is_full` in `tests/launching/test_run.py`.
