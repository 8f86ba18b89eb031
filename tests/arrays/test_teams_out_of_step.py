"""Ranks that skip calls, or make them late, never mix two fields."""

import asyncio
import contextlib
import gc
import itertools
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from typing import NamedTuple

import numpy as np
import pytest

import moorings
import moorings.aio
from arrays.test_teams import SECONDS, on_each
from support import await_empty, demand
from support.faults import paused
from support.open_bugs import demand_soon

SIDE = 9000


def teams_of(*workers, name=None):
    return [moorings.Team(worker, [it.id for it in workers], name=name) for worker in workers]


def put_day(team, day, timeout=SECONDS):
    tile = np.full(SIDE, day)
    return team.put_global(tile, team.rank * SIDE, team.size * SIDE, timeout=timeout)


def leave_unfinished(team, day):
    """A call whose put times out has not begun."""
    while True:
        with pytest.raises(moorings.Timeout) as raised:
            put_day(team, day, timeout=0.5)
        if "message" in str(raised.value):
            return


@pytest.mark.parametrize("with_the_late_rank", [False, True])
def test_a_new_team_gets_no_tile_that_was_meant_for_an_earlier_one(a, b, c, with_the_late_rank):
    first, late, last = teams_of(a, b, c)
    on_each([first, last], lambda team: leave_unfinished(team, 1))
    if with_the_late_rank:
        # A team that was never used would have the next refused.
        pytest.raises(moorings.Timeout, late.plan, 0, 1, None, timeout=0)
    teams = teams_of(a, b, c) if with_the_late_rank else teams_of(a, c)
    for day in 2, 3:
        field, *others = on_each(teams, lambda team, day=day: put_day(team, day))
        assert not any(others) and set(field[...]) == {day}


def test_an_unfinished_put_global_is_carried_on_only_with_the_same_tile(a, b):
    teams = teams_of(a, b)
    leave_unfinished(teams[1], 1)
    with pytest.raises(moorings.Refused, match="unfinished"):
        put_day(teams[1], 2, timeout=20)
    with pytest.raises(moorings.Refused, match="not a plain array"):
        put_day(teams[1], None, timeout=20)
    field, other = on_each(teams, lambda team: put_day(team, 1))
    assert other is None and set(field[...]) == {1}
    field.drop()
    await_empty(a)


def test_a_put_global_whose_backups_are_late_can_be_repeated(start, connect):
    own, backup = start(2).nodes
    teams = teams_of(connect(own), connect(own))
    on_each(teams, lambda team: put_day(team, 1))
    with paused(backup.pid):
        errors = on_each(teams, lambda team: put_day(team, 2, timeout=0.5))
    assert {type(error) for error in errors} <= {moorings.Timeout, moorings.Unavailable}, errors
    field, other = on_each(teams, lambda team: put_day(team, 2))
    assert other is None and set(field[...]) == {2}


def test_an_unfinished_plan_is_carried_on_only_with_the_same_boxes(a, b):
    teams = teams_of(a, b)
    with pytest.raises(moorings.Timeout):
        teams[0].plan(0, 1, slice(0, 1), timeout=1)
    with pytest.raises(moorings.Refused, match="unfinished"):
        teams[0].plan(0, 1, slice(1, 2), timeout=20)
    found = on_each(teams, lambda it: it.plan(it.rank, 1, slice(0, 1)).run([it.rank + 5]).item())
    assert found == [5, 5]


def test_two_fields_that_are_put_at_once_are_not_mixed(a, b):
    async def rank(worker):
        team = moorings.aio.Team(moorings.aio.Worker(worker), [a.id, b.id])

        def put(number, cut):
            start, stop = (0, cut, 10**6)[team.rank :][:2]
            return team.put_global(np.full(stop - start, number), start, 10**6, timeout=SECONDS)

        # The two ranks' puts end in opposite orders.
        return await asyncio.gather(put(1, 1), put(2, 10**6 - 1), return_exceptions=True)

    async def main():
        return await asyncio.gather(rank(a), rank(b))

    (field, refusal), (nothing, other_refusal) = asyncio.run(main())
    assert nothing is None and (field[...] == 1).all()
    assert all("another thread or task" in str(it) for it in (refusal, other_refusal))


def test_ranks_that_give_different_fill_values_are_refused(a, b):
    teams = teams_of(a, b)
    for error in on_each(teams, lambda it: it.put_global([1], it.rank, 3, fill_value=it.rank)):
        assert isinstance(error, moorings.Refused) and "fill value" in str(error)


@pytest.mark.parametrize("call", ["put_global", "run"])
def test_a_team_and_a_plan_that_are_given_up_let_go_of_what_had_come_for_them(a, b, c, call):
    teams = teams_of(a, b, c)
    plans = on_each(teams, lambda it: it.plan(it.rank * SIDE, SIDE, None if it.rank else np.s_[:]))
    if call == "put_global":
        leave_unfinished(teams[2], 1)
    else:
        pytest.raises(moorings.Timeout, plans[2].run, np.ones(SIDE), timeout=1)
    c.send(a, "behind its tiles")
    a.recv(timeout=SECONDS)
    del teams, plans
    gc.collect()
    await_empty(a)


def test_an_unfinished_run_is_carried_on_only_by_its_own_plan(a, b):
    teams = teams_of(a, b)
    one, other = (on_each(teams, lambda it: it.plan(it.rank, 1, np.s_[:])) for _ in range(2))
    pytest.raises(moorings.Timeout, one[0].run, [0], timeout=0.1)
    for call in lambda: other[0].run([0]), lambda: put_day(teams[0], 1):
        with pytest.raises(moorings.Refused, match="unfinished"):
            call()
    assert on_each([0, 1], lambda n: list(one[n].run([n], timeout=SECONDS))) == [[0, 1]] * 2


def test_letting_go_of_a_plan_whose_run_is_unfinished_ends_the_team(a, b):
    teams = teams_of(a, b)
    plans = on_each(teams, lambda it: it.plan(it.rank, 1, np.s_[:]))
    assert isinstance(on_each([0], lambda n: plans[n].run([0], timeout=0.1))[0], moorings.Timeout)
    del plans[0]
    a.send(b, "behind its news")
    b.recv(timeout=SECONDS)
    for error in on_each(teams, lambda it: put_day(it, 1)):
        assert isinstance(error, moorings.PeerGone) and "let go of a plan" in str(error)


def test_ranks_that_wait_in_a_circle_through_rank_0_are_refused(a, b, c):
    """Rank 0 waits for rank 1, which has passed that call by and waits for rank 2."""
    teams = teams_of(a, b, c)
    alone = on_each(teams, lambda it: it.plan(it.rank, 1, None))
    pair = on_each(teams, lambda it: it.plan(it.rank, 1, np.s_[1:] if it.rank else None))

    def rank(team):
        if team.rank != 1:
            return put_day(team, 1, 30)
        return [plans[1].run([1], timeout=30) for plans in (alone, pair)]

    for error in on_each(teams, rank):
        assert isinstance(error, moorings.Refused) and "another call" in str(error)


def test_a_rank_lets_go_of_a_tile_for_a_team_that_it_never_makes(a, b):
    team = moorings.Team(b, [a.id, b.id], name="skipped")
    leave_unfinished(team, 1)
    del team
    gc.collect()
    b.send(a, "behind its news")
    a.recv(timeout=SECONDS)
    await_empty(a)


def test_a_root_with_no_tile_can_give_the_fill_value(a, b):
    def put(team):
        return (
            team.put_global([1], 0, 2) if team.rank else team.put_global(None, 0, 2, fill_value=5)
        )

    assert on_each(teams_of(a, b), put)[0][...].tolist() == [1, 5]


@pytest.mark.parametrize("call", ["put_global", "run"])
def test_a_tile_that_comes_after_its_team_or_plan_was_given_up_is_let_go(a, b, call):
    teams = teams_of(a, b)
    if call == "put_global":
        # Rank 1 hears of the drop only when its tile has left.
        leave_unfinished(teams[1], 1)
        del teams[0]
    else:
        wanted = np.s_[:], None
        plans = on_each(teams, lambda it: it.plan(it.rank * SIDE, SIDE, wanted[it.rank]))
        del plans[0]
        gc.collect()
        with pytest.raises(moorings.Timeout):
            plans.pop().run(np.ones(SIDE), timeout=1)
    gc.collect()
    b.send(a, "behind its tile")
    a.recv(timeout=SECONDS)
    await_empty(a)


def test_a_tile_that_is_sent_before_its_rank_hears_of_the_drop_is_let_go(cluster, a, b):
    teams = teams_of(a, b)
    on_each(teams, lambda it: it.plan(it.rank * SIDE, SIDE, None if it.rank else np.s_[:]))
    with paused(cluster.nodes[0].pid):
        del teams[0]
        gc.collect()
        with pytest.raises(moorings.Timeout):
            teams.pop().put_global(np.ones(SIDE), SIDE, 2 * SIDE, timeout=4)
    gc.collect()
    await_empty(a)


# Seeded programs that misuse teams. No result mixes two calls, and no rank waits for good.
#
# `TEAM_PROGRAMS` sets how many each test plays, up to 520.

SEEDS = range(int(os.environ.get("TEAM_PROGRAMS", "60")))
HURRIED, FOR_GOOD = 0.2, 60
# Large enough to be stored, so that a part which nobody takes shows as a leak.
SEEDED_SIDE = 2100
SLIPS = "spare", "skip", "repeated plan"


class Step(NamedTuple):
    """Every rank makes a team for it. The tuples have an item for each rank."""

    stamp: int
    has_plan: bool
    is_hurried: bool  # Its calls are given up after a moment.
    slips: tuple[str | None, ...]
    keeps: tuple[bool, ...]  # The team, and any spare.
    delays: tuple[float, ...]
    in_threads: tuple[bool, ...]


def steps_of(rng, size, is_named):
    possible = rng.choice([SLIPS, SLIPS, SLIPS[-1:]])
    for stamp in range(6):
        is_early = stamp < 4
        slips, keeps, delays, in_threads = zip(
            *(
                (
                    rng.choice(possible) if is_early and rng.random() < 0.15 else None,
                    rng.random() < 0.5,
                    rng.choice([0, 0, 0.5, 1.6]) * HURRIED * is_early,
                    rng.random() < 0.3,
                )
                for _ in range(size)
            ),
            strict=True,
        )
        # A rank that keeps a team may yet use it, unless it goes on to a later one of that name.
        may_yet_come = is_named and ("skip", True) in zip(slips, keeps, strict=True)
        is_hurried = may_yet_come or (is_early and rng.random() < 0.3)
        yield Step(stamp, rng.random() < 0.5, is_hurried, slips, keeps, delays, in_threads)


def stamps_in(result):
    return set() if result is None else set(np.unique(result[...]).tolist())


def take(step, team):
    """The stamps in this rank's result, or its error."""
    rank, timeout = team.rank, HURRIED if step.is_hurried else FOR_GOOD
    tile, near = (
        np.full(SEEDED_SIDE, step.stamp),
        np.s_[max(rank - 1, 0) * SEEDED_SIDE : (rank + 2) * SEEDED_SIDE],
    )
    time.sleep(step.delays[rank])
    try:
        if not step.has_plan:
            return stamps_in(
                team.put_global(tile, rank * SEEDED_SIDE, team.size * SEEDED_SIDE, timeout=timeout)
            )
        for _ in range(1 + (step.slips[rank] == "repeated plan")):
            plan = team.plan(rank * SEEDED_SIDE, SEEDED_SIDE, near, timeout=timeout)
        return stamps_in(plan.run(tile, timeout=timeout))
    except moorings.Error as error:
        return error.with_traceback(None)


def play_steps(worker, ids, steps, is_named, kept):
    rank, outcomes = ids.index(worker.id), {}
    with ThreadPoolExecutor(len(steps)) as threads:
        for step in steps:
            name = f"step {step.stamp}" if is_named else None
            for _ in range(1 + (step.slips[rank] == "spare")):
                team = moorings.Team(worker, ids, name=name)
                kept += [team] * step.keeps[rank]
            if step.slips[rank] != "skip":
                outcomes[step] = threads.submit(take, step, team)
                if not step.in_threads[rank]:
                    outcomes[step].result()
            del team
    return {step: outcome.result() for step, outcome in outcomes.items()}


def check_steps(seed, workers):
    rng, is_named, kept = random.Random(seed), seed % 2 == 1, []
    workers = workers[: rng.choice([2, 3])]
    steps, ids = [*steps_of(rng, len(workers), is_named)], [it.id for it in workers]
    ranks = on_each(workers, lambda it: play_steps(it, ids, steps, is_named, kept))
    has_unused = False
    for step in steps:
        has_unused = (has_unused and not is_named) or bool({"spare", "skip"} & {*step.slips})
        for outcome in (rank[step] for rank in ranks if step in rank):
            story = seed, step, outcome
            if isinstance(outcome, set):
                assert outcome <= {step.stamp} and not has_unused, story
            elif not step.is_hurried:
                assert isinstance(outcome, moorings.Refused | moorings.PeerGone), story
                assert has_unused or any(step.slips), story
                assert not has_unused or "a new name" in str(outcome), story
        if isinstance(roots := ranks[0].get(step), set):
            assert roots == {step.stamp}, (seed, step)


def check_calls(seed, workers):
    """One team has sparse plans, and some ranks leave out, repeat or swap a call."""
    rng, ids = random.Random(seed), [it.id for it in workers]
    givers = [[rng.choice([None, *range(len(ids))]) for _ in ids] for _ in range(3)]
    calls = [rng.choice([0, 1, 2, "put_global"]) for _ in range(5)]
    programs = [calls.copy() for _ in ids]
    for program in rng.choices(programs, k=seed % 4):
        at = rng.randrange(len(program))
        program[at : at + 2] = rng.choices(program[at : at + 2], k=rng.randint(1, 3))
    # No rank lets go, which would end the others' waits. So all have to make as many calls.
    programs = [(program + ["put_global"] * 12)[:12] for program in programs]
    teams = [moorings.Team(worker, ids) for worker in workers]

    def rank(team):
        at, plans = team.rank * SEEDED_SIDE, []
        for giver in (each[team.rank] for each in givers):
            wanted = (
                None if giver is None else np.s_[giver * SEEDED_SIDE : (giver + 1) * SEEDED_SIDE]
            )
            plans += [team.plan(at, SEEDED_SIDE, wanted, timeout=FOR_GOOD)]
        for number, call in enumerate(programs[team.rank]):
            stamp = 10 * number + (call if isinstance(call, int) else 9)
            if call == "put_global":
                tile = np.full(SEEDED_SIDE, stamp)
                result = team.put_global(tile, at, team.size * SEEDED_SIDE, timeout=FOR_GOOD)
            else:
                result = plans[call].run(np.full(SEEDED_SIDE, stamp), timeout=FOR_GOOD)
            assert stamps_in(result) <= {stamp}, (seed, programs)

    for error in filter(None, on_each(teams, rank)):
        assert isinstance(error, moorings.Refused) and "another call" in str(error), (seed, error)
        assert any(program != programs[0] for program in programs), (seed, error)


@pytest.mark.parametrize("check", [check_steps, check_calls], ids=["teams", "calls"])
def test_no_result_is_mixed_and_no_rank_waits_for_good(cluster, connect, check):
    workers = [connect(cluster.nodes[n % 3]) for n in range(40)]
    # No two programs have the same first two ranks, so none has another's teams.
    pairs = random.Random(0).sample(
        [(at, by) for at in range(40) for by in range(1, 14)], len(SEEDS)
    )
    lists = [[workers[(at + rank * by) % 40] for rank in range(4)] for at, by in pairs]
    with ThreadPoolExecutor(30) as pool:
        list(pool.map(check, SEEDS, lists))

    def is_empty():
        gc.collect()
        for worker in workers:
            with contextlib.suppress(moorings.Timeout):
                worker.recv(timeout=0)
        return not workers[0].stats()["values"]

    demand_soon(is_empty, 30, "a part is still stored")


# Bug 4063: ranks that make the same teams never get a mixed array, whatever they skip.

TIMEOUT = 0.2
DAYS = 1, 2, 3


class Program(NamedTuple):
    skipper: int | None  # This rank makes the first day's teams, and no call in them.
    keeps_teams: bool
    fields: tuple[int, ...]  # Each has a team for each day.
    gives_steps: bool
    delays: tuple[float, float]  # Before each rank's first call, in timeouts.


PROGRAMS = [
    Program(*choices)
    for choices in itertools.product(
        [None, 0, 1],
        [False, True],
        [(100,), (100, 200)],
        [False, True],
        [(0, 0), (0.5, 0), (0, 0.5), (1.5, 0), (0, 1.5)],
    )
]


def play_program(program, worker, ids):
    """What each call gave this rank: an array as a list, None, or an error as text."""
    kept, got = [], []
    for day, field in itertools.product(DAYS, program.fields):
        team = moorings.Team(worker, ids)
        kept += [team] * program.keeps_teams
        if (day, team.rank) == (1, program.skipper):
            continue
        if not got:
            time.sleep(program.delays[team.rank] * TIMEOUT)
        step = day if program.gives_steps else None
        timeout = TIMEOUT if day == 1 else 60 if program.skipper is None else 2 * TIMEOUT
        try:
            array = team.put_global([field + day], team.rank, 2, step=step, timeout=timeout)
            got.append(None if array is None else array[...].tolist())
        except (moorings.Timeout, moorings.PeerGone, moorings.Refused) as error:
            got.append(repr(error))
    return got


def test_ranks_that_make_the_same_teams_never_mix_them(cluster):
    def root_of(program):
        with (
            moorings.connect(cluster.nodes[0].address) as a,
            moorings.connect(cluster.nodes[1].address) as b,
            ThreadPoolExecutor(2) as ranks,
        ):
            return list(ranks.map(lambda it: play_program(program, it, [a.id, b.id]), [a, b]))[0]

    with ThreadPoolExecutor(24) as pool:
        results = dict(zip(PROGRAMS, pool.map(root_of, PROGRAMS), strict=True))
    for program, got in results.items():
        assert all(it[0] == it[1] for it in got if isinstance(it, list)), (program, got)
        if program.skipper is None:
            right = [[field + day] * 2 for day in DAYS[1:] for field in program.fields]
            assert got[len(program.fields) :] == right, program


# Bug 3362: a rank with no step lets the others' steps differ.


def gather_beside_a_collector(*workers, control=False):
    def gather(rank, call):
        team = moorings.Team(workers[rank], [it.id for it in workers])
        tile, at, step = ([rank], rank - 1, rank) if rank else (None, None, 1 if control else None)
        try:
            if call == "put_global":
                got = team.put_global(tile, at, 2, step=step, timeout=10)
            else:
                plan = team.plan(at, 1 if rank else None, None if rank else np.s_[:], timeout=10)
                got = plan.run(tile, out=None if rank else np.zeros(2, int), step=step, timeout=10)
        except moorings.Refused:
            return None
        return None if rank else f"{call} joined steps {got[...]}"

    with ThreadPoolExecutor(3) as pool:
        got = [list(pool.map(gather, range(3), [call] * 3)) for call in ("put_global", "run")]
    return [each[0] for each in got if each[0]]


def test_steps_are_compared_though_the_collector_gives_none(a, b, c):
    wrong = gather_beside_a_collector(a, b, c)
    demand(not wrong, wrong)


# Bug 3361: a second team that is made late is mixed with the first.

SST, SALT = 15, 35


def make_a_second_team_late(a, b, control=False):
    """Each rank puts one field in a thread, and the other itself, with a team for each."""
    ids, arrays, is_late = [a.id, b.id], [], threading.Event()

    def put(team, field):
        if (team.rank, field) == (0, SST):
            is_late.wait(10)  # This thread is slow to begin.
        with contextlib.suppress(moorings.Timeout, moorings.PeerGone):
            array = team.put_global([field], team.rank, 2, timeout=6)
            if array is not None:
                arrays.append(array[...].tolist())

    def put_both(worker):
        with ThreadPoolExecutor(1) as pool:
            first = moorings.Team(worker, ids)
            second = moorings.Team(worker, ids) if control else None
            output = pool.submit(put, first, SST)
            if worker is b:
                wait([output], 2)  # This rank has other work first.
                is_late.set()
            put(second or moorings.Team(worker, ids), SALT)
            output.result()

    def rank(worker):
        try:
            put_both(worker)
        except moorings.Refused as error:
            arrays.append(str(error))
            put_both(worker)

    with ThreadPoolExecutor(2) as ranks:
        list(ranks.map(rank, [a, b]))
    return sorted(arrays, key=str) != [[SST, SST], [SALT, SALT]] and f"they got {arrays}"


def test_a_rank_may_make_its_second_team_late(a, b):
    wrong = make_a_second_team_late(a, b)
    demand(not wrong, wrong)
