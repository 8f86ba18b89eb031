"""Bug 4061: a spare team and a skipped step join one field to another."""

from concurrent.futures import ThreadPoolExecutor

import moorings
from support import demand

from .test_teams_after_skipped_steps import put

HEAT, SALT = 100, 200


def test_a_spare_and_a_skipped_step_join_no_field_to_another(a, b):
    ids = [a.id, b.id]
    kept = [moorings.Team(b, ids)]

    def days(worker):
        for day in 1, 2, 3:
            for field in HEAT, SALT:
                kept.append(team := moorings.Team(worker, ids))
                if (worker, day) != (a, 1):
                    yield put(team, field + day, 0.4 if day == 1 else 2, day)

    with ThreadPoolExecutor(2) as pool:
        got, _ = pool.map(list, [days(a), days(b)])
    demand(all(it[0] == it[1] for it in got if isinstance(it, list)), got)
