# Bug 57: a Dask dataset's second reader got `HandleExpired`

**How it showed.** A handle in `publish_dataset` was freed after its first `get_dataset`.

**Found by.** One of the reviews of f7ed91f.

**Cause.** The scheduler keeps a dataset as a pickle. That had one open ticket, which the first reader spent.

**Fix.** The scheduler loads that ticket, which it finds in the pickle's header, and keeps the handles for as long as the dataset.

**Cost.** None.

**Test.** `test_a_published_dataset_holds_its_handles_for_every_reader` in `tests/with_dask/test_datasets_and_answers.py`.

**Attacked.** A second reader read the fix, and ran its test and the script that first showed it.
