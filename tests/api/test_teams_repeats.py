"""A collective call is over only when it returns, and a repeat carries it on."""

import asyncio
import contextlib
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import moorings
import moorings.aio
from api.test_teams import on_each
from api.test_teams_out_of_step import SIDE, put_day, teams_of
from support import await_empty
from support.faults import paused

SECONDS = 30


class Alarm(Exception):
    pass


@pytest.fixture
def beside():
    with ThreadPoolExecutor(4) as pool:
        yield pool.submit


@pytest.fixture
def alarm():
    """Any thread may call it, to have a handler raise `Alarm` in the main one."""

    def ring(*_):
        raise Alarm

    before = signal.signal(signal.SIGUSR1, ring)
    yield lambda: signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
    signal.signal(signal.SIGUSR1, before)


def fill_store(worker):
    hoard = []
    for size in 1 << 20, 1 << 16:
        with contextlib.suppress(moorings.StoreFull):
            while True:
                with contextlib.suppress(moorings.Timeout):
                    hoard.append(worker.create(size, "u1", timeout=0.3))
    return hoard


def all_to_all(teams, side=SIDE):
    return on_each(teams, lambda it: it.plan(it.rank * side, side, np.s_[:], timeout=SECONDS))


@pytest.mark.parametrize("cause", ["a full store", "a large tile"])
def test_a_repeated_put_global_needs_no_more_room(start, connect, beside, cause):
    root, other = teams_of(*map(connect, start(2, memory="32MiB").nodes))
    tile = np.ones((18 if cause == "a large tile" else 2) << 17)
    with pytest.raises(moorings.Timeout):
        other.put_global(tile, 0, tile.size, timeout=2)
    hoard = fill_store(other.worker) if cause == "a full store" else []
    repeat = beside(other.put_global, tile, 0, tile.size, timeout=SECONDS)
    with root.put_global(None, None, 1, timeout=SECONDS) as field:
        assert repeat.result() is None and field[-1] == 1
    hoard.clear()
    await_empty(root.worker)


def test_a_put_global_that_timed_out_in_its_put_takes_no_other_tile(cluster, a, b):
    teams = teams_of(a, b)
    with paused(cluster.nodes[1].pid), pytest.raises(moorings.Timeout):
        put_day(teams[1], 1, timeout=0.2)
    with pytest.raises(moorings.Refused, match="unfinished"):
        put_day(teams[1], 2, timeout=2)
    assert set(on_each(teams, lambda it: put_day(it, 1))[0][...]) == {1}


@pytest.mark.parametrize("when", ["in the put", "in the tile's conversion"])
def test_a_handlers_exception_leaves_a_put_global_to_be_repeated(
    cluster, a, b, beside, alarm, when
):
    class Lazy:
        def __array__(self, dtype=None, copy=None):
            alarm()
            time.sleep(SECONDS)

    root, other = teams_of(a, b)
    field = beside(put_day, root, 1, SECONDS)
    with pytest.raises(Alarm):
        if when == "in the put":
            with paused(cluster.nodes[1].pid):
                threading.Timer(0.2, alarm).start()
                put_day(other, 1, timeout=10)
        else:
            other.put_global(Lazy(), SIDE, 2 * SIDE, timeout=SECONDS)
    put_day(other, 1, SECONDS)
    assert set(field.result()[...]) == {1}


@pytest.mark.parametrize("call", ["run", "put_global", "refused put_global"])
def test_a_call_that_ends_with_a_signal_pending_is_not_made_twice(a, b, beside, alarm, call):
    teams = teams_of(a, b)
    plans = all_to_all(teams)

    def make(rank, day):
        if call == "run":
            return set(plans[rank].run(np.full(SIDE, day), timeout=SECONDS))
        is_wrong = call == "refused put_global" and (rank, day) == (1, 1)
        try:
            field = put_day(teams[rank], None if is_wrong else day, SECONDS)
        except moorings.Refused:
            return "refused"
        return field and set(field[...])

    def neighbour():
        time.sleep(0.02)
        alarm()
        return make(1, 1), make(1, 2)

    with pytest.raises(Alarm):
        beside(neighbour)
        make(0, 1)
    assert (make(0, 1), make(0, 2)) == ("refused" if "refused" in call else {1}, {2})


def test_a_signal_at_any_moment_leaves_a_team_usable(a):
    team, rng = moorings.Team(a, [a.id]), random.Random(3062)
    before = signal.signal(signal.SIGALRM, signal.default_int_handler)
    limit = signal.setitimer(signal.ITIMER_REAL, 0)
    try:
        for _ in range(5000):
            try:
                signal.setitimer(signal.ITIMER_REAL, rng.uniform(1e-6, 4e-5))
                team.plan(0, 4, np.s_[:], timeout=SECONDS)
                time.sleep(1)
            except KeyboardInterrupt:
                pass
            assert team.plan(0, 4, np.s_[:], timeout=SECONDS).shape == (4,)
    finally:
        signal.signal(signal.SIGALRM, before)
        signal.setitimer(signal.ITIMER_REAL, *limit)


def test_a_plan_that_rank_0_hands_out_over_two_tries_is_one_plan(a, b, c, cluster, connect, beside):
    teams, sent = teams_of(a, b, c), 0

    def plan(rank, timeout=SECONDS):
        return teams[rank].plan(rank, 1, np.s_[:], timeout=timeout)

    with pytest.raises(moorings.Timeout):
        plan(2, 0.5)
    second = beside(plan, 1, 4 * SECONDS)
    for sender in connect(cluster.nodes[0]), a:
        with contextlib.suppress(moorings.Timeout):
            while True:
                sender.send(c, bytes(16_000), timeout=1)
                sent += 1
    with pytest.raises(moorings.Timeout):
        plan(0, 1)
    for _ in range(sent):
        c.recv(timeout=SECONDS)
    third = beside(plan, 2)
    plans = plan(0), second.result(), third.result()
    assert on_each(range(3), lambda n: list(plans[n].run([n], timeout=SECONDS))) == [[0, 1, 2]] * 3


@pytest.mark.parametrize("limit", ["timeout", "cancellation"])
def test_long_copies_end_however_short_each_try_is(start, connect, limit):
    workers, length = [*map(connect, start(2, memory="768MiB").nodes)], 12 << 20

    async def poll(call):
        deadline = time.monotonic() + 2 * SECONDS
        while time.monotonic() < deadline:
            with contextlib.suppress(TimeoutError, moorings.Timeout, moorings.Unavailable):
                async with asyncio.timeout(0 if limit == "cancellation" else None):
                    return await call(0 if limit == "timeout" else None)
            await asyncio.sleep(0.01)
        pytest.fail("it never ended")

    async def rank(worker):
        team = moorings.aio.Team(moorings.aio.Worker(worker), [it.id for it in workers])
        at, tile = team.rank * length, np.full(length, team.rank)
        other = slice(length - at, 2 * length - at)
        plan = await team.plan(at, length, other, timeout=SECONDS)
        assert (await poll(lambda it: plan.run(tile, timeout=it)) == 1 - team.rank).all()
        return await poll(lambda it: team.put_global(tile, at, 2 * length, timeout=it))

    field, nothing = on_each(workers, lambda worker: asyncio.run(rank(worker)))
    assert nothing is None and list(field[::length]) == [0, 1]


@pytest.mark.parametrize("out", ["the same", "another"])
def test_a_run_in_place_that_timed_out_is_repeated_with_the_tile_that_it_had(a, b, c, beside, out):
    teams, field = teams_of(a, b, c), np.arange(3.0 * SIDE)
    plans = all_to_all(teams)
    early = beside(plans[1].run, field[SIDE:-SIDE], timeout=SECONDS)
    whole = np.zeros(3 * SIDE)
    # Rank 2's tile lies where the part of rank 1 is to go.
    whole[SIDE:-SIDE] = field[-SIDE:]
    with pytest.raises(moorings.Timeout):
        plans[2].run(whole[SIDE:-SIDE], out=whole, timeout=0.5)
    late = beside(plans[0].run, field[:SIDE], timeout=SECONDS)
    found = plans[2].run(whole[SIDE:-SIDE], out=whole if out == "the same" else None)
    assert np.array_equal([found, early.result(), late.result()], [field] * 3)


def test_a_short_try_that_finds_no_room_for_a_moment_leaves_the_run_to_be_repeated(start, connect):
    teams = teams_of(*map(connect, start(2, memory="32MiB").nodes))
    plans, tile = all_to_all(teams, 1 << 17), np.ones(1 << 17)
    hoard = fill_store(teams[0].worker)
    with pytest.raises(moorings.Timeout):
        plans[0].run(tile, timeout=0)
    hoard.clear()
    assert on_each(plans, lambda it: it.run(tile, timeout=SECONDS).all()) == [True, True]


def test_a_put_global_that_timed_out_with_a_wrong_tile_takes_no_other(a, b):
    teams = teams_of(a, b)
    with pytest.raises(moorings.Timeout):
        put_day(teams[1], None, timeout=0.1)
    with pytest.raises(moorings.Refused, match="unfinished"):
        put_day(teams[1], 2, timeout=1)
    for error in on_each(teams, lambda it: put_day(it, None if it.rank else 1)):
        assert "not a plain array" in str(error)
    assert set(on_each(teams, lambda it: put_day(it, 2))[0][...]) == {2}
