"""A rank of tests/streams/test_team_writers.py. It writes until its writer ends.

It stops its own calls at random, and gives no `step=`, so only the writer keeps it in step.
It prints each step that a flush has confirmed, and then its error.
"""

import contextlib
import itertools
import random
import signal
import sys
import traceback

import numpy as np

import moorings


class Alarm(Exception):
    pass


def interrupt_a_write(_, frame):
    """Anywhere else, only the program could know whether its call had returned."""
    calls = {moorings.TeamWriter.write.__code__, moorings.TeamWriter.flush.__code__}
    if any(it.f_code in calls for it, _ in traceback.walk_stack(frame)):
        raise Alarm


def carry_on(call, *given):
    while True:
        seconds = rng.choice([0, 1e-5, 1e-4, 1e-3, 0.01, 0.2]) * rng.uniform(1, 3)
        limit = rng.choice(["timeout", "interruption", "none"])
        with contextlib.suppress(Alarm, moorings.Timeout, moorings.Unavailable):
            signal.setitimer(signal.ITIMER_REAL, seconds if limit == "interruption" else 0)
            return call(*given, timeout=seconds if limit == "timeout" else None)


rank, size, first = map(int, sys.argv[1:])
rng = random.Random(first + rank)
signal.signal(signal.SIGALRM, interrupt_a_write)
try:
    team = moorings.Team.join(moorings.connect(), f"model {first}", rank, size)
    out = team.writer("ocean", keep=3, cursors=["out"])
    for step in itertools.count(first):
        width = [10, 5_000, 60_000][step // 4 % 3]
        tiles = [np.full((1, width), step), np.full((1, 3), -step)]
        fields = {
            name: moorings.Tile(tile, (rank, 0), (size, tile.size))
            for name, tile in zip("ab", tiles, strict=True)
        }
        carry_on(out.write, fields | {"step": step})
        if step % 5 == 0:
            carry_on(out.flush)
            print(step, flush=True)
except moorings.Error as error:
    signal.setitimer(signal.ITIMER_REAL, 0)
    print(type(error).__name__, error, flush=True)
