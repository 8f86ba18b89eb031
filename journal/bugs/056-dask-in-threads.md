# Bug 56: with Dask in threads, dropping your handle dropped Dask's

**How it showed.** With `Client(processes=False)`, `future.result().drop()` made the next task on that future raise `HandleDropped`.

**Found by.** One of the reviews of f7ed91f.

**Cause.** Connections within a process pickle nothing, so both ends had one `Handle` object.

**Fix.** Whatever crosses such a connection and contains a handle is copied, with new handles. Arrays are not copied. Nor is a closure, or an object that can't be pickled, since a copy would
part it from whatever its lock guards. A handle in one of those has two owners, and nothing says which of them calls `drop`. So that does nothing, and the handle lasts until neither refers to it.

**Cost.** In threads, each argument and result is searched for handles. A handle with two owners keeps its value until it is collected.

**Test.** The first three `test_in_threads_…` in `tests/with_dask/test_tasks.py`.

**Given up.** `drop` is promised to make a handle raise `HandleDropped`, and one with two owners goes on fetching, even after Dask has let go of it. The value is right, and is freed late.
That is `test_in_threads_a_handle_that_both_ends_had_is_dropped_like_any_other`, which is expected to fail.

We tried ending the sharing when Dask's worker releases the result. That test then passed, but the bug came back, since Dask is not the only other owner. The task may have kept the object, as a cache
with a lock does, and a second call of `result` gives the same object again. In both cases one owner's `drop` made the other's `fetch` raise. `test_in_threads_a_handle_can_have_two_owners_after_dask_has_let_go` has both, and failed, so the attempt was undone.

No other rule can do better while the object is not copied. After `a = f.result()`, `b = f.result()` and `a.handle.drop()`, `a.handle.fetch()` must raise and `b.handle.fetch()` must not. But `a is b`, so they are one call.

**Attacked.** A second reader returned `(lock, handle)`. The search stopped at the lock, so the handle was shared. It now passes over what can't be pickled.
A tester found what is given up, which came with the fix. Handles that went to Dask as arguments, in a submitted closure or by `scatter` were dropped as usual.
Another read the argument for giving up, and agrees: two owners of one object make the same call. The test of the failed attempt passes.

**Since.** [The Dask adapter's last rules](../decisions/dask-stops-growing.md) says what became of this, and of its tests.

## Listed as open again

A narrower contract did not end this, so it is in the known issues again. Plain Dask also gives every reader the same object. A passing test still records today's behaviour, and must go with a fix.

`test_in_threads_a_handle_that_both_ends_had_is_dropped_like_any_other`, in `tests/with_dask/test_side_paths.py`, is expected to fail.

**Given up.** Two owners have one object, and its `drop` can't tell which is calling. To obey it would free a value under the other. The value goes when neither refers to the handle.
