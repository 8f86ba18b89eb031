# Bug 84: `moorings run` hung if its starter ignored `SIGCHLD`

**How it showed.** The command ended, and the launcher and its nodes stayed for ever.

**Found by.** One of the reviews of f7ed91f.

**Cause.** An ignored `SIGCHLD` is inherited. The kernel then reaps each child, and sends no signal.

**Fix.** The launcher restores the default first.

**Cost.** None.

**Test.** `test_a_job_ends_though_its_starter_ignores_the_ends_of_children` in `tests/launching/test_run.py`.

**Attacked.** A second reader read it, and ran its test on overloaded cores. Nothing was found.
