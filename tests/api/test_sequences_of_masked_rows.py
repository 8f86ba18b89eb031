"""Bug 3366: a tile that is a deque of masked rows loses its mask."""

from collections import deque

import numpy as np

import moorings
from support import demand


def scene(a, control=False):
    days = deque([np.ma.masked_equal([15.0, 1e20], 1e20)] * 2, maxlen=2)
    try:
        array = moorings.Team(a, [a.id]).put_global(list(days) if control else days, (0, 0), (2, 2))
    except moorings.Refused:
        return None
    return f"the land reads as {array[:, 1]}"


def test_a_deque_of_masked_rows_is_refused_as_a_tile(a):
    wrong = scene(a)
    demand(not wrong, wrong)
