# Bug 6225: after `shutdown(wait=False)`, an executor's later children get a dropped handle

**Found by.** A model that tested the clients and connectors.

**How it shows.** In Python 3.14.8, an executor with `max_tasks_per_child` has a handle in its `initargs`, which the program drops. After `shutdown(wait=False)`, every task but the first raises `HandleDropped`.

**Cause.** The spare lasts while the executor's thread runs. We looked for that thread on the executor, and `shutdown` forgets it there while it goes on starting children.

**Fix.** If the executor names no thread, we look for one that names the executor.

**Test.** `test_it_is_held_after_a_shutdown_that_does_not_wait`, in `tests/pools/test_starts_and_ends.py`.
