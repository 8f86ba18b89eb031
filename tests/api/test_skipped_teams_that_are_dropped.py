"""Bug 4063: a plain loop that skips one call joins later calls to the wrong ones."""

from concurrent.futures import ThreadPoolExecutor

import pytest

import moorings
from support import demand

from .test_teams_after_skipped_steps import put


@pytest.mark.parametrize(("fields", "gives_steps"), [([100], False), ([100, 200], True)])
def test_a_loop_that_skips_a_call_mixes_no_later_ones(a, b, fields, gives_steps):
    def days(worker):
        for day in 1, 2, 3, 4:
            for field in fields:
                team = moorings.Team(worker, [a.id, b.id])
                if (worker, day, field) != (b, 2, fields[0]):
                    yield put(team, field + day, 2, day if gives_steps else None)

    with ThreadPoolExecutor(2) as pool:
        got, _ = pool.map(list, [days(a), days(b)])
    arrays = [it for it in got if isinstance(it, list)]
    demand(all(own == other for own, other in arrays), arrays)
