# Bug 3623: a scheduler that ends leaves the tickets of plugins and of shuffles on disk

**Found by.** The model that fixed bugs 3105 and 3107, which caused it.

**How it showed.** A scheduler was killed while a plugin had a handle, or its process ended just after a shuffle on disk. Those values stayed for good.

**Cause.** Both had open tickets, which only a thread of the scheduler's would cancel.

**Fix.** The scheduler holds a plugin's handles itself, as it does a dataset's, and cancels the ticket before it answers. To cancel it just afterwards lost a race in one run of the test. As it closes, it waits up to 10 s for its cancels.

**Test.** `test_a_scheduler_that_ends_leaves_no_ticket` in `tests/with_dask/test_side_paths.py`.
