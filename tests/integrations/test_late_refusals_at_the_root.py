"""Bug 3545: a wrong `put_global` succeeds on every rank but its root."""

import contextlib
from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np
import pytest

import moorings
from api.test_teams import on_each
from api.test_teams_out_of_step import teams_of
from support import await_empty, demand


def test_a_roots_wrong_fill_value_fails_the_call_on_every_rank(start, connect):
    workers = [*map(connect, start(2, memory="64MiB").nodes)]

    def outcomes(worker):
        team, seen = moorings.Team(worker, [each.id for each in workers]), []
        for roots_fill_value in 0, np.nan:
            tile, fill_value = (np.ones(3), np.nan) if team.rank else (None, roots_fill_value)
            try:
                team.put_global(tile, 0, 4, fill_value=fill_value, timeout=10)
                seen.append("made")
            except (moorings.Refused, moorings.PeerGone):
                seen.append("refused")
        return seen

    with ThreadPoolExecutor(2) as threads:
        root, other = threads.map(outcomes, workers)
    demand(root == other and root[1] == "made", f"the root saw {root}, and the other rank {other}")


@pytest.mark.parametrize("root", [0, 2])
def test_different_records_fail_the_call_on_every_rank(a, b, c, root):
    def rank(team):
        def put(name):
            return team.put_global(np.ones(1, [(name, "f8")]), team.rank, 3, root=root, timeout=60)

        with pytest.raises(moorings.Refused, match="dtype"):
            put("salt" if team.rank == 1 else "sst")
        return put("sst")

    assert on_each(teams_of(a, b, c), rank)[root][...]["sst"].tolist() == [1, 1, 1]
    await_empty(a)


@pytest.mark.parametrize("then", ["repeats", "lets go", "closes"])
def test_no_rank_waits_for_good_for_a_root_that_has_timed_out(a, b, c, then):
    def put(team, timeout=60):
        tile = None if team.rank == 2 else [1]
        return team.put_global(tile, team.rank, 3, root=2, fill_value=7, timeout=timeout)

    teams = teams_of(a, b, c)
    with contextlib.suppress(moorings.Timeout):
        put(teams[2], 0.2)
    with ThreadPoolExecutor(2) as threads:
        calls = [threads.submit(put, team) for team in teams[:2]]
        assert not wait(calls, 0.5).done
        if then == "repeats":
            assert put(teams[2])[...].tolist() == [1, 1, 7]
        c.close() if then == "closes" else teams.pop()
    wanted = type(None) if then == "repeats" else moorings.PeerGone
    assert [type(call.exception()) for call in calls] == [wanted] * 2
