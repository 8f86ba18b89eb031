# Bug 425: Dask's peer-to-peer shuffle left tickets after a cancel or a killed worker

**How it showed.** A rechunk of an array of handles with `method="p2p"` was cancelled, or lost a worker. The values in its unread shards stayed until `moorings cancel`.

**Found by.** A tester of the clients.

**Cause.** The shuffle calls `pickle.dumps` itself, so each handle on the wire or on disk had an open ticket. An abandoned shuffle's shards are deleted unread.

**Tried, and undone.** The shards' pickles held nothing, like Dask's others. The sender held a shard's handles until the receiver had answered, and the receiver until the shuffle ended. That left no tickets, but it caused bug 562, which lost data. A shard on disk was held only through its worker's node, and Dask does not start a shuffle again when only a node restarts. So a rechunk ended well with 6 of its 16 handles void. A leak is the lesser harm, so the tickets are back.

**Fix.** The shards keep their open tickets, which no node's death ends. A worker tells the scheduler of each, with its shuffle. The scheduler cancels them all once Dask has forgotten that shuffle's barrier task, on which all its outputs depend. A fault can lose such a report, which leaves a ticket as before, but it can't bring a cancellation forward.

**Cost.** One more request for each batch of shards with handles in it. The scheduler keeps two tickets' bytes for each such handle, and cancels them one by one on a thread, though most are spent. A run that is started again keeps its first try's values until the shuffle is forgotten.

**Still open.** A worker that is killed between pickling a shard and its report still leaves those tickets, as a client does that is killed just after it submits. The scheduler would have to know of a ticket before it is made. That has not been tried.

**Test.** `test_an_abandoned_shuffle_leaves_nothing` in `tests/test_dask.py`. `test_a_nodes_restart_in_a_shuffle_loses_nothing` failed with the first fix, and passes with this one. `test_a_worker_that_is_killed_as_it_pickles_a_shard_leaves_nothing` is expected to fail.

**Attacked.** A tester reran the case, and saw its test leave values without the fix, after a cancel and after a kill. A worker that was killed in the middle of a rechunk cost nothing, with or without its node. But a restart of the node alone lost 6 of 16 values, which had all survived before the fix: bug 562.
