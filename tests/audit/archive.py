"""A client's saves and loads, and the judge's checks of them.

A round publishes versions 0 to 6 under three names in turn. It saves while 3 to 5 are being
published, so a save of one moment has three versions in a row, and never 6.
"""

import contextlib
import random
import uuid
from concurrent.futures import ThreadPoolExecutor
from math import inf

import numpy as np

import moorings

from . import fields
from .history import grouped
from .names import UNDECIDED
from .values import MB, TIMEOUT, Cancelled, digest, log_uniform, new_label


def names_of(slot):
    return [f"archive/{slot}/{number}" for number in range(3)]


class Archivist:
    def __init__(self, life, folder):
        slot = life.process.slot
        self.life, self.worker, self.names = life, life.worker, names_of(slot)
        self.prefix, self.directory = f"archive/{slot}/", folder / f"saves-{slot}"

    def load_and_save(self):
        """The load comes first, so it also follows a save that failed, or whose worker died."""
        if self.life.is_over.wait(random.uniform(0, 5)) or self.life.process.is_ending:
            return
        with contextlib.suppress(moorings.NotFound):
            self.load()
        self.save(uuid.uuid4().hex[:12])

    def publish(self, round, numbers):
        for number in numbers:
            if number % 3:
                item = self.life.put(new_label(log_uniform(1, 4 * MB), 0.1))
            else:
                item = fields.put_field(self.life, 0.1)
            try:
                self.life.publish([item], self.names[number % 3], f"{round} {number}")
            except moorings.Error:
                self.life.drop([item])
                raise

    def save(self, round):
        """A fifth are given up very soon, and a fifth wait long enough for an expulsion."""
        self.publish(round, range(3))
        timeout = random.choice([random.uniform(0, 0.03), TIMEOUT, TIMEOUT, TIMEOUT, 45])
        with ThreadPoolExecutor(1) as pool:
            meanwhile = pool.submit(self.publish, round, range(3, 6))
            with self.life.call("save", names=self.names, round=round, timeout=timeout):
                try:
                    self.worker.save(self.directory, self.prefix, timeout=timeout)
                except moorings.Timeout:
                    if timeout < TIMEOUT:
                        raise Cancelled from None
                    raise
        meanwhile.result()
        self.publish(round, [6])

    def load(self):
        load = uuid.uuid4().hex[:12]
        with self.life.call("load", names=self.names, load=load) as got:
            got.update(listed=self.worker.load(self.directory, timeout=TIMEOUT))
        for name in self.names:
            with self.life.call("inspect", name=name, load=load) as got:
                got["version"], [item] = self.worker.lookup(name)
                got["digests"] = self.digests(*item)

    @staticmethod
    def digests(handle, label):
        """Of the value, or of a field's tiles. A container's own has ids in it, which are new."""
        with handle:
            value = handle.fetch(timeout=TIMEOUT)
        if label.kind != "nest":
            return [digest(value)]
        with value["inner"].field:
            return [digest(np.asarray(tile.fetch(timeout=TIMEOUT))) for tile, _ in value["inner"]]


def check_loads(judge):
    history = judge.history
    writes = {write.version: write for write in judge.of["publish"]}
    saves = grouped(judge.of["save"], lambda save: save.names[0])
    seen = grouped((each for each in judge.of["inspect"] if each.version), lambda each: each.load)
    for load in judge.of["load"]:
        earlier = [save for save in saves[load.names[0]] if save.start < load.start]
        floor = max((save.start for save in earlier if save.ok), default=-inf)
        if load.error == "NotFound":
            judge.demand("a finished save is kept", floor == -inf, load)
        if load.ok:
            judge.demand("a save is of one moment", load.listed == load.names, load)
        if not (found := seen[load.load]):
            continue
        rounds, numbers = zip(*(each.version.split() for each in found), strict=True)
        save = next((save for save in earlier if save.round == rounds[0]), None)
        is_newest = save and save.start >= floor and save.error in (*UNDECIDED, "Cancelled")
        judge.demand("a finished save is kept", is_newest, load, save)
        # No version had been replaced when the save began, or when the last of them was begun.
        last = max(writes[each.version].start for each in found)
        heirs = [writes.get(f"{rounds[0]} {int(number) + 3}") for number in numbers]
        replaced = min((heir.end for heir in heirs if heir and heir.ok), default=inf)
        is_whole = (
            save and len(set(rounds)) == 1 and max(last, save.start) < min(replaced, save.end)
        )
        judge.demand("a save is of one moment", is_whole, save, rounds, numbers)
        for each in (each for each in found if each.digests):
            write = writes[each.version]
            put = history.puts[write["values"][0]]
            wanted = [history.puts[value].digest for value in put.inner or [put.value]]
            is_same = (each.name, each.digests) == (write.name, wanted)
            judge.demand("a load gives the bytes that were saved", is_same, each, wanted)
