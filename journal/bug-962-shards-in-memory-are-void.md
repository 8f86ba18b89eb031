# Bug 962: with Dask's shards in memory, a node's restart voids a rechunk's handles

**How it showed.** With `distributed.p2p.storage.disk: False`, which is not the default, a receiver's node restarted after shards had come and before its outputs were made. The rechunk ended well, but 8 of its 16 handles raised `Expelled`, and their values were then freed. With the shards on disk, none did.

**Found by.** A tester of the Dask support. It is a relative of [bug 425](bug-425-dask-shuffle-leaves-tickets.md), and fe3c4e0 does the same.

**Cause.** `MemoryShardsBuffer` keeps live handles, and `install` in `python/moorings/dask/_shuffles.py` replaces only `DiskShardsBuffer._process`. The senders' tickets still hold the values, but nothing loads them again.

**Still open.** There was no time to try a fix. `MemoryShardsBuffer._process` could pickle the shards that have handles, inside `held(run, shards, load)` and from a module that `reduce` accepts, and `read` could unpickle them.

**Test.** `test_a_nodes_restart_in_a_shuffle_in_memory_loses_nothing` in `tests/test_dask.py` is expected to fail.
