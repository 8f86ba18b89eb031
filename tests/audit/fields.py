"""A client's global arrays, and its part in teams that move a field from rows to columns."""

import contextlib
import functools
import os
import random

import numpy as np

import moorings

from .record import now
from .values import TIMEOUT, Label, contents, digest, ids, log_uniform, new_label, random_index

FILL = 7
RANKS, STEPS = 4, 4
SECONDS_PER_TEAM = 2


class Tiles(list):
    """Items that travel as one `GlobalArray`."""

    def __init__(self, field, layout):
        handles = {tuple(offset): handle for offset, handle in field.tiles}
        super().__init__((handles[offset], label) for offset, label in layout.items())
        self.field, self.layout = field, layout

    def __reduce__(self):
        return Tiles, (self.field, self.layout)


def put_field(life, until):
    """Gives a container's item. The tiles differ in size and order, and leave a gap."""
    layout, rows, items = {}, 0, []
    for _ in range(random.randint(2, 3)):
        nbytes = log_uniform(2_000, 400_000)
        for column in (0, 5):
            layout[rows, column, 0] = label = new_label(nbytes, 0.1, random.choice("CF"))
        rows += label.shape[0]
    del layout[random.choice(list(layout))]
    try:
        for label in layout.values():
            items.append(life.put(label))
        tiles = [(offset, handle) for offset, (handle, _) in zip(layout, items, strict=True)]
        with life.call("tile"):
            field = moorings.GlobalArray((rows, 10, 7), tiles, fill_value=FILL)
        return life.put(new_label(8, until, "nest"), Tiles(field, layout))
    finally:
        life.drop(items)


def read(life, tiles):
    rows = max(row + label.shape[0] for (row, _, _), label in tiles.layout.items())
    whole = np.full((rows, 10, 7), FILL, np.uint64)
    for (row, column, _), label in tiles.layout.items():
        whole[row : row + label.shape[0], column : column + 5] = contents(label)
    for _ in range(3):
        index = tuple(map(random_index, whole.shape))
        wanted = np.ascontiguousarray(whole[index])
        out = random.choice([None, np.zeros_like(wanted, order="F")])
        with life.call("read", values=ids(tiles), how=repr(index), wanted=digest(wanted)) as got:
            part = tiles.field.read(index, out=out, timeout=TIMEOUT)
            got.update(digest=digest(np.ascontiguousarray(part)))


class Teammate:
    """Whoever first comes to a turn picks its team. All take the turns in order."""

    def __init__(self, life, folder):
        self.life, self.folder = life, folder
        self.turn = int(life.process.connected / SECONDS_PER_TEAM) - 1

    def take_turn(self):
        life, card = self.life, self.folder / f"team-{self.turn}"
        life.is_over.wait(self.turn * SECONDS_PER_TEAM - now())
        peers = life.process.some_peers(RANKS)
        # A worker that connects after a turn would never know that it had been picked.
        is_late = life.process.is_ending or now() > (self.turn + 1) * SECONDS_PER_TEAM
        with contextlib.suppress(FileExistsError):
            card.symlink_to("nobody" if is_late else " ".join(id for _, id in peers))
        self.turn += 1
        if life.worker.id in (members := os.readlink(card).split()):
            self.transpose(members)

    def transpose(self, members):
        side, rank = [3, 20, 70][self.turn % 3], members.index(self.life.worker.id)
        own, shape = slice(rank * side, (rank + 1) * side), (len(members) * side,) * 2 + (7,)
        # It is made by its first call, since one that is left unused is refused on every rank.
        team = functools.cache(lambda: moorings.Team(self.life.worker, members))

        def make_plan(_):
            corner, wanted = (own.start, 0, 0), np.s_[:, own]
            return team().plan(corner, (side, *shape[1:]), wanted, timeout=TIMEOUT)

        plan = self.carry_through(make_plan, "plan", team=members)
        for step in range(STEPS):
            whole = contents(Label("C", (self.turn * STEPS + step) << 24, shape, 0, False))

            def run(got, whole=whole):
                columns = plan.run(whole[own], timeout=TIMEOUT)
                got.update(digest=digest(np.ascontiguousarray(columns)))

            wanted = digest(np.ascontiguousarray(whole[:, own]))
            self.carry_through(run, "transpose", team=members, step=step, wanted=wanted)
        if self.life.is_over.is_set():
            self.life.last_team = team, plan  # The others hear that it has gone only once it has.

    def carry_through(self, attempt, op, **sent):
        while not self.life.is_over.is_set():
            with (
                contextlib.suppress(moorings.Timeout, moorings.Unavailable),
                self.life.call(op, turn=self.turn, **sent) as got,
            ):
                return attempt(got)
