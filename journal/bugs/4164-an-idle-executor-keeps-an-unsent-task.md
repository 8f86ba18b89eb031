# Bug 4164: an idle executor keeps the values of a task that it could not send

**Found by.** A model that tested the fixes of the Python client. It is the rest of [bug 4023](4023-a-lost-argument-leaks-the-others.md).

**How it shows.** An executor's last task fails for a dropped handle. The program dropped the task's other handle while it waited. That value stays until the executor's next task or its end.

**Promise broken.** A task that can't be sent for one handle frees its others.

**Cause.** After an error, `Queue._feed` still has the item in its variable `obj`, which `_waiting_items` counts as waiting. So the handle's spare stays.

**Fix.** That variable does not count while the thread waits for its next item.

**Test.** `test_an_idle_executor_keeps_nothing_of_it` in `tests/pools/test_failed_tasks.py`.
