"""A rank of tests/arrays/test_repeated_calls.py, which describes its orders.

It repeats a call as the guide says, and gives no `step=`, so only the team keeps it in step.
"""

import asyncio
import contextlib
import functools
import random
import signal
import sys
import traceback

import numpy as np

import moorings
import moorings.aio

SIDE = 60
IS_ASYNC = sys.argv[1] == "asyncio"


class Alarm(Exception):
    pass


def interrupt_a_call(_, frame):
    """Anywhere else, only the program could know whether its call had returned."""
    modules = {it.f_globals["__name__"] for it, _ in traceback.walk_stack(frame)}
    if modules & {"moorings._collectives._teams", "moorings._collectives._plans"}:
        raise Alarm


async def carry_on(rng, call, *given, **options):
    while True:
        seconds = rng.choice([0, 1e-5, 1e-4, 1e-3, 0.01, 0.2]) * rng.uniform(1, 3)
        limit = rng.choice(["timeout", "interruption", "none"])
        attempt = functools.partial(
            call, *given, **{"timeout": seconds if limit == "timeout" else None} | options
        )
        try:
            if IS_ASYNC:
                async with asyncio.timeout(seconds if limit == "interruption" else None):
                    return await attempt()
            signal.setitimer(signal.ITIMER_REAL, seconds if limit == "interruption" else 0)
            return attempt()
        except (Alarm, TimeoutError, moorings.Timeout, moorings.Unavailable):
            pass


def fill_store(hoard):
    for size in 1 << 20, 1 << 14:
        with contextlib.suppress(moorings.StoreFull, moorings.Timeout, moorings.Unavailable):
            while True:
                hoard.append(worker.create(size, "u1", timeout=0.1))


async def cycle(team, rng, steps, fault, when, hoard):
    call, width = functools.partial(carry_on, rng), team.size * SIDE
    own = slice(team.rank * SIDE, (team.rank + 1) * SIDE)
    near = slice(max(own.start - 1, 0), own.stop + 1)
    there = await call(team.plan, (own.start, 0), (SIDE, width), np.s_[:, own])
    halo = await call(team.plan, (own.start, 0), (SIDE, width), near)
    for step in steps:
        trouble, tile = step == when and fault, np.full((SIDE, width), float(step))
        if fault == "full" and step >= when:
            # At every step, since the parts that were on their way leave room behind them.
            fill_store(hoard)
            call = functools.partial(carry_on, rng, timeout=0.5)
        assert (await call(there.run, tile[1:] if trouble == "tile" else tile) == step).all()

        padded = np.full(halo.shape, -1.0)
        inner = padded[own.start - near.start :][:SIDE]
        inner[...] = step
        assert (await call(halo.run, inner, out=padded) == step).all()

        root = -1 if trouble == "root" else step % team.size
        try:
            field = await call(team.put_global, tile, (own.start, 0), (width, width), root=root)
        except moorings.Refused as error:
            if "is not a rank" not in str(error):
                raise
            continue
        assert (field is not None) == (root == team.rank)
        if field is not None:
            with field:
                assert (field[...] == step).all()


signal.signal(signal.SIGALRM, interrupt_a_call)
with moorings.connect() as worker:
    print(worker.id, flush=True)
    for line in sys.stdin:
        seed, first, last, fault, when, _, *ids = line.split()
        team, hoard = (
            (
                moorings.aio.Team(moorings.aio.Worker(worker), ids)
                if IS_ASYNC
                else moorings.Team(worker, ids)
            ),
            [],
        )
        try:
            steps = range(int(first), int(last))
            asyncio.run(cycle(team, random.Random(seed), steps, fault, int(when), hoard))
            outcome = "done"
        except (
            moorings.PeerGone,
            moorings.Refused,
            moorings.StoreFull,
            moorings.NotSaved,
        ) as error:
            outcome = f"{type(error).__name__} {error}"
        hoard.clear()
        print(outcome, flush=True)
