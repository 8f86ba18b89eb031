# Bug 4161: the handles in a pool's `initargs` slow every `drop`

**Found by.** A model that tested the fixes of the Python client.

**How it shows.** A `Pool` that spawns is given 10,000 handles in `initargs`, and ends. Dropping them then takes 63 s. Before the fix of [bug 4022](4022-dropped-initargs-hang-a-pool.md) it took 0.03 s.

**Promise broken.** None of safety. A plain program seems to hang.

**Cause.** Each `drop` calls `may_have_items`, which builds all of `_initializers.handles()` and asks `_may_start` once for each handle. A pool's notes stay for as long as its object does.

**Fix.** The notes are kept by pool. A `drop` asks each pool once, and looks at no handle.

**Test.** `test_a_drop_is_no_slower_for_the_handles_that_a_pool_was_given` in `tests/pools/test_starts_and_ends.py`.
