# Bug 82: a callback that waits for a future hangs all the worker's futures

**How it showed.** A `watch` callback called `put_async(...).result()`, and no future of that worker completed again.

**Found by.** One of the reviews of f7ed91f.

**Cause.** One thread both waited for answers and ran the callbacks.

**Fix.** One thread waits for answers and hands each to another. If that is still busy with the last after 100 ms, it is left to finish, and a new one takes over.

**Cost.** One more thread for a worker that uses futures, and one for each callback that is stuck. Slow callbacks may now overlap.

**Test.** `test_a_callback_may_wait_for_another_future` in `tests/processes/test_forks_and_exits.py`.

**Attacked.** A second reader read the fix and reran its test, and found nothing.
