"""The full load: values that are born, spread over many holders, forwarded, fetched and dropped.

A value lives `values / puts_per_s` seconds. Its owner sends it to `handles / values` workers, and
each of those handles is then passed on after random holds until the value's time is up.
"""

import itertools
import math
from argparse import Namespace
from array import array
from collections import defaultdict
from random import random
from time import monotonic
from typing import NamedTuple

import numpy as np

import moorings

from .handoffs import HandoffLog
from .payload import KB, MB, offsets
from .player import PATIENCE_S, Player
from .team import Failed
from .timing import starts

SLOT_S = 0.005  # The grain of the holds.
ZIPF = 0.99


class Birth(NamedTuple):
    start: float
    size: int
    offset: int
    holders: int
    stride: int
    fetches_per_handoff: float
    watched: bool


def _zipf(count: int) -> np.ndarray:
    weights = np.arange(1, count + 1) ** -ZIPF
    return weights / weights.sum()


def _popularity(values: int, handoffs_per_value: float, hosts: int) -> np.ndarray:
    """Fetches for each handoff, by rank, scaled to give over one remote fetch for each put.

    A fetch is remote only the first time on each host, and never on the owner's or the backup's.
    """
    weights = _zipf(values)
    for scale in np.geomspace(0.01, 1000, 400) * values / handoffs_per_value:
        chance = np.minimum(weights * scale, 1)
        remote = (hosts - 2) * (1 - np.exp(-chance * handoffs_per_value / hosts))
        if remote.mean() >= 1.1:
            break
    return np.minimum(weights * scale, 8)


class Load:
    """What all the workers share, drawn before they are forked."""

    def __init__(self, options: Namespace, hosts: int, span: tuple, rng) -> None:
        workers, puts_per_s = options.workers, options.puts
        holders, self.life_s = options.handles / options.values, options.values / puts_per_s
        hops = options.rate / (puts_per_s * holders)
        if hops <= 1 or not 1 <= holders < workers:
            raise Failed(
                "--handles must be between --values and --values x --workers, and --rate over "
                f"{puts_per_s * holders:.0f}, which it takes to hand the new values out"
            )
        self.mean_hold_s = self.life_s / (hops - 1)
        self.seed = options.seed
        self.ring = rng.permutation(workers).tolist()
        self.strides = [s for s in range(1, workers) if math.gcd(s, workers) == 1]
        moments = starts(rng, puts_per_s, span[0] - self.life_s, span[1])
        count = len(moments)
        births = zip(
            moments,
            (KB * (MB / KB) ** rng.random(count)).astype(int).tolist(),
            offsets(rng, count),
            (holders + rng.random(count)).astype(int).tolist(),
            rng.choice(self.strides, count).tolist(),
            rng.choice(_popularity(options.values, holders * hops, hosts), count).tolist(),
            (rng.random(count) < options.watch_rate / 2 / puts_per_s).tolist(),
            strict=True,
        )
        # The hottest owner is on the last host, which is the one that a fault strikes.
        owners = (hosts - 1 - rng.choice(workers, count, p=_zipf(workers))) % workers
        self.births: dict[int, list[Birth]] = defaultdict(list)
        for owner, birth in zip(owners.tolist(), births, strict=True):
            self.births[owner].append(Birth(*birth))


def _endless(kind: str, numbers: np.ndarray):
    return itertools.chain.from_iterable(itertools.repeat(array(kind, numbers.tolist())))


class CountsPlayer(Player):
    """A message is (handle, stride, last slot, fetches a handoff, offset, size, owner, watched).

    A value's handles start evenly spaced along its own walk through all the workers, and each
    handoff takes one step of that walk. So a handle almost never meets another of the same value.
    A message that is timed, whether the load's or an exchange's, is wrapped in a dict with a stamp.
    """

    tick_s = 0.02

    def __init__(self, *common, load: Load) -> None:
        super().__init__(*common)
        self.load = load
        self.place = load.ring.index(self.index)
        self.onward = {stride: self.walk(stride, 1) for stride in load.strides}
        rng = np.random.default_rng([load.seed, self.index])
        self.holds = _endless("i", 1 + rng.exponential(load.mean_hold_s / SLOT_S, 4099).astype(int))
        self.coins = _endless("f", rng.random(4001))
        self.due: dict[int, list[tuple]] = defaultdict(list)
        self.slot = self.slot_of(-self.script.warm_up_s)  # All earlier slots are done.
        self.lateness_s = 0.0
        self.timed = HandoffLog(self.index, self.script.duration_s)
        self.put_waits: list[tuple[int, float]] = []
        self.fetches: list[tuple[int, int, int, float, float]] = []

    @staticmethod
    def slot_of(seconds: float) -> int:
        return math.floor(seconds / SLOT_S)

    def walk(self, stride: int, steps: int) -> int:
        """The worker that many steps on, or the first after it that is on another host."""
        ring = self.load.ring
        while True:
            worker = ring[(self.place + stride * steps) % len(ring)]
            if (worker - self.index) % self.script.hosts:
                return worker
            steps += 1

    def prepare(self) -> None:
        """Makes the values that would have been born before the run, and not yet have died."""
        for birth in self.load.births[self.index]:
            if birth.start < -self.script.warm_up_s:
                self.bear(birth)
                self.receive(0)

    def agenda(self) -> list[tuple]:
        births = self.load.births[self.index]
        return [(b.start, self.bear, b) for b in births if b.start >= -self.script.warm_up_s]

    def bear(self, birth: Birth) -> None:
        start, size, offset, holders, stride, fetches, watched = birth
        script, ends_s = self.script, start + self.load.life_s
        with self.worker.put(script.payload.array(offset, size), timeout=PATIENCE_S) as handle:
            if 0 <= start < script.duration_s:
                self.put_waits.append((size, monotonic() - self.origin - start))
            last = self.slot_of(ends_s)
            watched = watched and 0 <= ends_s < script.duration_s
            body = (handle, stride, last, fetches, offset, size, self.index, watched)
            for holder in range(holders):
                self.send(self.walk(stride, 1 + holder * script.workers // holders), body)

    def stamped(self, to: int, body):
        stamp = self.timed.stamp(to, monotonic() - self.origin)
        return {"stamp": stamp, "body": body} if stamp else body

    def send(self, to: int, body) -> None:
        super().send(to, self.stamped(to, body) if random() < self.script.timed_share else body)

    def take(self, messages: list) -> None:
        received_at = monotonic()
        due, slot, holds, coins = self.due, self.slot, self.holds, self.coins
        for message in messages:
            body = message.body
            if type(body) is dict:
                self.timed.note_arrival(body["stamp"], received_at - self.origin)
                body = body["body"]
            if type(body) is not tuple:
                self.pass_exchange_on(body)
                continue
            self.handoffs += 1
            leaves = slot + next(holds)
            if leaves > body[2]:
                leaves = max(body[2], slot)
            due[leaves].append(body)
            if (fetches := body[3] + next(coins)) >= 1 and self.origin != math.inf:
                self.fetch(body, int(fetches))

    def fetch(self, body: tuple, times: int) -> None:
        handle, _, _, _, offset, size, owner, _ = body
        began = monotonic()
        try:
            for _ in range(times):
                self.script.payload.check(handle.fetch(timeout=PATIENCE_S), offset, size)
                self.fetches.append((offset, size, owner, began - self.origin, monotonic() - began))
        except moorings.Error as error:
            self.note_error(error)

    def work(self, now_s: float) -> None:
        slot = self.slot
        if (late_s := now_s - slot * SLOT_S) < 0:
            return
        if late_s > self.lateness_s and now_s > 0:
            self.lateness_s = late_s
        pop, send, onward = self.due.pop, self.worker.send, self.onward
        ids, timed_share = self.ids, self.script.timed_share
        self.slot = slot + 1 + int(late_s / SLOT_S)
        for current in range(slot, self.slot):
            for body in pop(current, ()):
                if current < body[2]:
                    to = onward[body[1]]
                    try:  # As `self.send`, without two more calls for each handoff.
                        send(ids[to], self.stamped(to, body) if random() < timed_share else body)
                    except moorings.Error as error:
                        self.note_error(error)
                    body[0].drop()
                else:
                    self.drop_for_good(body)

    def drop_for_good(self, body: tuple) -> None:
        body[0].drop()
        if body[7]:
            self.script.frees.watch(body[0].id, body[5], monotonic() - self.origin)

    def held(self) -> int:
        return sum(map(len, self.due.values()))

    def let_go(self) -> None:
        for body in itertools.chain.from_iterable(self.due.values()):
            self.drop_for_good(body)

    def findings(self) -> dict:
        found = {"lateness_s": self.lateness_s, "puts": self.put_waits, "fetches": self.fetches}
        return found | self.timed.findings()
