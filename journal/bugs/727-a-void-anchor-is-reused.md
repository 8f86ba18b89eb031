# Bug 727: data that came to a Dask worker after its expulsion was freed at its spill

**How it showed.** A Dask worker was paused until it was expelled, while it had a result with a handle. The same value was then scattered to it anew. Once that was spilled, tasks got `HandleExpired`.

**Found by.** A tester of the clients.

**Cause.** Results with the same value share one anchor, the handle by which the plugin holds it. The old result's had ended with its worker, and was used for the new data all the same.

**Fix.** An anchor whose worker has ended loads its ticket again before it is used, so the pickles that name it stay good. If that copy is gone, a new anchor takes its place. The scheduler is told only of anchors that hold.

**Cost.** One load for each such anchor.

**Test.** `test_data_that_is_scattered_to_a_worker_that_was_expelled_is_held` in `tests/with_dask/test_outages.py`.

**Attacked.** A tester reran the script that first showed it, which passes, and saw the new test fail on the code before the fix. Six restarts of a Dask worker's node, with spills before and after each, gave 60 right reads and left nothing, though each round had new values. The branch in which the old copy is gone was only read.
