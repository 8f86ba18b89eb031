"""Bug 3367: a repeat with the same padded tile is refused."""

import numpy as np
import pytest

import moorings
from support import WrongAnswer, demand


def scene(a, b, control=False):
    cells = np.zeros((50, 50), np.dtype([("land", "u1"), ("sst", "f8")], align=not control))
    team, tile = moorings.Team(b, [a.id, b.id]), cells[1:-1, 1:-1]
    for number in range(10):
        try:
            team.put_global(tile, (0, 0), tile.shape, timeout=0.1)
        except moorings.Timeout:
            [np.full(tile.nbytes, number + 1, "u1") for _ in range(20)]  # Other work.
        except moorings.Refused as error:
            return f"repeat {number} raised: {error}"
    return None


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3367")
def test_a_put_global_of_padded_records_can_be_repeated(a, b):
    wrong = scene(a, b)
    demand(not wrong, wrong)
