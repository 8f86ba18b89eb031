"""An ocean in bands of rows and an atmosphere in bands of columns, which exchange heat every day.

    moorings run --hosts 3 --checkpoint saves -- mpirun -n 5 python -m mpi4py coupled.py --until 900

Send `moorings run` a SIGUSR1 at any moment, and run it again with any number of hosts, and two or
more ranks. It goes on from its last whole day, and ends with the bits of an unbroken run.
"""

import argparse
import hashlib
from typing import Any

import numpy as np

import moorings
import moorings.mpi

SHAPE = 180, 360
SUNSHINE = 30 * np.cos(np.linspace(-1.5, 1.5, SHAPE[0]))[:, None] * np.ones(SHAPE)


class Model:
    """One field, cut into bands along an axis. Every rank has this, even with no band of it."""

    def __init__(self, team: moorings.mpi.Team, ranks: range, axis: int, mixing: float) -> None:
        self.team, self.mixing, self.is_mine = team, mixing, team.rank in ranks
        self.box: Any = None
        self.offset: Any = None
        self.shape: Any = None
        self.tile: Any = None
        wider = None
        if self.is_mine:
            at, bounds = ranks.index(team.rank), [(0, length) for length in SHAPE]
            bounds[axis] = SHAPE[axis] * at // len(ranks), SHAPE[axis] * (at + 1) // len(ranks)
            self.box = tuple(slice(*each) for each in bounds)
            self.offset = tuple(start for start, _ in bounds)
            self.shape = tuple(stop - start for start, stop in bounds)
            edges = list(zip(bounds, SHAPE, strict=True))
            wider = tuple(
                slice(max(start - 1, 0), min(stop + 1, end)) for (start, stop), end in edges
            )
            self.walls = [(int(start == 0), int(stop == end)) for (start, stop), end in edges]
        self.to_halos = self.plan(wider)

    def plan(self, wanted: Any) -> Any:
        return self.team.plan(self.offset, self.shape, wanted)

    def step(self, other: Any) -> None:
        """Mixes each cell with its neighbours, and draws it to the sun and the other model."""
        wide = self.to_halos.run(self.tile)
        if self.is_mine:
            wide = np.pad(wide, self.walls, "edge")
            around = (wide[:-2, 1:-1] + wide[2:, 1:-1] + wide[1:-1, :-2] + wide[1:-1, 2:]) / 4
            heating = 0.05 * (other - self.tile) + 0.001 * (SUNSHINE[self.box] - self.tile)
            self.tile = self.tile + self.mixing * (around - self.tile) + heating

    def whole(self) -> Any:
        return self.team.put_global(self.tile, self.offset, SHAPE)


def run(team: moorings.mpi.Team, until: int) -> None:
    ocean = Model(team, range(team.size // 2), axis=0, mixing=0.1)
    air = Model(team, range(team.size // 2, team.size), axis=1, mixing=0.8)
    upward, downward = ocean.plan(air.box), air.plan(ocean.box)
    try:
        state = team.worker.lookup("state")
    except moorings.NotFound:
        first = np.random.default_rng(7).normal(15, 5, (2, *SHAPE))
        state = {"day": 0, "ocean": first[0], "air": first[1]}
    # A global array is indexed like NumPy's, however the last run had cut it.
    mine, name = (ocean, "ocean") if ocean.is_mine else (air, "air")
    mine.tile, other = state[name][mine.box], np.empty(mine.shape)

    for day in range(state["day"] + 1, until + 1):
        upward.run(ocean.tile, out=other if air.is_mine else None)
        downward.run(air.tile, out=other if ocean.is_mine else None)
        ocean.step(other)
        air.step(other)
        state = {"day": day, "ocean": ocean.whole(), "air": air.whole()}
        if team.rank == 0:
            # As one object, so that a run that is stopped at any moment leaves a whole day.
            team.worker.publish("state", state)
            print("day", day, flush=True)

    if team.rank == 0:
        digest = hashlib.sha256(state["ocean"][:].tobytes() + state["air"][:].tobytes())
        print(f"after {state['day']} days, the fields' SHA-256 is {digest.hexdigest()}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description="A coupled model that can be stopped at any moment."
    )
    parser.add_argument("--until", type=int, default=900, metavar="DAY")
    until = parser.parse_args().until
    with moorings.mpi.connect() as team:
        if team.size < 2:
            parser.error("each model needs a rank, so start at least two with mpirun")
        run(team, until)
