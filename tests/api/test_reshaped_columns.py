"""Bug 3729: a part of a reshaped column changes its order."""

import numpy as np
import pytest

from support import WrongAnswer, demand


def scene(cluster, a, b, control=False):
    column = np.ones((50, 1)) if control else np.ones(50).reshape(50, 1)
    plain, strided = (a.put(it).fetch().strides for it in (column[:2], column[:2, ::2]))
    return plain != strided and f"they were fetched with strides {plain} and {strided}"


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3729")
def test_a_strided_part_of_a_reshaped_column_keeps_c_order(cluster, a, b):
    wrong = scene(cluster, a, b)
    demand(not wrong, wrong)
