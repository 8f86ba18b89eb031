# Bug 3079: a global array is called unequal to its own elements

**Found by.** A model that tested the Python client.

**How it showed.** `g == "sea"` was False, an array of one False was true, and `np.array_equal` said False of an array that it could not read.

**Cause.** `GlobalArray` had a guard of its own, against numbers only.

**Fix.** It describes itself as a handle would, and calls the handle's guards.

**Test.** `test_a_global_array_never_passes_for_its_elements` and `test_a_global_array_that_cannot_be_read_is_not_called_unequal`, in `tests/arrays/test_global_arrays.py`.
