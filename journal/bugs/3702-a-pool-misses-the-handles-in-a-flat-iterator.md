# Bug 3702: a pool misses the handles in a flat iterator

**Found by.** A model that tested the fixes for handles on their way.

**How it showed.** With no fault, handles in an array are dropped after `pool.map_async(f, array.flat)` or `imap` has taken them. Their values are freed, and the result raises `HandleDropped`. Give it `array.ravel()`. It passes if the pool is given `array.ravel()`.

**Promise.** A handle keeps its value from the moment that a pool has taken it.

**Cause.** `_waiting._handles_in` follows references as the garbage collector does, and NumPy's `flatiter` shows it none. The fix of bug 3231 misses this, and did not cause it.

**Fix.** The search follows NumPy's iterators to their arrays, all of which stay held until the pool has sent the last task.

**Test.** `test_handles_may_be_dropped_once_a_pool_has_their_flat_iterator` in `tests/pools/test_pools.py`.
