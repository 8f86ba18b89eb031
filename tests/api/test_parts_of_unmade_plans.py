"""A team ends after one rank has run a plan that another has yet to get."""

import gc
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import moorings
from support.open_bugs import demand_soon


def run_early(workers):
    teams = [moorings.Team(each, [it.id for it in workers]) for each in workers]

    def plan(rank, timeout=30):
        own = slice(rank * 100, rank * 100 + 100)
        return teams[rank].plan((own.start, 0), (100, 300), np.s_[:, own], timeout=timeout)

    with pytest.raises(moorings.Timeout):
        plan(2, timeout=2)
    with ThreadPoolExecutor() as pool:
        plans = list(pool.map(plan, [0, 1]))
    with pytest.raises(moorings.Timeout):
        plans[1].run(np.ones((100, 300)), timeout=2)


def test_a_rank_lets_go_of_the_parts_of_a_plan_that_it_never_got(a, b, c):
    run_early([a, b, c])
    gc.collect()
    with pytest.raises(moorings.Timeout):
        c.recv(timeout=1)
    demand_soon(lambda: not a.stats()["values"], 15, "a part is still stored")
