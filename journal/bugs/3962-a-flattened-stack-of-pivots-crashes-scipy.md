# Bug 3962: a flattened stack of pivots crashes SciPy

**Found by.** A model that tested the fixes of values and Dask.

**How it shows.** `lu_solve` is given a slice of a fetched vector of 70,000 pivots. The process ends with a segmentation fault.

**Cause.** It is what is left of [bug 3723](3723-a-batch-of-pivots-crashes-scipy.md). `private_if_pivots` passes over an axis of more than 65,536 elements. Nor does it see pivots that share a row with others, or lie in records or bytes.

**Given up.** Two rules that look at no element were tried on real nodes: a private mapping for every long `int32` vector, and for every `int32` array.
Each ended this crash, and left others of its kind. Each also harmed arrays that have nothing to do with SciPy. [Guessing pivots](../decisions/guessing-pivots.md) has the figures. Fetch with `writable=True`.

**Test.** `test_scipy_solves_with_a_slice_of_a_flattened_stack` in `tests/fetches/test_fetches.py` is expected to fail.

**Looked at again.** [Nine bugs that seemed beyond a fix](../runs/what-stays-unfixed.md) has one more attempt, and why it stands.
