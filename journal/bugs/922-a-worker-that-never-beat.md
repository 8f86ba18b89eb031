# Bug 922: a worker that was paused before its first heartbeat was spared by its node's stop

**How it showed.** The test of [bug 800](800-a-nodes-pause-spares-its-worker.md) failed 2 times of 18 on busy cores.

**Found by.** A tester of that fix.

**Cause.** A stop counts against a worker from its last heartbeat, and the first was left to a new thread.

**Fix.** `connect` beats once itself.

**Cost.** None.

**Test.** `test_a_worker_that_is_paused_before_its_heartbeat_thread_has_run_is_expelled` in `tests/membership/test_suspension.py` fails without the fix.
