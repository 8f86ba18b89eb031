# Bug 1029: a dropped handle in a Dask result hid a live one, which was freed at its spill

**How it showed.** A result had a live handle and then a dropped one to the same value. After a spill, the live one raised `HandleExpired`.

**Found by.** A tester of the clients.

**Cause.** The plugin tries one handle for each value, the last. It could not hold that one, and the spill wrote a cancelled ticket for the other.

**Fix.** That of [bug 1022](1022-a-result-beside-an-open-file.md): a spilled file keeps whatever holds the values of its tickets. An answer with metadata, which chose in the same way, now keeps all its handles.

**Cost.** None beyond that bug's.

**Test.** `test_a_spill_holds_a_handle_that_the_search_of_its_result_missed` in `tests/with_dask/test_results.py`.

**Attacked.** A tester reran the find's script, which passed, and saw the test's case with listed handles fail on the old code and pass on the new. The change was read, and no relative was tried.
