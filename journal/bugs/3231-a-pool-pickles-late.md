# Bug 3231: a handle that is dropped after `Pool.apply_async` frees its value

**Found by.** The model that fixed bug 3102, looking for the same mistake elsewhere.

**How it shows.** `pool.apply_async(f, (handle,))` returns, the handle is dropped, and the task's result raises `HandleDropped`.

**Cause.** The pool pickles on a thread of its own.

**Still open.** [The rule for queues](../holding-what-waits-in-a-queue.md) was not extended to it. A pool's waiting items are generators over the caller's whole iterable. Following those would keep every handle that a loop over `imap` drops, until the map ends.
Untried: give up a spare once the pool's thread has pickled its handle.

**Test.** `test_an_argument_may_be_dropped_once_a_pool_has_it`, in `tests/integrations/test_queued_handles.py`, is expected to fail.
