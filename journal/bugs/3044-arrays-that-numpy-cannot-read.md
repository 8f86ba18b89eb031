# Bug 3044: NumPy can't read some saved arrays

**Found by.** A model that tested for bugs that are reported of other systems.

**How it shows.** `np.load` raises `ValueError` for the file of a `recarray`, a `matrix` or a `chararray`, and of an array whose fields' names came out of another array.

**Cause.** `python/moorings/_values.py` pickles any subclass, which is then saved as a `.bin`. And it writes the `repr` of a field's name, which NumPy can't parse for a `np.str_`.

**Fix.** An array of a subclass that has no state is laid out as its elements and then a pickle of its class, so a header makes it a `.npy` file. Fields' names are written as plain text. An array of objects, or of a class that pickles more, such as a unit, is still a pickle: its elements alone would not be its value. That is [bug 3866](3866-an-array-of-objects-is-no-npy-file.md).

**Test.** `test_numpy_reads_a_saved_array_of_an_unusual_kind`, in `tests/saves/test_saves.py`.
