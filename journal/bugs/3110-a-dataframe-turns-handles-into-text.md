# Bug 3110: a Dask dataframe turns handles into text

**Found by.** A model that tested the connectors.

**How it shows.** With Dask's default settings, `from_pandas(table).compute()` gives strings such as `<Handle to ...>`, which hold no value.

**Cause.** Dask converts every column of objects with `str`, which a handle allows. `attach` neither turns that off nor refuses.

**Fix.** After `attach`, Dask's conversion passes over a column or an index that has a handle anywhere in it. To turn `dataframe.convert-string` off would have changed the dtypes of tables with no handle, so that was not built.
Dask guesses a table's dtypes from its first row, or from `meta`. So it may still list such a column as text, though its elements are handles.

**Test.** `test_a_dataframes_column_of_handles_does_not_turn_into_text` and the one after it, in `tests/with_dask/test_side_paths.py`.
