# Bug 1027: `np.vectorize` called its function on a handle, and not on the elements

**How it showed.** `np.vectorize(albedo)(handle)` gave one number in place of an array, with no error.

**Found by.** A tester of the clients.

**Cause.** `vectorize` converts its arguments with `dtype=object`, for which a handle gives itself.

**Fix.** When `vectorize` converts its arguments, a handle to an array gives its data. Other handles, an array of handles, and a handle that the function returns stay as they are.

**Cost.** It goes by the name of a private method of NumPy's. A list of handles to arrays now stands for their data there, as in NumPy's other functions: to map over the handles, make an array of them.

**Test.** `test_vectorize_maps_over_the_elements` and `test_vectorize_leaves_other_handles_as_they_are` in `tests/values/test_numpy.py`.

**Attacked.** A tester reran the find, which passes, and the test of the elements fails without the fix. Keyword arguments, `excluded`, `cache`, an array of no dimensions and `frompyfunc` gave the right answers. The recorded cost is silent: `np.vectorize(np.mean, [float])` of a list of handles gave a mean for each, and now gives the elements, as it does for a list of arrays. Only NumPy 2.4 was run.
