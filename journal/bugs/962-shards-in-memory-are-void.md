# Bug 962: with Dask's shards in memory, a node's restart voids a rechunk's handles

**How it showed.** With `distributed.p2p.storage.disk: False`, which is not the default, a receiver's node restarted after shards had come and before its outputs were made. The rechunk ended well, but 8 of its 16 handles raised `Expelled`, and their values were then freed. With the shards on disk, none did.

**Found by.** A tester of the Dask support. It is a relative of [bug 425](425-dask-shuffle-leaves-tickets.md), and fe3c4e0 does the same.

**Cause.** `MemoryShardsBuffer` kept live handles, and `python/moorings/dask/_shuffles.py` replaced only `DiskShardsBuffer._process`. The senders' tickets still held the values, but nothing loaded them again.

**Fix.** A shard with handles is pickled in memory as it would be on disk, under the run's ticket, and loaded as its output is made. So no shard that waits depends on a node. A load that fails leaves the shards as they were.

**Cost.** Each batch in memory is searched for handles. One that has any waits for the scheduler's ticket, as on disk.

**Test.** `test_a_nodes_restart_in_a_shuffle_in_memory_loses_nothing` in `tests/with_dask/test_shuffles.py`.

**Attacked.** A tester ran the test, which passed and has lost only its mark as expected to fail; it was not run on the old code. A rechunk in memory of a script's objects with handles was right with threads and left nothing. With processes Dask can't pickle such objects, before the fix or after.
