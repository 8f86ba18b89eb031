# Bug 1030: a Dask result from before `attach` was freed at its spill

**How it showed.** Tasks returned handles, the client called `attach`, and Dask then spilled those results. Later tasks raised `HandleExpired`.

**Found by.** A tester of the clients.

**Cause.** From `attach` on, a spill writes cancelled tickets. The plugin holds only the results that come after it.

**Fix.** That of [bug 1022](1022-a-result-beside-an-open-file.md): a spilled file keeps whatever holds the values of its tickets.

**Cost.** None beyond that bug's.

**Test.** `test_a_spill_holds_a_result_from_before_attach` in `tests/with_dask/test_results.py`.

**Attacked.** A tester reran the find's script, which passed, and saw both cases of the test fail on the old code and pass on the new. The change was read, and no relative was tried.
