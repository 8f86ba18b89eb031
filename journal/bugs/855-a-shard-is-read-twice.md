# Bug 855: an output of a peer-to-peer rechunk could not be computed twice

**How it showed.** One output was made, released and asked for again while the shuffle's barrier was still in memory. The task failed from `HandleExpired`.

**Found by.** A tester of the clients.

**Cause.** Dask read the same file of shards again. Each handle in it had an open ticket, which the first read had spent.

**Fix.** A shard's pickle holds nothing, and loads any number of times. Each batch of shards has one open ticket that nobody loads. A worker cancels its tickets once it has closed that run of the shuffle, after which Dask reads none of its shards. The scheduler cancels any that are left when it forgets the shuffle ([425](425-dask-shuffle-leaves-tickets.md)). A reusable ticket would not do, since it ends with its maker's node.

A receiver writes a handle by the ticket that it came by. So a restart of its node between receiving and writing no longer fails the shuffle either.

**Cost.** A shuffle's values stay until its last output is made, and not only until their own is. Each handle that is sent takes four more calls or so. Every batch of shards is searched for handles, and one that has any is sent as a single plain pickle, however large.

**Test.** `test_an_output_of_a_shuffle_can_be_computed_twice`, `test_a_nodes_restart_before_a_shard_is_written_loses_nothing` and `test_a_finished_shuffle_holds_nothing_though_dask_remembers_it` in `tests/with_dask/test_shuffles.py`.

**Attacked.** A tester reran the case, and saw the tests of an output that is computed twice and of a restart before the write fail without the fix. No early free was found in about 1,200 rechunks beside kills, restarts and cancels. Where a receiver met an expired ticket in the runs without cancels, the times showed that a restart had already failed that shuffle. By reading, large shards with handles and a lambda in them can no longer be sent, which worked only with Dask's shards in memory.
