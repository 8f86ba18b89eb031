# Bug 85: one failed start of a thread deafened the launcher

**How it showed.** For half a second the launcher could start no thread. No supervisor that called back was ever answered again, so no node had a registry.

**Found by.** One of the reviews of f7ed91f.

**Cause.** The error ended the thread that accepts. In a supervisor, the same error ended the process, and its node.

**Fix.** The launcher hangs up on that caller, which calls again. A supervisor tries again at its next turn.

**Cost.** None.

**Test.** `test_a_launcher_answers_again_after_a_moment_without_threads` in `tests/launching/test_run.py`.

**Attacked.** A second reader read it, and ran its test on overloaded cores. Nothing was found.
