"""Bug 3367: a repeat with the same padded tile is refused."""

import numpy as np
import pytest

import moorings
from api.test_teams import on_each
from api.test_teams_out_of_step import teams_of
from support import demand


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


def test_a_put_global_of_padded_records_can_be_repeated(a, b):
    wrong = scene(a, b)
    demand(not wrong, wrong)


def test_a_repeated_run_may_differ_in_its_padding_but_in_no_field(a, b):
    cell = np.dtype([("land", "u1"), ("sst", "f8")], align=True)
    tile = np.zeros(3, [("layers", cell, 2)])
    plans = on_each(teams_of(a, b), lambda it: it.plan(3 * it.rank, 3, np.s_[:]))
    pytest.raises(moorings.Timeout, plans[0].run, tile, timeout=0.1)
    tile.view("u1")[1::16] = 7
    pytest.raises(moorings.Timeout, plans[0].run, tile, timeout=0.1)
    for name in cell.names:
        tile["layers"][name][2, 1] = 1
        with pytest.raises(moorings.Refused, match="unfinished"):
            plans[0].run(tile, timeout=0.1)
        tile["layers"][name][2, 1] = 0
