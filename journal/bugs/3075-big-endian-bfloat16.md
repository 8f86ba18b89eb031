# Bug 3075: big-endian `bfloat16` is fetched as other numbers

**Found by.** A model that tested the Python client.

**How it showed.** After one such fetch, even arrays that were never put read as other numbers.

**Cause.** NumPy unpickles another package's dtype by changing the process's one instance of it in place. A plain pickle does the same.

**Fix.** Such a dtype is pickled as its type, byte order and metadata, and a new instance is made. The first try took every dtype numbered from 256 for another package's. That caught NumPy's own `StringDType`, and the test with NumPy 1 failed. An array that was saved before the fix still has the old pickle.

**Test.** `test_bfloat16_in_the_other_byte_order_keeps_its_numbers_and_spoils_no_others`, in `tests/values/tensors.py`.
