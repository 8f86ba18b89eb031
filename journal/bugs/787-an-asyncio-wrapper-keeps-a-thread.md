# Bug 787: each `aio.Worker(worker)` kept a thread and two descriptors

**How it showed.** A program that wrapped its worker for each request gained a thread and two descriptors each time, until its event loop was closed.

**Found by.** A tester of the clients.

**Cause.** The loop was still listening for that wrapper's wake-ups, and so kept what delivers them.

**Fix.** A wrapper that is collected has the loop stop listening.

**Cost.** At first it swallowed signals, which was [bug 851](851-a-wrappers-end-swallows-a-signal.md).

**Test.** `test_a_wrapper_that_is_let_go_of_keeps_no_thread_or_descriptor` in `tests/processes/test_aio.py`.

**Attacked.** A tester saw the test fail without the fix. But the fix runs Python in a finalizer, which ignores what a signal's handler raises: 143 of 300 alarms at a wrapper's end were lost, and none before the fix (bug 851).
