# Bug 425: Dask's peer-to-peer shuffle left tickets after a cancel or a killed worker

**How it showed.** A rechunk of an array of handles with `method="p2p"` was cancelled, or lost a worker. The values in its unread shards stayed until `moorings cancel`.

**Found by.** A tester of the clients.

**Cause.** The shuffle calls `pickle.dumps` itself, so each handle on the wire or on disk had an open ticket. An abandoned shuffle's shards are deleted unread.

**Tried, and undone.** The shards' pickles held nothing, like Dask's others. The sender held a shard's handles until the receiver had answered, and the receiver until the shuffle ended. That left no tickets, but it caused bug 562, which lost data. A shard on disk was held only through its worker's node, and Dask does not start a shuffle again when only a node restarts. So a rechunk ended well with 6 of its 16 handles void. A leak is the lesser harm, so the tickets are back.

**Fix.** Each batch of shards is held by an open ticket, which no node's death ends. The scheduler makes it, before the batch is pickled, so a worker that is killed leaves none that the scheduler doesn't know of. The worker cancels it when it closes that run ([855](855-a-shard-is-read-twice.md)). The scheduler cancels them all once Dask has forgotten that shuffle's barrier task, on which all its outputs depend.

If the scheduler's node can't make the ticket, the worker does, and then tells the scheduler. Only a kill at that moment, on top of the first fault, leaves a ticket for `moorings cancel`. No fault can bring a cancellation forward.

**Cost.** Each batch of shards with handles in it waits for the scheduler, which loads them on a thread, both when it is sent and when it is written. If the scheduler's node is paused, that takes 5 s or more each time. What a killed worker had moved stays until the shuffle is forgotten.

**Test.** `test_an_abandoned_shuffle_leaves_nothing`, `test_a_worker_that_is_killed_as_it_pickles_a_shard_leaves_nothing` and `test_a_shuffle_goes_on_without_the_schedulers_node` in `tests/with_dask/test_shuffles.py`. `test_a_nodes_restart_in_a_shuffle_loses_nothing` failed with the first fix, and passes with this one.

**Attacked.** A tester reran the case, and saw its test leave values without the fix, after a cancel and after a kill. A worker that was killed in the middle of a rechunk cost nothing, with or without its node. But a restart of the node alone lost 6 of 16 values, which had all survived before the fix: bug 562.

**Attacked again.** A tester of the second fix reran the scripts of bugs 425 and 562, which pass, and saw its test fail without it. With small and large shards, a cancel, a killed worker and a restart of Dask lost no value, and 270 rechunks that were submitted again just after a cancel were all right; a dataframe of handles fails in Dask's own shuffle, and leaves nothing. But a few values stayed after each such series, and all of them when Dask keeps its shards in memory, because the workers keep the closed run (bug 854). And an output that Dask computes twice from the same shards raises `HandleExpired`, as it did before (bug 855).
