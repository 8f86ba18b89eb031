# Bug 854: a cancelled peer-to-peer rechunk kept its values in the Dask workers

**How it showed.** After 150 cancelled rechunks, 10 values stayed. With Dask's shards in memory, one cancel kept them all. They were live handles, so `moorings cancel` could not free them.

**Found by.** A tester of the clients.

**Cause.** Dask puts a callback for metrics in a context, whose copies outlast the shuffle's run. The callback referred to the run, and that to its shards in memory, and to tracebacks with shards in their frames.

**Fix.** The callback no longer refers to the run. A run that closes also lets go of its shards and tracebacks at once.

**Cost.** The error that a closed run keeps has no traceback until it is raised again.

**Test.** `test_a_cancelled_shuffle_in_memory_leaves_nothing` in `tests/with_dask/test_shuffles.py`. The case on disk depends on the moment of the cancel. The tester's 150 cancels now left nothing, in one run.

**Attacked.** A tester reran the case, which left nothing, and saw the test fail without the fix. Four runs with 124 cancels among kills and restarts left nothing either. A shuffle that has failed keeps its values for as long as the program keeps its future.
