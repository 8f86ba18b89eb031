# Bug 4162: a plain pool keeps a value that everyone has dropped

**Found by.** A model that tested the fixes of the Python client.

**How it shows.** The initializer of a `Pool` that spawns reads a value and drops its handle. There is no `maxtasksperchild`. The parent drops its handle too, but the value stays until the pool ends.
A put that fitted before the fix of [bug 4022](4022-dropped-initargs-hang-a-pool.md) raises `StoreFull`, which says to drop handles.

**Promise broken.** A value is freed once its last handle is dropped.

**Cause.** `_may_start` in `_initializers.py` is true of every running `Pool`, since it would replace a child that died. So the handle's spare lasts as long as the pool, or the dropped handle's object.

**Fix.** A `Pool` holds its `initargs` only if it has `maxtasksperchild`. An executor still holds them until it has all its children, since any `submit` may start one.

**Cost.** The successor of a child that died gets a stand-in, which is [bug 4123](4123-a-dead-childs-successor-gets-no-initargs.md).

**Test.** `test_a_value_that_a_pools_lasting_children_have_dropped_can_be_freed` in `tests/pools/test_starts_and_ends.py`.
