# Bug 850: a Dask `LostHandle` was true, and had a text, where its handle would give its element

**How it showed.** A task returned a handle to `np.array(False)`, and its node restarted first. `if future.result():` was then true, with no error, and `str` gave `<LostHandle: ...>`.

**Found by.** A tester of the clients.

**Cause.** A handle to an array of no dimensions gives its element to `bool`, `str` and `complex`. Dask's stand-in had Python's defaults.

**Fix.** All three use the handle, or raise the reason that there is none. `bool` and `complex` came with [bug 722](722-a-passing-fault-at-the-reader-lasts.md). Dask itself still gets the `repr`, since it measures the text of a task's exception where nothing would catch an error.

**Cost.** `print(lost)` raises. Use `repr`.

**Test.** `test_a_lost_handle_has_no_truth_or_text_and_may_be_in_an_exception` in `tests/with_dask/test_outages.py`.

**Attacked.** A tester reran the case, and saw its test fail without the fix. Dask's measuring of an exception's text is allowed for only in the stand-in: a real handle to an array of no dimensions can still replace a task's exception (bug 960).
