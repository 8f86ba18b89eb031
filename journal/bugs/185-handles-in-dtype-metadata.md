# Bug 185: an array with a handle in its dtype's metadata was saved, but soon could not be fetched

**How it showed.** The array's first fetch worked. Later ones, and even `handle.shape`, raised `HandleExpired`.

**Found by.** A second reader of the fix for bug 44.

**Cause.** The dtype was pickled into the handle's description, with an open ticket that the first reader spent.

**Fix.** Such an array is stored as a pickle, which holds its handles as any container does. The description has the dtype without its metadata.

**Cost.** A dtype with fields or metadata is pickled once more at each put. A part of such an array fetches all of it, `handle.dtype` lacks the metadata, and `create` refuses the dtype.

**Test.** `test_an_array_holds_the_handles_in_its_dtypes_metadata` in `tests/handoffs/test_nests.py`.

**Attacked.** A tester put 28 arrays with a handle in the metadata of a dtype, a field, a subarray or an overlaid field, or in a field's title, plain, masked, strided and in a dictionary. Another worker fetched each twice and read its shape and dtype without an error, and nothing stayed. The test was not run without the fix.
