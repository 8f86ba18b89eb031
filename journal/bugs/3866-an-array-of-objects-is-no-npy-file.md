# 3866: a saved array of objects is no `.npy` file

**Found by** a model that fixed saves and the launchers, as the rest of [bug 3044](3044-arrays-that-numpy-cannot-read.md).

**How it showed.** The guide says that each array that was put is a `.npy` file. One of objects, or of a subclass that pickles more than its elements, is a `.bin` file that `np.load` refuses. `load` gives it back whole.

**Cause.** Such an array is stored as any other Python object: a pickle with its buffers and handles out of band.

**Given up,** with no attempt, since nothing is lost. A `.npy` file of objects has one plain pickle, which can't refer to a handle. The scribes have no Python, so `put` itself would have to store that form, and copy each inner array into the pickle. That would change every such fetch, and the format of saves.

**Test.** `test_a_saved_array_of_objects_is_an_npy_file`, in `tests/saves/test_saves.py`, is expected to fail.
