# Bug 233: a Dask `scatter` that failed left a ticket for good

**How it showed.** No worker came up in time, or the one named was unknown. The values outlasted Dask.

**Found by.** A tester of the clients.

**Cause.** The scheduler passes scattered data on unread, and discarded it on an error. Nobody spent its open ticket.

**Fix.** The scheduler's plugin spends the tickets of a scatter that fails. A direct scatter does not pass the scheduler, and serializes nothing until it has a connection. If that worker then dies before it reads, the ticket stays, as any unread pickle's does. [The guide](../docs/dask.md#limits) says so.

**Cost.** None.

**Test.** `test_a_scatter_that_fails_leaves_nothing` in `tests/test_dask.py`.
