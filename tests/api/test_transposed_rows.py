"""Bug 3730: an empty part of a transposed row changes its order."""

import numpy as np
import pytest

from moorings._pickling import in_fortran_order
from support import WrongAnswer, demand


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3730")
def test_an_empty_part_of_a_transposed_row_keeps_its_order():
    column = np.ones((1, 50), order="F").T
    demand(in_fortran_order(column[:0]) == in_fortran_order(column), "its order has changed")
