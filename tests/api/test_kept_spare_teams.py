"""Bug 3416: a kept spare team leaves every rank waiting."""

import pytest

import moorings
from api.test_teams import on_each
from api.test_teams_ending import make_spares
from api.test_teams_out_of_step import put_day, teams_of
from support import demand


@pytest.mark.parametrize("spares", [(0, 1, 0), (1, 0, 0), (0, 1, 2)], ids=str)
def test_a_kept_spare_team_is_refused_on_every_rank(a, b, c, spares):
    _kept = make_spares((a, b, c), spares)
    for error in on_each(teams_of(a, b, c), lambda it: put_day(it, 0)):
        demand(isinstance(error, moorings.Refused) and "more teams" in str(error), repr(error))
