"""A collective call is over only when it returns, and a repeat carries it on."""

import asyncio
import contextlib
import os
import random
import select
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import moorings
import moorings.aio
from arrays.test_teams import on_each
from arrays.test_teams_out_of_step import SIDE, put_day, teams_of
from support import MB, WrongAnswer, await_empty, demand
from support.faults import paused
from support.network import cut_off, heal, isolated
from support.toolchain import PROGRAMS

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


# A team's call that is repeated after each timeout, while only its backups lack room.

# A put gives up on room after 20 s.
SOON_ENOUGH = 26


@pytest.mark.slow
def test_a_repeated_put_global_raises_once_its_backup_has_found_no_room(start, connect):
    cluster = start(2, memory="16MiB")
    # Drafts, since backups would move to the new host and leave room.
    held = [connect(node).create(12 * MB, "u1") for node in cluster.nodes]
    worker = connect(cluster.add_node(memory="256MiB"))
    team, tile = moorings.Team(worker, [worker.id]), np.ones(MB)
    deadline = time.monotonic() + SOON_ENOUGH
    with pytest.raises(moorings.StoreFull):
        while time.monotonic() < deadline:
            with contextlib.suppress(moorings.Timeout):
                team.put_global(tile, (0,), tile.shape, timeout=1)
        raise WrongAnswer(f"it still times out, beside {len(held)} drafts that leave no room")


@pytest.mark.slow
def test_it_raises_as_soon_if_its_put_fails_between_two_tries(start, connect):
    cluster = start(2, memory="16MiB")
    held = [connect(node).create(12 * MB, "u1") for node in cluster.nodes]
    worker = connect(cluster.add_node(memory="256MiB"))
    team, tile = moorings.Team(worker, [worker.id]), np.ones(MB)
    with pytest.raises(moorings.Timeout):
        team.put_global(tile, (0,), tile.shape, timeout=1)
    time.sleep(22)
    with pytest.raises(moorings.StoreFull):
        team.put_global(tile, (0,), tile.shape, timeout=10)
    assert len(held) == 2


# Bug 3367: a repeat with the same padded tile is refused.


def repeat_with_a_padded_tile(a, b, control=False):
    cells = np.zeros((50, 50), np.dtype([("land", "u1"), ("sst", "f8")], align=not control))
    team, tile = moorings.Team(b, [a.id, b.id]), cells[1:-1, 1:-1]
    for number in range(10):
        try:
            team.put_global(tile, (0, 0), tile.shape, timeout=0.1)
        except moorings.Timeout:
            [np.full(tile.nbytes, number + 1, "u1") for _ in range(20)]  # Other work.
        except moorings.Refused as error:
            return f"repeat {number} raised: {error}"
    return None


def test_a_put_global_of_padded_records_can_be_repeated(a, b):
    wrong = repeat_with_a_padded_tile(a, b)
    demand(not wrong, wrong)


def test_a_repeated_run_may_differ_in_its_padding_but_in_no_field(a, b):
    cell = np.dtype([("land", "u1"), ("sst", "f8")], align=True)
    tile = np.zeros(3, [("layers", cell, 2)])
    plans = on_each(teams_of(a, b), lambda it: it.plan(3 * it.rank, 3, np.s_[:]))
    pytest.raises(moorings.Timeout, plans[0].run, tile, timeout=0.1)
    tile.view("u1")[1::16] = 7
    pytest.raises(moorings.Timeout, plans[0].run, tile, timeout=0.1)
    for name in cell.names:
        tile["layers"][name][2, 1] = 1
        with pytest.raises(moorings.Refused, match="unfinished"):
            plans[0].run(tile, timeout=0.1)
        tile["layers"][name][2, 1] = 0


# Bug 4143: a rank repeats a `plan` that had returned, as after a signal just behind it.


def repeat_a_finished_plan(a, b, control=False):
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
    wrong = repeat_a_finished_plan(a, b)
    demand(not wrong, wrong)


# Rank processes run two plans and `put_global` at every step, through seeded faults.
#
# Each stamps its tiles with the step, exits if a result has any other, and stops its own calls at
# random with timeouts, signals or cancellations. It prints its id, and then takes orders of one
# line:
#
# seed, first step, last step, its own fault, that fault's step, the team's size, and the ids
#
# For each it makes a new team, and answers "done" or the error that ended the team.

PROCESS_SECONDS, STEPS = 90, 12
# What each rank may answer. A team that is to end is given steps without end.
OUTCOMES = {
    "pauses": {"done"},
    "root": {"done"},
    "tile": {"Refused"},
    "full": {"Refused", "StoreFull"},
    "kill": {"PeerGone"},
}


class Rank:
    def __init__(self, stack, words, env):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self.process = stack.enter_context(subprocess.Popen(words, env=env, text=True, **pipes))
        stack.callback(self.process.kill)
        self.id = self.hear()

    def hear(self):
        assert select.select([self.process.stdout], [], [], PROCESS_SECONDS)[0], (
            "a rank waits for good"
        )
        answer = self.process.stdout.readline().strip()
        assert answer, f"a rank has exited with {self.process.wait()}"
        return answer


def step_through_faults(cluster, watcher, programs, settings, seed):
    rng, size, first = random.Random(seed), len(programs), 0
    with contextlib.ExitStack() as stack:

        def start(rank):
            node = {"MOORINGS_NODE": cluster.nodes[rank % 3].address}
            return Rank(stack, programs[rank], os.environ | settings | node)

        ranks = [*map(start, range(size))]
        for fault in rng.sample(list(OUTCOMES), counts=[2, 2, 3, 1, 3], k=11):
            # Only Python's ranks fill their stores, and they come first.
            victim, when = rng.randrange(2 if fault == "full" else size), rng.randrange(STEPS)
            first += 1000
            last = first + STEPS if "done" in OUTCOMES[fault] else 10**9
            for number, rank in enumerate(ranks):
                own = fault if number == victim else "none"
                order = rng.randrange(60_000), first, last, own, first + when, size
                print(*order, *(it.id for it in ranks), file=rank.process.stdin, flush=True)
            pids = [it.process.pid for it in ranks] + [node.pid for node in cluster.nodes]
            for _ in range(4 if fault == "pauses" else rng.randrange(2)):
                time.sleep(rng.uniform(0, 0.02))
                with paused(rng.choice(pids)):
                    time.sleep(rng.uniform(0, 0.3))
            if fault == "kill":
                time.sleep(rng.uniform(0, 0.05))
                ranks[victim].process.kill()
            answers = [it.hear() for n, it in enumerate(ranks) if (fault, n) != ("kill", victim)]
            assert {it.split()[0] for it in answers} <= OUTCOMES[fault], (fault, victim, answers)
            await_empty(watcher)
            if fault == "kill":
                ranks[victim] = start(victim)


def pythons(*kinds):
    return [[sys.executable, PROGRAMS / "stepping.py", kind] for kind in kinds]


@pytest.mark.parametrize("seed", range(int(os.environ.get("TEAM_SEEDS", "2"))))
def test_python_ranks_mix_no_steps_and_never_wait_for_good(start, connect, seed):
    cluster, programs = start(3, memory="32MiB"), pythons(*["blocking", "asyncio"] * 2, "blocking")
    step_through_faults(cluster, connect(cluster.nodes[0]), programs, {}, seed)


@pytest.mark.parametrize("seed", range(int(os.environ.get("TEAM_SEEDS", "1"))))
def test_nor_do_ranks_in_c_and_fortran(start, connect, tools, tmp_path_factory, seed):
    c = tools.compile_c(PROGRAMS / "stepping.c", tmp_path_factory.mktemp("c"))
    fortran = tools.compile_fortran(PROGRAMS / "stepping.f90", tmp_path_factory.mktemp("fortran"))
    cluster = start(3, memory="32MiB")
    programs = [*pythons("blocking", "asyncio"), [c], [fortran], [c], [fortran]]
    step_through_faults(cluster, connect(cluster.nodes[0]), programs, tools.settings, seed)


# Bug 3725: late news has a sound team refused.


def put(team, value, timeout=8):
    """The root's array as a list, None on another rank, or the error as text."""
    try:
        array = team.put_global([value], team.rank, team.size, timeout=timeout)
    except moorings.Error as error:
        return repr(error)
    return None if array is None else array[...].tolist()


def put_with_late_news(control=False):
    with moorings.LocalCluster(3, memory="64MiB") as cluster, ThreadPoolExecutor(4) as pool:
        a, b, c = (moorings.connect(node.address) for node in cluster.nodes)
        ids = [a.id, b.id, c.id]

        def in_turn(worker):
            return [put(moorings.Team(worker, ids), field) for field in (15, 35)]

        root, _ = pool.submit(in_turn, a), pool.submit(in_turn, b)
        first, second = moorings.Team(c, ids), moorings.Team(c, ids)
        pool.submit(put, second, 35)
        time.sleep(1)
        if not control:
            cut_off([cluster.nodes[1]], [cluster.nodes[2]])
        pool.submit(put, first, 15)
        time.sleep(0.1)
        if not control:
            heal()
        got = root.result()
    return got != [[15] * 3, [35] * 3] and f"the root got {got}"


@isolated
def test_a_team_whose_call_has_finished_is_no_spare(tmp_path):
    wrong = put_with_late_news()
    demand(not wrong, wrong)
