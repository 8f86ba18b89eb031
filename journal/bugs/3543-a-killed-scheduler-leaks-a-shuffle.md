# Bug 3543: a Dask scheduler that dies in a shuffle leaves its values for good

**Found by.** A model that tested the clients and connectors.

**How it showed.** A Dask job gets SIGTERM, or its scheduler is killed, during a peer-to-peer shuffle of handles. Every value that had moved stays, with no holder alive, until `moorings cancel`. It passes if the job closes its client at the same point.

**Promise.** Memory is reclaimed within 15 s of the last holder's end, and crashed workers pin nothing for ever. The manual names only a killed client's one ticket.

**Cause.** The scheduler holds each batch of shards by an open ticket that nobody loads, and which outlives every worker. Only Dask's own processes would cancel it. `--ticket-ttl` is no way out, for bug 3542.

**Given up.** A hold that ends with Dask's processes also ends with their nodes, which was [bug 3109](3109-a-shuffle-and-two-restarts.md), an early free. So would a deadline that they renew. It needs a new kind of ticket, which a node cancels when it sees a process die.

**Test.** `test_a_job_that_is_ended_in_a_shuffle_leaves_no_value` in `tests/with_dask/test_shuffles.py`, which is expected to fail.
