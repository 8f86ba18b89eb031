# 3227: a reinstall during a job loses its checkpoint

**Found by** a model that tested the operator's tools.

**How it showed.** The `moorings` command was removed during a job, as in the middle of an upgrade. The job's command exited with 0, and `run --checkpoint` stopped its healthy nodes unsaved.

**Cause.** `run` looks the command up afresh for the last save. Only the scribes are started from the running program.

**Fix.** The launcher and the supervisors open the command as the job starts, and run that descriptor.

**Test.** `test_a_job_is_saved_though_its_command_was_uninstalled` in `tests/saves/test_disks.py`.
