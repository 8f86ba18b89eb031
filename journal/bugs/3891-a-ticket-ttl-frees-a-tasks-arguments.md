# Bug 3891: `--ticket-ttl` frees a Dask task's arguments

**Found by.** A tester's lead, which the model that fixed handles on their way confirmed.

**How it showed.** The scheduler is busy for longer than the nodes' `--ticket-ttl`. A task that was submitted meanwhile gets `HandleExpired`.

**Cause.** The open ticket that holds a graph's handles on their way had the node's default deadline, as in [bug 3542](3542-a-ticket-ttl-ends-a-shuffles-hold.md). So had those of scattered data and datasets.

**Fix.** None of Dask's tickets has a deadline.

**Cost.** `--ticket-ttl` no longer ends the ticket of a client that dies as it submits, which is [bug 3893](3893-a-client-that-dies-as-it-submits.md).

**Test.** `test_an_argument_may_wait_for_the_scheduler_for_longer_than_the_ticket_ttl` in `tests/with_dask/test_side_paths.py`.
