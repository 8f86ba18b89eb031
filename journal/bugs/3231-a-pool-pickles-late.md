# Bug 3231: a handle that is dropped after `Pool.apply_async` frees its value

**Found by.** The model that fixed bug 3102, looking for the same mistake elsewhere.

**How it shows.** `pool.apply_async(f, (handle,))` returns, the handle is dropped, and the task's result raises `HandleDropped`.

**Cause.** The pool pickles on a thread of its own.

**Fix.** [The rule for queues](../decisions/holding-what-waits-in-a-queue.md) now covers a pool's jobs. A job is a generator over the caller's whole iterable, so the search follows only what the pool has yet to send of it.
Following all of it would keep every handle that a loop over `imap` drops, until the map ends. The caller's own generator is not followed: what it has yet to yield is still the caller's.

**Test.** `test_an_argument_may_be_dropped_once_a_pool_has_it` and the two after it, in `tests/pools/test_queues.py`.
