"""Seeded programs that misuse teams. No result mixes two calls, and no rank waits for good.

`TEAM_PROGRAMS` sets how many each test plays, up to 520.
"""

import contextlib
import gc
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import numpy as np
import pytest

import moorings
from api.test_teams import on_each
from support.open_bugs import demand_soon

SEEDS = range(int(os.environ.get("TEAM_PROGRAMS", "60")))
HURRIED, FOR_GOOD = 0.2, 60
# Large enough to be stored, so that a part which nobody takes shows as a leak.
SIDE = 2100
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
    tile, near = np.full(SIDE, step.stamp), np.s_[max(rank - 1, 0) * SIDE : (rank + 2) * SIDE]
    time.sleep(step.delays[rank])
    try:
        if not step.has_plan:
            return stamps_in(team.put_global(tile, rank * SIDE, team.size * SIDE, timeout=timeout))
        for _ in range(1 + (step.slips[rank] == "repeated plan")):
            plan = team.plan(rank * SIDE, SIDE, near, timeout=timeout)
        return stamps_in(plan.run(tile, timeout=timeout))
    except moorings.Error as error:
        return error.with_traceback(None)


def play(worker, ids, steps, is_named, kept):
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
    ranks = on_each(workers, lambda it: play(it, ids, steps, is_named, kept))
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
        at, plans = team.rank * SIDE, []
        for giver in (each[team.rank] for each in givers):
            wanted = None if giver is None else np.s_[giver * SIDE : (giver + 1) * SIDE]
            plans += [team.plan(at, SIDE, wanted, timeout=FOR_GOOD)]
        for number, call in enumerate(programs[team.rank]):
            stamp = 10 * number + (call if isinstance(call, int) else 9)
            if call == "put_global":
                tile = np.full(SIDE, stamp)
                result = team.put_global(tile, at, team.size * SIDE, timeout=FOR_GOOD)
            else:
                result = plans[call].run(np.full(SIDE, stamp), timeout=FOR_GOOD)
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
