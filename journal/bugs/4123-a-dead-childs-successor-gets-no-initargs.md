# Bug 4123: the successor of a child that died gets no value from dropped `initargs`

**Found by.** The model that fixed [bug 4162](4162-a-plain-pool-keeps-dropped-initargs.md). It is the rest of [bug 4022](4022-dropped-initargs-hang-a-pool.md).

**How it shows.** A `Pool` that spawns has a handle in `initargs`, and no `maxtasksperchild`. The program drops the handle, and then a child dies. Its successor gets a stand-in, which raises `HandleDropped` at each use.
If the initializer uses it, the pool starts children for ever, as after any initializer's error. Before the fix of bug 4022, the pool's thread died.

**Cause.** Such a pool does not hold its `initargs`.

**Given up.** Holding them for every running pool was built, and caused bug 4162, which needs no fault. A value can't be both freed at its last `drop` and kept for a child that may never start. Keep the handle while the pool runs.

**Test.** `test_a_pool_holds_it_for_the_successor_of_a_child_that_died` in `tests/pools/test_starts_and_ends.py` is expected to fail.
