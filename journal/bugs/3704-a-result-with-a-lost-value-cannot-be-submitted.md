# Bug 3704: a result with a lost value cannot be submitted

**Found by.** A model that tested the fixes for handles on their way.

**How it showed.** A result from Dask has one lost value among sound ones. To `submit`, `scatter` or publish it raises `TypeError: Could not serialize`, and an actor's call raises `ValueLost`. It passes if no value is lost.

**Promise.** A handle that Dask could not pass on raises its reason in its own fetch.

**Cause.** `held_on_the_way` makes one open ticket of all the handles, which fails if one is lost. Dask used to give a `LostHandle`, which needed none. So the fix of bug 3546 caused it: cf8c3f30 passes.

**Fix.** Lost values are left out of the ticket that holds handles on their way.

**Test.** `test_a_result_with_a_lost_handle_can_be_submitted_again` in `tests/with_dask/test_failures.py`.
