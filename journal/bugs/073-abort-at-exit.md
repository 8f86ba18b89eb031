# Bug 73: a program that ends normally dies of SIGABRT

**How it showed.** A future, a callback or a daemon thread's `fetch` was running Python when the program ended. Its status was 134.

**Found by.** One of the reviews of f7ed91f.

**Cause.** Up to Python 3.13, an interpreter that is ending stops other threads with `pthread_exit`, which can't unwind through the extension's frames.

**Fix.** Each thread that runs Python from the extension has a cleanup handler, which the C library runs before it unwinds anything. If the interpreter is ending, the thread sleeps there until the process has gone, as every thread does from Python 3.14.

**Cost.** It uses `_pthread_cleanup_push`, which glibc exports but does not document.

**Test.** `test_a_program_ends_well_while_a_call_runs_python_on_another_thread` in `tests/processes/test_forks_and_exits.py`.

**Attacked.** A second reader linked a library that calls both functions with the wheel's zig against glibc 2.28, allowing no undefined symbols. They resolve in `libpthread.so.0`, at `GLIBC_2.2.5` on x86-64 and `GLIBC_2.17` on AArch64. The wheel itself was not built for this.
