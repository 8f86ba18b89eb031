# Bug 233: a Dask `scatter` that failed left a ticket for good

**How it showed.** No worker came up in time, or the one named was unknown. The values outlasted Dask.

**Found by.** A tester of the clients.

**Cause.** The scheduler passes scattered data on unread, and discarded it on an error. Nobody spent its open ticket.

**Fix.** The scheduler's plugin spends the tickets of a scatter that fails. A direct scatter does not pass the scheduler, so the client does the same for each worker that fails to take its part.

**Cost.** `attach` replaces a function in Dask's client.

**Test.** `test_a_scatter_that_fails_leaves_nothing` in `tests/with_dask/test_datasets_and_answers.py`.

**Attacked.** A tester killed the worker before it read its part. Through the scheduler nothing stayed. A direct scatter left its ticket for good, which the first fix had only described.
That is mended: `test_a_scatter_to_a_worker_that_dies_before_it_reads_leaves_nothing`. [Bug 323](323-dask-worker-dies-in-run.md) is a relative.

A second tester had direct scatters fail in the pickling, in the unpickling, and by the worker's death before and after the handle. Nothing stayed, and nothing was freed early.
But if one of two workers dies, Dask itself leaves the other's part with that worker, unknown to the scheduler, as it would an array. A handle in it is really held, so its value stays until that worker ends.
