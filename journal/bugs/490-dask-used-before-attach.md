# Bug 490: Dask datasets held nothing if one had been published before `attach`

**How it showed.** After any `publish_dataset` before `attach`, the first reader of a later dataset spent its ticket, and the second got a `LostHandle`.

**Found by.** The developer of the fix for bug 420.

**Cause.** A Dask server remembers each handler that it has used, so it never called the plugin's.

**Fix.** The plugin makes it forget each handler that it replaces.

**Cost.** None.

**Test.** `test_a_dataset_is_held_though_another_was_published_before_attach` in `tests/with_dask/test_datasets_and_answers.py`.

**Attacked.** A tester saw its test fail without the fix, and read how handlers are replaced and restored. Nothing else was run.
