"""Bug 4143: a rank repeats a `plan` that had returned, as after a signal just behind it."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np

import moorings
from support import demand


def scene(a, b, control=False):
    def rank(team):
        try:
            for _ in range(2 if team.rank == 1 and not control else 1):
                plan = team.plan(team.rank, 1, np.s_[:], timeout=3)
            plan.run(np.ones(1), step=1, timeout=3)
        except (moorings.Timeout, moorings.PeerGone, moorings.Refused) as error:
            return type(error).__name__

    teams = [moorings.Team(worker, [a.id, b.id]) for worker in (a, b)]
    with ThreadPoolExecutor(2) as pool:
        got = list(pool.map(rank, teams))
    return "Timeout" in got and f"the ranks got {got}"


def test_a_plan_that_is_repeated_after_it_returned_leaves_no_rank_waiting(a, b):
    wrong = scene(a, b)
    demand(not wrong, wrong)
