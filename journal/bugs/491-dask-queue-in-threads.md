# Bug 491: with Dask in threads, a queue had the caller's own handle

**How it showed.** With `processes=False`, a handle was put on a `Queue`, in a `Variable` or in metadata, and then dropped. The reader's raised `HandleDropped`.

**Found by.** The developer of the fix for bug 420.

**Cause.** The fix for [bug 56](056-dask-in-threads.md) gave new handles only to what Dask had marked for pickling. Between processes Dask also pickles whatever else msgpack can't write.

**Fix.** Those objects get handles of their own too.

**Cost.** In threads, more of each message is searched.

**Test.** `test_in_threads_what_the_scheduler_keeps_has_handles_of_its_own` in `tests/with_dask/test_datasets_and_answers.py`.

**Attacked.** A tester saw its test fail without the fix. In threads, queues, variables, metadata, datasets, actors, `run` and a rechunk gave right handles and left nothing, as did objects that can't be pickled.
