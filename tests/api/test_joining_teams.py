"""`Team.join`."""

import asyncio
import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import moorings
import moorings.aio
from api.test_teams import SECONDS, on_each
from support import eventually


@pytest.fixture
def workers(cluster, connect):
    return [connect(cluster.nodes[n % 3]) for n in range(4)]


def join(worker, rank, size=3, timeout=SECONDS):
    return moorings.Team.join(worker, "coupled", rank, size, timeout=timeout)


def gather(team):
    plan = team.plan(team.rank, 1, np.s_[:], timeout=SECONDS)
    return plan.run([team.rank], timeout=SECONDS).tolist()


def joiners(worker):
    return [it for it in worker.workers() if "joining coupled" in (it.name or "")]


def test_a_name_is_joined_again_and_again_and_no_worker_is_left(workers):
    for turn in range(8):
        members = (workers * 3)[turn : turn + 3]
        teams = on_each(range(3), lambda rank, members=members: join(members[rank], rank))
        assert {team.ids for team in teams} == {tuple(it.id for it in members)}
        assert [(it.name, it.rank, it.size) for it in teams] == [
            ("coupled", n, 3) for n in range(3)
        ]
        if turn % 2:  # A team that is left unused holds up no later one.
            assert on_each(teams, gather) == [[0, 1, 2]] * 3
    assert gather(join(workers[0], 0, 1)) == [0]
    eventually(lambda: not joiners(workers[0]))


@pytest.mark.parametrize("rank", [0, 1])
def test_a_later_join_displaces_the_earlier(workers, rank):
    with ThreadPoolExecutor(2) as pool:
        earlier = pool.submit(join, workers[3], rank)
        eventually(lambda: joiners(workers[0]))
        later = pool.submit(join, workers[rank], rank)
        with pytest.raises(moorings.Refused, match=f"later worker has joined .* as rank {rank}"):
            earlier.result()
        others = on_each([1 - rank, 2], lambda other: join(workers[other], other))
        assert on_each([later.result(), *others], gather) == [[0, 1, 2]] * 3


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
@pytest.mark.parametrize("rank", [0, 1])
def test_a_rank_that_dies_or_hangs_while_it_waits_is_replaced(cluster, workers, rank, fault):
    program = f"import moorings; moorings.Team.join(moorings.connect(), 'coupled', {rank}, 3)"
    environment = os.environ | {"MOORINGS_NODE": str(cluster.nodes[1].address)}
    with subprocess.Popen([sys.executable, "-c", program], env=environment) as child:
        try:
            eventually(lambda: joiners(workers[0]))
            child.send_signal(fault)
            os.waitid(os.P_PID, child.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            teams = on_each(range(3), lambda rank: join(workers[rank], rank))
            assert on_each(teams, gather) == [[0, 1, 2]] * 3
        finally:
            child.kill()


def test_a_join_that_timed_out_is_no_longer_waiting(cluster, connect, workers):
    with ThreadPoolExecutor(1) as pool:
        first = pool.submit(join, workers[0], 0)
        with pytest.raises((moorings.Timeout, moorings.Unavailable)):
            join(connect(cluster.nodes[1]), 1, timeout=0.3)
        others = on_each([1, 2], lambda rank: join(workers[rank], rank))
        assert first.result().ids == tuple(it.id for it in workers[:3])
        assert on_each([first.result(), *others], gather) == [[0, 1, 2]] * 3


def test_a_join_that_is_cancelled_is_no_longer_waiting(workers):
    async def scene():
        joining = moorings.aio.Team.join(moorings.aio.Worker(workers[1]), "coupled", 1, 3)
        task = asyncio.create_task(joining)
        await asyncio.to_thread(eventually, lambda: joiners(workers[0]))
        task.cancel()
        await asyncio.wait([task])

    asyncio.run(scene())
    eventually(lambda: not joiners(workers[0]))


def test_after_a_death_all_join_again(workers):
    teams = on_each(range(3), lambda rank: join(workers[rank], rank))
    workers[1].close()
    assert all(isinstance(it, moorings.PeerGone) for it in on_each(teams[::2], gather))
    teams = on_each(range(3), lambda rank: join(workers[[0, 3, 2][rank]], rank))
    assert on_each(teams, gather) == [[0, 1, 2]] * 3


def test_ranks_that_disagree_are_all_refused(workers):
    for members, sizes, cause in ([0, 1], [2, 5], "rank 1 gives 5"), ([0, 0], [2, 2], "0 and 1"):
        places = [(workers[members[rank]], rank, sizes[rank]) for rank in range(2)]
        for error in on_each(places, lambda place: join(*place)):
            assert isinstance(error, moorings.Refused)
            assert cause in str(error)
    with pytest.raises(moorings.Refused, match="3 is not a rank"):
        join(workers[0], 3)
