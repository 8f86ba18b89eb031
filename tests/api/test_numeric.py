"""The extension's shortcut for arrays of plain numbers gives just what Python's own way does."""

import numpy as np
import pytest

from moorings import _native

DTYPES = [*"?bBhHiIlLqQefdgFD", ">f8", "M8[s]", np.dtype("f8", metadata={"unit": "K"})]
SHAPES = [(), (0,), (1,), (5,), (1, 5), (5, 1), (0, 3), (3, 4), (2, 1, 3), (2, 3, 4)]


@pytest.mark.parametrize("order", "CF")
def test_an_array_comes_back_as_one_does_that_takes_no_shortcut(a, order):
    assert _native.pack_numeric(np.ones((3, 4), order=order))
    for dtype in DTYPES:
        for shape in SHAPES:
            array = np.arange(np.prod(shape, dtype=int)).reshape(shape).astype(dtype, order=order)
            for given in array, array.T, array[..., None][::-1]:
                assert _native.pack_numeric(given.view(np.memmap)) is None
                quick, slow = (a.put(each).fetch() for each in (given, given.view(np.memmap)))
                assert np.array_equal(quick, given)
                assert (quick.dtype, quick.dtype.metadata) == (given.dtype, given.dtype.metadata)
                assert (quick.strides, quick.flags.writeable) == (slow.strides, False)
