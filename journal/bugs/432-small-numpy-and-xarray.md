# Bug 432: two rare dtypes changed, and one element of a transposed xarray raised

**How it showed.** A number with fields laid over it came back with no fields. A big-endian long double in an object came back native. `store(worker, data).T.chunk(x=2).isel(x=1, y=2).compute()` raised `TypeError`.

**Found by.** A tester of the clients.

**Cause.** A dtype's fields were kept only if its kind was void. NumPy can't lend the bytes of a swapped long double, so its pickle copies and swaps them. xarray can't take apart a key of arrays with no dimensions.

**Fix.** Any dtype with fields is kept whole. Such long doubles are pickled as a view of their bytes. A stored array turns such a key into integers.

**Cost.** None.

**Test.** `test_fields_that_are_laid_over_a_number_are_kept` and the next in `tests/values/test_numpy.py`, and `test_one_element_of_an_array_that_is_transposed_and_chunked` in `tests/values/test_xarray.py`.

**Attacked.** A tester reran the case, and saw its three tests fail without the fix. In 192 trials of rare dtypes in eight forms, a plain array that was put always came back alike. A swapped long double in a message or a ticket still comes back native, with the right numbers. A swapped number with fields laid over it still comes back native and without them, if it is in a subclass or is pickled with gaps, as from NumPy's own pickle.
