"""`put_global` and plans, with a thread for each rank."""

import asyncio
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import moorings
import moorings.aio
from support import await_empty
from support.tilings import offset_of, random_boxes, random_field, random_slice, random_view
from support.toolchain import PROGRAMS

SECONDS = 120


@pytest.fixture
def teams(cluster, connect):
    workers = [connect(cluster.nodes[rank // 2]) for rank in range(6)]
    return [moorings.Team(worker, [it.id for it in workers]) for worker in workers]


def on_each(ranks, call):
    """What it returns on each, or the error of ours that it raises."""

    def attempt(rank):
        try:
            return call(rank)
        except moorings.Error as error:
            return error.with_traceback(None)

    with ThreadPoolExecutor(len(ranks)) as pool:
        return list(pool.map(attempt, ranks))


def random_cut(rng, length):
    """Any slice but one that passes the start of its axis."""
    while True:
        cut = random_slice(rng, length)
        low, high = (cut.stop, cut.start) if (cut.step or 1) < 0 else (cut.start, cut.stop)
        if None in (low, high) or not low < 0 <= high:
            return cut


def test_random_plans_give_each_rank_what_numpy_would(teams):
    def scene(team, seed):
        rng, own = random.Random(seed), random.Random(f"{seed} {team.rank}")
        shape = rng.choice([(50,), (9, 14), (300, 500), (7, 90, 160), (3, 4, 5, 6)])
        boxes = [*random_boxes(rng, shape, rng.randint(1, 8)), *[None] * 6][:6]
        rng.shuffle(boxes)
        wanted = tuple(random_cut(own, length) for length in shape[: own.randint(1, 5)])
        wanted, box = None if own.random() < 0.15 else wanted, boxes[team.rank]
        has = (None, None) if box is None else (offset_of(box), np.empty(shape)[box].shape)
        plan = team.plan(*has, wanted, shape=shape, fill_value=7, timeout=SECONDS)
        for dtype in rng.sample(["u1", "f4", "f8", "c16"], 2):
            field, expected = random_field(rng, shape, dtype), np.full(shape, 7, dtype)
            for each in filter(None, boxes):
                expected[each] = field[each]
            tile = out = None
            if box:
                tile = random_view(own, has[1], dtype)[0]
                tile[...] = field[box]
            if wanted and (not box or own.random() < 0.5):
                out = random_view(own, plan.shape, dtype)[0]
            found = plan.run(tile, out=out, timeout=SECONDS)
            assert found is out or out is None
            np.testing.assert_array_equal(found, wanted and expected[wanted], strict=True)

    for seed in range(60):
        assert on_each(teams, lambda team, seed=seed: scene(team, seed)) == [None] * 6
    await_empty(teams[0].worker)


def rows_to_columns(team, side=100):
    """Each rank has `side` rows of a square, and wants as many columns."""
    own = slice(team.rank * side, (team.rank + 1) * side)
    return team.plan((own.start, 0), (side, side * team.size), np.s_[:, own], timeout=SECONDS)


def transposes(team, plan, step, side=100, timeout=SECONDS):
    field = np.arange((side * team.size) ** 2.0).reshape(side * team.size, -1) + step
    own = slice(team.rank * side, (team.rank + 1) * side)
    return np.array_equal(plan.run(field[own], timeout=timeout), field[:, own])


def test_a_halo_is_filled_in_place_with_gaps_beyond_the_coast(teams):
    field = np.arange(62.0 * 5000).reshape(62, -1)
    field[[0, -1]] = -1

    def scene(team):
        start, padded = 1 + team.rank * 10, np.zeros((12, 5000))
        padded[1:-1] = field[start : start + 10]
        halo = slice(start - 1, start + 11)
        plan = team.plan((start, 0), (10, 5000), halo, shape=field.shape, fill_value=-1)
        return np.array_equal(plan.run(padded[1:-1], out=padded, timeout=SECONDS), field[halo])

    assert on_each(teams, scene) == [True] * 6


def test_put_global_gives_the_array_to_its_root_alone(teams):
    field = np.arange(60, dtype="f4").reshape(6, 10)

    def scene(team):
        tile = None if team.rank == 2 else field[team.rank : team.rank + 1]
        return team.put_global(tile, (team.rank, 0), field.shape, root=4, fill_value=0)

    found = on_each(teams, scene)
    field[2], g = 0, found.pop(4)
    assert found == [None] * 5
    assert np.array_equal(g[...], field)
    g.drop()
    await_empty(teams[0].worker)


def test_every_rank_hears_why_a_tiling_is_refused(teams):
    for call, cause in [
        (lambda team: team.plan(team.rank, 2, slice(None)), "ranks 0 and 1 overlap"),
        (lambda team: team.plan(team.rank * 2, 1, slice(0, 2)), "gap at [1]"),
        (lambda team: team.plan(team.rank, 1, None, shape=5), "rank 5's tile at [5:6] is out of"),
        (lambda team: team.plan(team.rank, 1, np.s_[:, :]), "2 slices"),
        (lambda it: it.plan(it.rank, 1, np.s_[it.rank - 1 : it.rank + 2]), "rank 0 wants a slice"),
        (lambda team: team.plan(team.rank, 1, np.s_[-1:7]), "passes the start of axis 0"),
        (lambda team: team.plan((team.rank, 0), (1, 4), np.s_[:, 2:-1:-1]), "start of axis 1"),
        (lambda team: team.plan(team.rank, 1, np.s_[::0]), "step is 0"),
        (lambda team: team.plan(team.rank, 1, 3 if team.rank == 3 else None), "3 is no slice"),
        (lambda team: team.put_global(np.ones(2), team.rank, 7), "overlap"),
        (lambda team: team.put_global(np.ones(1), team.rank, 6 + team.rank), "gives the shape"),
        (lambda team: team.put_global(np.ones(1, "fd"[team.rank % 2]), team.rank, 6), "dtype"),
        (lambda team: team.put_global(np.ones(1), team.rank - 1, 6), "out of bounds"),
        (lambda it: it.plan(0, 1, None) if it.rank else it.put_global([1], 0, 1), "another call"),
    ]:
        for error in on_each(teams, call):
            assert isinstance(error, moorings.Refused) and cause in str(error)
    assert on_each(teams, lambda team: transposes(team, rows_to_columns(team), 0)) == [True] * 6
    await_empty(teams[0].worker)


def test_a_wrong_tile_ends_the_team_on_every_rank_and_a_new_one_works(teams):
    def scene(team):
        for odd, cause in [
            (np.zeros((1, 600)), r"the tile has shape \[1, 600\]"),
            (np.zeros((100, 600), "i8"), "gives dtype"),
        ]:
            plan = rows_to_columns(team)
            with pytest.raises(moorings.Refused, match=cause):
                plan.run(odd if team.rank == 3 else np.zeros((100, 600)), timeout=SECONDS)
            with pytest.raises(moorings.Refused, match=f"has ended.*{cause}"):
                transposes(team, plan, 1)
            team = moorings.Team(team.worker, team.ids)
        return transposes(team, rows_to_columns(team), 1)

    assert on_each(teams, scene) == [True] * 6
    await_empty(teams[0].worker)


def test_a_run_that_timed_out_is_carried_on_and_no_recv_sees_its_messages(teams):
    plans = on_each(teams, rows_to_columns)

    def step(team, number=0, **options):
        return transposes(team, plans[team.rank], number, **options)

    for error in on_each(teams[1:], lambda team: step(team, timeout=1)):
        assert isinstance(error, moorings.Timeout)
    with pytest.raises(moorings.Refused, match="unfinished"):
        step(teams[1], 1)
    late = teams[0].worker
    teams[1].worker.send(late, "behind its part")
    assert late.recv(timeout=SECONDS).body == "behind its part"
    for options in [{}, {"sender": teams[1].worker}]:
        with pytest.raises(moorings.Timeout):
            late.recv(timeout=0, **options)
    assert on_each(teams, lambda team: step(team) and step(team, 1)) == [True] * 6


def test_a_rank_that_has_gone_is_an_error_and_no_wait(teams):
    plans = on_each(teams, rows_to_columns)
    teams.pop().worker.close()
    for call in [lambda team: transposes(team, plans[team.rank], 0), rows_to_columns]:
        for error in on_each(teams, call):
            assert isinstance(error, moorings.PeerGone) and "rank 5" in str(error)
    await_empty(teams[0].worker)


def test_word_that_a_rank_has_gone_reaches_ranks_that_are_not_its_neighbours(teams):
    def scene(team):
        plan = team.plan(team.rank, 1, slice(team.rank, team.rank + 2), timeout=SECONDS)
        if team.rank == 5:
            return team.worker.close()
        return [plan.run(np.ones(1), timeout=SECONDS) for _ in range(6)]

    for error in on_each(teams, scene)[:5]:
        assert isinstance(error, moorings.PeerGone) and "rank 5" in str(error)


def test_a_plan_runs_on_while_a_host_with_backups_and_no_rank_dies(cluster, connect):
    workers = [connect(cluster.nodes[rank // 2]) for rank in range(4)]
    teams = [moorings.Team(worker, [it.id for it in workers]) for worker in workers]

    def scene(team):
        plan = rows_to_columns(team)
        for step in range(20):
            if (team.rank, step) == (0, 5):
                cluster.nodes[2].kill()
            assert transposes(team, plan, step)

    assert on_each(teams, scene) == [None] * 4


def test_ranks_on_one_event_loop_make_the_same_calls(a, b, c):
    field = np.arange(90_000.0).reshape(300, 300)

    async def rank(worker):
        team = moorings.aio.Team(moorings.aio.Worker(worker), [a.id, b.id, c.id])
        own = slice(team.rank * 100, team.rank * 100 + 100)
        plan = await team.plan((own.start, 0), (100, 300), np.s_[:, own], timeout=SECONDS)
        assert np.array_equal(await plan.run(field[own], timeout=SECONDS), field[:, own])
        return await team.put_global(field[own], (own.start, 0), field.shape, timeout=SECONDS)

    async def main():
        return await asyncio.gather(*map(rank, [a, b, c]))

    g, *others = asyncio.run(main())
    assert others == [None, None]
    assert np.array_equal(g[...], field)


def test_c_publishes_a_global_array_and_refuses_wrong_arguments(tools, cluster, a, tmp_path):
    tools.run(tools.compile_c(PROGRAMS / "tiles.c", tmp_path), node=cluster.nodes[1])
    assert a.lookup("depth")[...].tolist() == [[-1, -1, -1], [1, 2, 3], [4, 5, 6]]


def test_c_refuses_a_teams_call_while_another_thread_puts_its_tile(tools, cluster, tmp_path):
    tools.run(tools.compile_c(PROGRAMS / "team_threads.c", tmp_path), node=cluster.nodes[1])


def test_a_run_is_right_or_fails_when_a_ranks_host_dies(start, connect):
    cluster = start(3, expel_after=10)
    workers = [connect(cluster.nodes[rank // 2]) for rank in range(6)]
    teams = [moorings.Team(worker, [it.id for it in workers]) for worker in workers]

    def scene(team):
        plan = rows_to_columns(team)
        for step in range(20):
            if (team.rank, step) == (0, 5):
                cluster.nodes[2].restart(repaired=False)
            assert transposes(team, plan, step)

    *survivors, fifth, sixth = on_each(teams, scene)
    assert all(isinstance(error, moorings.PeerGone) for error in survivors), survivors
    assert type(fifth) is type(sixth) is moorings.Expelled


def test_a_rank_whose_host_dies_before_its_part_is_saved_has_gone(start, connect):
    nodes = start(2, memory="32MiB").nodes
    workers = [connect(node) for node in nodes]
    teams = [moorings.Team(worker, [it.id for it in workers]) for worker in workers]
    _leaves_no_room_for_the_backup = workers[0].create(30 << 20, "u1")
    death = threading.Timer(2, nodes[1].restart, kwargs={"repaired": False})

    def scene(team):
        offset, size, wanted = [(0, 10, slice(None)), (10, 1 << 20, slice(10, 20))][team.rank]
        plan = team.plan(offset, size, wanted)
        if team.rank == 1:
            death.start()
        return plan.run(np.zeros(size))

    survivor, _ = on_each(teams, scene)
    death.join()
    assert isinstance(survivor, moorings.PeerGone), survivor


def test_a_run_that_was_cancelled_is_carried_on(a, b):
    async def main():
        teams = [moorings.aio.Team(moorings.aio.Worker(it), [a.id, b.id]) for it in (a, b)]
        plans = await asyncio.gather(*(it.plan(it.rank * 9000, 9000, slice(None)) for it in teams))
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(plans[0].run(np.arange(9000)), 0.5)
        for field in np.arange(36_000).reshape(2, -1):
            runs = (plan.run(tile) for plan, tile in zip(plans, np.split(field, 2), strict=True))
            assert np.array_equal(await asyncio.gather(*runs), [field, field])

    asyncio.run(main())
