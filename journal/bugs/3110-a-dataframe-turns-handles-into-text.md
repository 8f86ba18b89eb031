# Bug 3110: a Dask dataframe turns handles into text

**Found by.** A model that tested the connectors.

**How it shows.** With Dask's default settings, `from_pandas(table).compute()` gives strings such as `<Handle to ...>`, which hold no value.

**Cause.** Dask converts every column of objects with `str`, which a handle allows. `attach` neither turns that off nor refuses.

**Still open.** No fix has been tried. The suggested rule: a handle that a call has accepted is held before that call returns, and until its reader has it or has gone. Where Moorings can't hold it, the call is refused at once. One more patch for each of Dask's paths would not do.

**Test.** `test_a_dataframes_column_of_handles_does_not_turn_into_text`, in `tests/integrations/test_dask_side_paths.py`, is expected to fail.
