# Bug 3073: a tensor's subclass reads as uninitialised memory

**Found by.** A model that tried what users have reported of other systems.

**How it showed.** `np.asarray(handle)` of the result of a functional collective gave other numbers.

**Cause.** Such a subclass wraps another tensor. DLPack gives a null pointer for it, and NumPy then allocates memory and leaves it unwritten.

**Fix.** By [one conversion](../decisions/one-conversion.md), a subclass gives its elements through its own `numpy()`, or is refused. For any other class, an array that NumPy allocated in `from_dlpack` is never used.

**Test.** `test_a_tensor_with_no_memory_of_its_own_gives_its_elements_or_is_refused`, in `tests/values/tensors.py`.
