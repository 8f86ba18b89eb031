"""Joining a team, `put_global` and plans."""

import asyncio
import os
import random
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import moorings
import moorings.aio
from support import await_empty, eventually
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


# `Team.join`.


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


# Periodic plans, and plans in which a rank has many blocks.


def random_wrapping_cut(rng, length):
    low = rng.randint(-2 * length, length)
    high, step = low + rng.randint(0, 2 * length), rng.choice([1, 1, 2, 3, length + 1])
    return slice(low, high, step) if rng.random() < 0.7 else slice(high, low, -step)


def taken(field, box, periodic):
    for axis, cut in enumerate(box):
        if axis in periodic:
            field = field.take(np.arange(cut.start, cut.stop, cut.step), axis, mode="wrap")
        else:
            field = field[(slice(None),) * axis + (cut,)]
    return field


def test_random_blocks_give_each_rank_what_numpy_would(teams):
    def scene(team, seed):
        rng, own = random.Random(seed), random.Random(f"{seed} {team.rank}")
        shape = rng.choice([(50,), (9, 14), (200, 300), (7, 40, 60), (3, 4, 5, 6)])
        periodic = [axis for axis in range(len(shape)) if rng.random() < 0.6]
        # Those of the seventh rank are land.
        boxes = [(rng.randrange(7), it) for it in random_boxes(rng, shape, rng.randint(1, 30))]
        has = [box for rank, box in boxes if rank == team.rank]
        cutters = [random_wrapping_cut if n in periodic else random_cut for n in range(len(shape))]
        wants = [
            tuple(cut(own, length) for cut, length in zip(cutters, shape, strict=True))
            for _ in range(own.randint(0, 4))
        ]
        plan = team.plan_blocks(
            has, wants, shape=shape, periodic=periodic, fill_value=7, timeout=SECONDS
        )
        for dtype in rng.sample(["u1", "f4", "f8", "c16"], 2):
            field, whole = random_field(rng, shape, dtype), np.full(shape, 7, dtype)
            for box in (box for rank, box in boxes if rank < 6):
                whole[box] = field[box]
            tiles = [random_view(own, field[box].shape, dtype)[0] for box in has]
            for tile, box in zip(tiles, has, strict=True):
                tile[...] = field[box]
            out = None
            if not has or own.random() < 0.5:
                out = [random_view(own, it, dtype)[0] for it in plan.shapes]
            found = plan.run(tiles, out=out, timeout=SECONDS)
            for array, box in zip(found, wants, strict=True):
                np.testing.assert_array_equal(array, taken(whole, box, periodic), strict=True)

    for seed in range(50):
        assert on_each(teams, lambda team, seed=seed: scene(team, seed)) == [None] * 6
    await_empty(teams[0].worker)


@pytest.mark.parametrize("rows", [4, 3000])
def test_a_halo_wraps_round_the_globe_in_place(teams, rows):
    field = np.arange(rows * 60.0).reshape(rows, 60)

    def scene(team):
        start, padded = team.rank * 10, np.zeros((rows, 14))
        padded[:, 2:-2] = field[:, start : start + 10]
        plan = team.plan((0, start), (rows, 10), np.s_[:, start - 2 : start + 12], periodic=(1,))
        plan.run(padded[:, 2:-2], out=padded, timeout=SECONDS)
        return np.array_equal(padded, np.pad(field, [(0, 0), (2, 2)], "wrap")[:, start:][:, :14])

    assert on_each(teams, scene) == [True] * 6


def test_a_tripolar_fold_is_one_plan(teams):
    ny, nx, side, halo = 24, 48, 8, 2
    field = np.arange(ny * nx, dtype="f4").reshape(ny, nx)
    folded = np.vstack([np.full((halo, nx), -1), field, field[: -halo - 1 : -1, ::-1]])
    expected = np.pad(folded, [(0, 0), (halo, halo)], "wrap")
    corners = [(j, i) for j in range(0, ny, side) for i in range(0, nx, side)]

    def scene(team):
        own = corners[team.rank :: 6][:1] + corners[6:][(team.rank + 2) % 6 :: 6]
        blocks = np.full((len(own), side + 2 * halo, side + 2 * halo), -1, "f4")
        has, wants, out = [], [], []
        for block, (j, i) in zip(blocks, own, strict=True):
            has.append(np.s_[j : j + side, i : i + side])
            block[halo:-halo, halo:-halo] = field[has[-1]]
            south, north = max(j - halo, 0), min(j + side + halo, ny)
            wants.append(np.s_[south:north, i - halo : i + side + halo])
            out.append(block[south - j + halo : north - j + halo])
            if north == ny:
                east = nx - 1 - (i - halo)
                wants.append(np.s_[ny - 1 : ny - 1 - halo : -1, east : east - side - 2 * halo : -1])
                out.append(block[-halo:])
        plan = team.plan_blocks(has, wants, shape=(ny, nx), periodic=(1,), timeout=SECONDS)
        plan.run(blocks[:, halo:-halo, halo:-halo], out=out, timeout=SECONDS)
        for block, (j, i) in zip(blocks, own, strict=True):
            np.testing.assert_array_equal(block, expected[j:, i:][: len(block), : len(block)])

    assert on_each(teams, scene) == [None] * 6


@pytest.mark.parametrize("side", [3, 40])
def test_many_halos_are_filled_in_place_around_blocks_of_land(teams, side):
    field = np.arange(144.0 * side**2).reshape(12 * side, -1)
    corners = [(j * side, i * side) for j in range(12) for i in range(12)]
    random.Random(0).shuffle(corners)
    for j, i in corners[6::7]:
        field[j : j + side, i : i + side] = -1
    expected = np.pad(field, 1, "wrap")

    def scene(team):
        own = corners[team.rank :: 7]
        has = [np.s_[j : j + side, i : i + side] for j, i in own]
        wants = [np.s_[j - 1 : j + side + 1, i - 1 : i + side + 1] for j, i in own]
        plan = team.plan_blocks(has, wants, shape=field.shape, periodic=(0, 1), fill_value=-1)
        blocks = np.zeros((len(own), side + 2, side + 2))
        blocks[:, 1:-1, 1:-1] = [field[box] for box in has]
        plan.run(blocks[:, 1:-1, 1:-1], out=blocks, timeout=SECONDS)
        return np.array_equal(blocks, [expected[j:, i:][: side + 2, : side + 2] for j, i in own])

    assert on_each(teams, scene) == [True] * 6


def test_blocks_that_change_places_in_one_array_are_all_read_first(a):
    array = np.arange(12)
    has = [np.s_[0:6], np.s_[6:12]]
    plan = moorings.Team(a, [a.id]).plan_blocks(has, [np.s_[6:12], np.s_[0:6]], shape=12)
    plan.run([array[:6], array[6:]], out=[array[:6], array[6:]])
    assert array.tolist() == np.roll(np.arange(12), 6).tolist()


@pytest.mark.parametrize(
    "has, wants, periodic, cause",
    [
        ([np.s_[:, :]], [np.s_[-1:3, :]], (1,), "passes the start of axis 0"),
        ([np.s_[:, :]], [np.s_[:, 1:-1]], (1,), "-1 is the point before the first"),
        ([np.s_[:, :]], [np.s_[:, 0 : 2**62]], (-1,), "goes round"),
        ([np.s_[:, :]], [np.s_[:, :]], (2,), "2 as a periodic axis"),
        ([np.s_[:, :]], [np.s_[:, :]], (False, True), "numbers of axes"),
        ([np.s_[:3], np.s_[2:]], [], (), "tiles of rank 0 overlap"),
        ([np.s_[:5]], [], (), "out of bounds"),
        ([np.s_[-1:]], [], (), "out of bounds"),
        ([np.s_[::2]], [], (), "no step"),
        (np.s_[:, :], [], (), "is one box"),
        ([np.s_[:, :5]], [np.s_[:, -1:1]], (1,), r"gap at \[0, 5\]"),
    ],
)
def test_wrong_boxes_are_refused_with_the_cause(a, has, wants, periodic, cause):
    with pytest.raises(moorings.Refused, match=cause):
        moorings.Team(a, [a.id]).plan_blocks(has, wants, shape=(4, 6), periodic=periodic)


def test_wrong_arrays_are_refused_with_the_cause(a):
    plan = moorings.Team(a, [a.id]).plan_blocks([np.s_[:2], np.s_[2:]], [np.s_[:]], shape=5)
    for tiles, out, cause in [
        ([np.ones(2)], None, "tile 1 has none"),
        ([np.ones(2), np.ones(2)], None, r"tile 1 has shape \[2\]"),
        ([np.ones(2), np.ones(3, "i8")], None, "convert them to one"),
        ([np.ones(2), np.ones(3)], [], "0 arrays, for 1 wanted"),
        (None, None, "must be a list"),
    ]:
        with pytest.raises(moorings.Refused, match=cause):
            plan.run(tiles, out=out)


def test_asyncio_has_the_same(cluster):
    async def rank(number):
        async with await moorings.aio.connect(cluster.nodes[number].address) as worker:
            team = await moorings.aio.Team.join(worker, "ring", number, 2, timeout=SECONDS)
            has = [np.s_[n : n + 1] for n in range(number, 4, 2)]
            blocks = await team.plan_blocks(has, [np.s_[-1:1]], shape=4, periodic=0)
            one = await team.plan(number, 1, np.s_[-1:3], periodic=0)
            [ends] = await blocks.run([[number], [number + 2]])
            return ends.tolist(), (await one.run([number])).tolist()

    async def both():
        return await asyncio.gather(rank(0), rank(1))

    assert asyncio.run(both()) == [([3, 0], [1, 0, 1, 0])] * 2
