# Bug 1552: `numpy.array_equal` still says False of some things that it could not read

**How it showed.** A list of handles to NumPy scalars, lists or arrays of no dimensions was unequal to its values. So was a lazy xarray object after its node's restart.

**Found by.** A tester of the fix of [bug 1422](1422-array-equal-hides-an-error.md). It is what is left of that bug.

**Cause.** A handle of unknown shape was given the whole shape of the other operand, even inside a list. In the other two cases the error is raised by NumPy itself ([bug 421](421-list-of-scalar-handles.md)), or passes through xarray's code.

**Fix.** In a list, it is given the shape of the other operand's elements. That mends a list of handles to lists.

**Still open.** It still says False of a list of handles to numbers or to arrays of no dimensions, of a list that mixes handles with values, of two lists of handles to what is no array, and of a lazy xarray object that can't be read. Compare fetched values, or use xarray's `equals`.
NumPy catches every `Exception` there, and its dispatch looks neither into a list nor into a `DataArray`. Under xarray, an array of elements that raise would be cached as the object's data.
We first held that no fix was possible. A tester showed that to be wrong for lists (1612): NumPy can be made to keep the handle as an element, whose `__eq__` could then raise. That is untried.

**Cost.** None.

**Test.** The last case of bug 1422's test. `test_nor_does_it_if_the_error_is_not_raised_by_a_handle` in `tests/values/test_numpy.py` is expected to fail.

**Attacked.** A tester saw the new case fail on the code before, and found more that still says False: a list of handles to NumPy scalars or Python numbers, a list whose first element is no handle, two lists of handles, and a broadcast (bug 1612). The argument does not hold for lists, since NumPy calls the `__array__` of each handle from the comparison, and then the `__eq__` of one that gave an array of objects. The argument about xarray was only read.

**Since.** [Handles and elements](../decisions/handles-and-elements.md) says what became of this, and of its tests.

## Listed as open again

A narrower contract did not end this, so it is in the known issues again. NumPy catches the error of anything that it can't make an array of, and says False.

**Fix.** A lazy variable's own `__array__` now gives that comparison the elements that raise. The fear that xarray would cache them was wrong: it caches only in `load`, which does not come this way.
An array that is decoded, or that Dask computes, was [bug 3724](3724-a-decoded-lazy-variable-is-called-unequal.md).

`test_a_lazy_variable_that_cannot_be_read_is_not_called_unequal`, in `tests/values/test_values.py`, shows it.
