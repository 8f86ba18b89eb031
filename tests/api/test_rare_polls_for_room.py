"""Bug 3369: the time between two tries counts as a lack of room."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import moorings
from support import demand

SIDE = 1 << 20


def scene(a, b, control=False):
    teams = [moorings.Team(it, [a.id, b.id]) for it in (a, b)]
    with ThreadPoolExecutor(2) as pool:
        plans = list(pool.map(lambda it: it.plan(it.rank * SIDE, SIDE, np.s_[:]), teams))
    hoard = []
    with contextlib.suppress(moorings.StoreFull):
        while True:
            hoard.append(a.create(SIDE, "f8", timeout=0.5))
    for _ in range(2):
        try:
            plans[0].run(np.ones(SIDE), timeout=0.1)
        except moorings.Timeout:
            del hoard[:2]
            time.sleep(0 if control else 2)
            hoard += [a.create(SIDE, "f8") for _ in range(2)]
        except moorings.StoreFull as error:
            return f"StoreFull after at most 0.2 s with no room: {error}"
    return None


def test_two_short_tries_that_find_no_room_do_not_end_the_team(a, b):
    wrong = scene(a, b)
    demand(not wrong, wrong)
