# Bug 426: a Dask dataset that was replaced on its way to a reader arrived as a `LostHandle`

**How it showed.** A client that read a dataset in a loop was paused while the next edition was published. Three reads in twenty pauses gave a `LostHandle`.

**Found by.** A tester of the clients.

**Cause.** The scheduler's handles went with the replaced dataset, before the reader had loaded its pickle. So did those of a `Variable` or of metadata.

**Fix.** That of [bug 420](420-dask-queue-frees-its-items.md).

**Cost.** A reader that is paused keeps the edition that it asked for.

**Test.** `test_what_the_scheduler_answers_is_held_until_it_has_been_read` in `tests/with_dask/test_datasets_and_answers.py`.

**Attacked.** A tester reran the case, and saw its test fail without the fix. Datasets, variables and metadata, with missing and duplicate names, read rightly in processes and in threads, and left nothing.
