# Bug 3091: `fetch_parts` gives arrays that are not NumPy's

**Found by.** A model that tested the Python client.

**How it showed.** Parts of tensors and JAX arrays came as those, and the latter can't be written to. The reference promises NumPy's.

**Cause.** It shared the last step of `handle[index]`.

**Fix.** It gives NumPy's, for pickled tensors too. A test had pinned the wrong types, and now asserts the right ones.

**Test.** `test_tensors_are_read_in_parts_and_as_tiles` and `test_the_parts_of_a_pickled_tensor_are_numpys_too`, in `tests/values/tensors.py`.
