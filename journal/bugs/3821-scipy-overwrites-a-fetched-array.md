# Bug 3821: SciPy crashes on a fetched array that it is allowed to overwrite

**Found by.** A model that tested the clients and connectors.

**How it showed.** `solve_banded(..., overwrite_b=True)` of a fetched array ends the process with a segmentation fault. So do `solve` and `lu_factor` with `overwrite_a=True`, for a matrix in Fortran's order, and `set_smoothing_factor` of a fetched `UnivariateSpline`, which has no such option. The first passes with a read-only copy in NumPy's own memory.

**Promise.** A fetch gives a read-only array. The guide names only `np.add.at` as crashing Python on one.

**Cause.** That of bugs 3082 and 3723. SciPy's wrappers take no notice of the read-only flag, so they share the blame, and a fetched array's pages can't be written. Any array of floats may meet this, so the copy that `copied_if_pivots` makes can't be stretched to cover it.

**Given up.** Nothing was built. The fetch can't tell these arrays from any other, so only a private mapping for every fetch would end the crash. SciPy does not undo these writes, as it does those to pivots. So a read-only array would then differ from its value in silence. That trades a crash for a wrong answer. Fetch with `writable=True`.

**Test.** `test_scipy_solves_with_a_fetched_array_that_it_may_overwrite` in `tests/fetches/test_fetches.py`.

**Looked at again.** [Nine bugs that seemed beyond a fix](../runs/what-stays-unfixed.md) has one more attempt, and why it stands.
