# Bug 421: NumPy read a list of handles to single elements as the handles themselves

**How it showed.** `np.all([h1, h2])` was true for handles to `np.array(False)`. Texts became `'<Handl'`, and numbers raised `TypeError`.

**Found by.** A tester of the clients.

**Cause.** In a list, NumPy takes only the dtype from an item whose array has no dimensions. For the element it calls `bool`, `str` or `float` on the item.

**Fix.** One rule, whoever asks: a handle to an array of no dimensions gives its element to `bool`, `str` and `complex`, as that array does. An element that the answer can't carry exactly, such as a record or a masked one, raises `Refused`.

At first only an instruction that had asked for the array got the element. But `flags[i] = handle` asks for none, and so stored true. And a call site that had once asked got the element ever after. `flags[i] = handle` and `if handle:` make the same call of the handle, so they can't have different answers. The reference promises the first, and never promised the second.

**Tried, and undone.** It answered `int` and `float` too. That made `PyNumber_Check` true of every handle, so pandas took each for a scalar, and `pd.isna(handle)` was false for an array with NaNs. This was bug 560, a wrong answer in plain use, where the old fault was an error.

**Cost.** For an array of no dimensions, `if handle:` and `print(handle)` fetch, can wait or raise, and tell of the element. Other handles, and `repr`, are as they were.

**Given up.** A list of such handles raises NumPy's `TypeError` or `ValueError` for integers, reals and times, and `Refused` for records and non-ASCII bytes. Give NumPy `handle.fetch()`. Handles to other values can still be misread as one element: see [bug 856](856-a-handle-to-a-numpy-scalar-is-true.md).

- Integers and reals need `__int__` and `__float__`. On every handle those caused bug 560. A class that has them only for a single element was tried too, as a model: `pd.isna` of its NaN is false, and true without them. So an error would again become a wrong answer. A model that is also a sequence satisfies pandas, but NumPy then refuses to set a text element from it, which works now.
- For the rest no fix is possible. NumPy takes such an element exactly only from its own arrays and scalars, or from `bytes`, a tuple or a date, and asks no other object for one.

**Test.** In `tests/values/test_numpy.py`, from `test_a_list_of_handles_to_single_elements_is_their_data` to `test_pandas_takes_a_handle_for_its_array`. Those that are marked `not_taken` are expected to fail.

**Attacked.** A tester reran the case, and saw its tests fail without the fix. Of 2,601 lists of two such handles, with nine dtypes, those of one kind or with no dtype given were compared with the arrays' own, and no result differed, though some raise. But the fix made pandas take every handle for a scalar, so `pd.isna(handle)` was false for an array with NaNs: bug 560.

**Attacked again.** A tester reran the script of bug 560, which passes, and the tests of single elements: 9 pass, and 10 fail as expected. The mend only takes two methods away, and was otherwise only read.

**Attacked again.** A tester of the one rule saw its tests fail without it, and found no wrong element for arrays of no dimensions, masked, swapped and object ones among them; the first script now fails only on its sum of reals, which was given up for a sound reason. The replaced test demanded a truth that no document promised, and the new ones are as strict, though `if handle:` and `print(handle)` now raise for a dropped handle or a record. But `flags[i] = handle` still stores true for a false NumPy scalar, such as `mask.any()` gives, or an array of shape `(1,)` (bug 856). And Dask's `LostHandle` is true where its handle would be false (bug 850).

**Since.** [Handles and elements](../decisions/handles-and-elements.md) says what became of this, and of its tests.

## Listed as open again

One case is left in which a handle passes in silence for its element. Handles are compared by identity, so `handle != handle` is False for a NaN.

`test_a_handle_to_nan_does_not_pass_for_a_number`, in `tests/values/test_values.py`, is expected to fail.

**Given up.** No fix is possible. `x != x` makes the same call, with the same operands, as `if newest != last:` does when nothing has changed. The reference promises that handles to one value are equal, so that must be False, and must not raise.

## Fixed

The two callers make the same call, but they need different answers only if the element is NaN. So a handle that is compared with the very same object fetches a single element that could be one, and raises if it is. Two handles to
one value, and lookups in lists and dicts, fetch nothing.

For a larger array `handle != handle` was a plain False, which `np.where` spread over every element. Its answer now has the same truth, and raises where NumPy would take it for a mask. It also equals its `bool`, and can be counted by `sum`,
since `sum(each == handle for each in handles)` meets it by chance. Global arrays, and the stand-ins of pools and Dask, follow the same rule.

The cost is that `(handle == handle) is True` no longer holds for an array. The tests are beside `test_a_handle_to_one_nan_is_not_compared_with_itself`, in `tests/values/test_numpy.py`.
