"""Bug 3730: an empty part of a transposed row changes its order."""

import numpy as np
import pytest

from moorings._pickling import in_fortran_order
from support import WrongAnswer, demand


def test_an_empty_part_of_a_transposed_row_keeps_its_order():
    column = np.ones((1, 50), order="F").T
    demand(in_fortran_order(column[:0]) == in_fortran_order(column), "its order has changed")


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3902")
def test_an_empty_part_of_a_row_is_in_fortran_order_however_it_was_made():
    parts = np.ones((1, 50), order="F")[:0, :1], np.ones((50, 1)).T[:, :0]
    demand(all(map(in_fortran_order, parts)), "its order has changed")
