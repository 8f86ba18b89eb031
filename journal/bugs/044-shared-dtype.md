# Bug 44: renaming the fields of a private copy renamed other values' fields

**How it showed.** After `copy.dtype.names = ("v", "u")`, every fetch of that shape and dtype had the new
names.

**Found by.** One of the reviews of f7ed91f.

**Cause.** Layouts were cached, so all those arrays shared one dtype, and NumPy renames fields in place.

**Fix.** Only layouts that have no pickled part are cached. Nothing in those can be changed.

**Cost.** Each fetch of a structured or masked array unpickles its layout.

**Test.** `test_renaming_the_fields_of_one_array_renames_no_others` in `tests/values/test_random_arrays.py`.

**Attacked.** A second reader renamed the fields of `handle.dtype` and of a part, and no other changed. A handle in a dtype's metadata failed at the second fetch: see bug 185.
