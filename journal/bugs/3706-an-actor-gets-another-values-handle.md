# Bug 3706: an actor gets another value's handle

**Found by.** A model that tested the fixes for handles on their way.

**How it showed.** With no fault, the argument of a Dask actor's call makes handles in its `__getstate__`, by `put` or `lookup`. The actor gets them mixed up, and reads the wrong arrays with no error. It passes if the argument keeps its handles.

**Promise.** You never get another value's bytes.

**Cause.** `_calls.attribute` notes its anchors by the `id` of each handle, and does not keep the handles. Those of the later pickle get the same `id`s, and so the wrong anchors. The fix of bug 3108 caused it: cf8c3f30 is right with `lookup`, and raises `HandleExpired` with `put`.

**Fix.** Each anchor keeps its handle, so no other can get that `id`.

**Test.** `test_an_actor_gets_the_handles_that_its_argument_makes` in `tests/with_dask/test_side_paths.py`.
