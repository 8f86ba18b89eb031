# Bug 960: a handle to an array of no dimensions replaced a Dask task's exception

**How it showed.** A task raised `ValueError(handle)`, and the client got a bare `Exception` if the handle had been dropped, or `Refused` if its element was masked or a record. So `except ValueError` missed it.

**Found by.** A tester of the clients.

**Cause.** Since the fix of [bug 421](421-list-of-scalar-handles.md), `str` of such a handle fetches. Dask measures the text of a task's exception, in `distributed.utils`, where nothing catches an error.

**Fix.** That module gets the handle's `repr`, with no fetch, as it does from the stand-in of [bug 850](850-a-lost-handle-is-true.md). The rest of Dask does not, since `client.run(str, handle)` must give the element.

**Cost.** None.

**Test.** `test_a_handle_whose_element_has_no_text_may_be_in_an_exception` in `tests/with_dask/test_outages.py`.

**Attacked.** A tester ran the test, which passed, and found it stricter than before, as it now also demands an empty store. The fix was not read, nor the test run without it, and no relative was tried.
