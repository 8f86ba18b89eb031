"""Bug 3911: a rank whose own put has failed blames another."""

import numpy as np

import moorings
from api.test_teams import on_each
from api.test_teams_out_of_step import teams_of
from support import command

SIDE = 100_000


def run(plan, timeout):
    return on_each([plan], lambda it: it.run(np.ones(SIDE), timeout=timeout))[0]


def test_a_rank_whose_put_fails_in_a_run_raises_that_error(start, connect):
    nodes = start(3, memory="64MiB").nodes
    teams = teams_of(*(connect(nodes[host]) for host in (0, 0, 1)))
    plans = on_each(teams, lambda it: it.plan(it.rank * SIDE, SIDE, np.s_[:]))
    command("drain", node=nodes[0])
    # Rank 1 comes upon rank 0's failed part. Rank 0 only hears that the team has ended.
    while isinstance(first := run(plans[0], 0.5), moorings.Timeout) and "message" not in str(first):
        pass
    second = run(plans[1], 30)
    errors = [run(plans[2], 30), second, run(plans[0], 30)]
    assert [type(it) for it in errors] == [moorings.Refused, moorings.NotSaved, moorings.NotSaved]
    assert all("drained" in str(it) for it in errors)
