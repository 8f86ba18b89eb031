"""The bulk of the load: values with many holders, whose handles wander until their time is up.

A handoff is numbered like any other message, so one that is lost, doubled or late shows. Only each
handle's end is recorded. One handle of each value outlasts the rest, and is then fetched.
"""

import math
from collections import defaultdict

import moorings

from . import values
from .client import TIMEOUT_S
from .load import Load

LIFE_S = 65.0
TICK_S = 0.25
TICKS_A_SWEEP = 4
FAN_OUT = 5
LAST_WAITS_S = (2, 8)  # longer than the other handles' drops take to reach the owner

# A message: its number, a handle, the value's key, when its time is up, how many handles this one
# is yet to become, and whether one of those is the last.
Body = tuple[int, moorings.Handle, str, float, int, bool]


class Crowd:
    def __init__(self, load: Load):
        self.load, self.client, self.log, self.rng = load, load.client, load.log, load.rng
        plan = load.plan
        self.holders = max(1, round(plan.handles / (plan.puts_per_s * LIFE_S)))
        hops = plan.forwards_per_s / (plan.puts_per_s * self.holders)
        self.mean_hold_ticks = LIFE_S / max(hops - 1, 1e-9) / TICK_S
        self.arrived: list[Body] = self.client.crowd_arrivals
        self.moving: dict[int, list[Body]] = defaultdict(list)
        self.ending: dict[int, list[Body]] = defaultdict(list)
        self.origin = self.log.now() - self.rng.random() * TICK_S * TICKS_A_SWEEP
        self.done = 0  # the ticks before this one
        self.held = self.handoffs = 0

    def start_value(self) -> None:
        if held := self.load.make("array"):
            self.log("crowd", held.key, self.holders)
            self.client.held.remove(held)
            self.held += 1
            self.move([(0, held.handle, held.key, self.log.now() + LIFE_S, self.holders, True)])
            self.log("drop", held.key)

    def tick(self) -> None:
        now = self.log.now()
        current = int((now - self.origin) / TICK_S)
        self.settle(now, current)
        ticks, self.done = range(self.done, current + 1), current + 1
        if self.load.finishing:
            self.finish()
            return
        self.client.later(self.origin + self.done * TICK_S - now, self.tick)
        moving = [body for tick in ticks for body in self.moving.pop(tick, ())]
        self.move([body for body in moving if body[3] > now])
        if overdue := [body for body in moving if body[3] <= now]:
            self.ending[current - current % TICKS_A_SWEEP + TICKS_A_SWEEP] += overdue
        if any(tick % TICKS_A_SWEEP == 0 for tick in ticks):
            self.end([body for tick in ticks for body in self.ending.pop(tick, ())])

    def settle(self, now: float, current: int) -> None:
        """Decides when each new handle moves on, or else ends."""
        random, log, mean = self.rng.random, math.log, self.mean_hold_ticks
        for body in self.arrived:
            if body[3] > now + LIFE_S:  # another machine's clock is ahead
                body = (*body[:3], now + LIFE_S, *body[4:])
            hold = 1 + int(-log(1 - random()) * mean) if body[4] == 1 else 1
            if now + hold * TICK_S < body[3]:
                self.moving[current + hold].append(body)
            else:
                last = max(current, int((body[3] - self.origin) / TICK_S))
                self.ending[last - last % TICKS_A_SWEEP + TICKS_A_SWEEP].append(body)
        self.held += len(self.arrived)
        self.handoffs += len(self.arrived)
        self.arrived.clear()

    def move(self, bodies: list[Body]) -> None:
        """Each sender drops at once, unless it keeps a share. What can't be sent stays."""
        peers = self.client.answering_peers()
        random, count, send = self.rng.random, len(peers), self.send
        failing: set[str] = set()
        for _, handle, key, ends, copies, last in bodies:
            if copies == 1:
                if send(peers[int(random() * count)], failing, handle, key, ends, 1, last):
                    handle.drop()
                    self.held -= 1
                    continue
            else:
                chosen = self.rng.sample(peers, min(FAN_OUT, count, copies - 1))
                for index, peer in enumerate(chosen):
                    share = (copies - 1) // (len(chosen) - index)
                    if send(peer, failing, handle, key, ends, share, last):
                        copies, last = copies - share, False
            self.arrived.append((0, handle, key, ends, copies, last))
            self.held -= 1
            self.handoffs -= 1

    def send(self, peer: str, failing: set[str], *contents: object) -> bool:
        if peer in failing:
            return False
        client = self.client
        number, began = client.sent[peer] + 1, self.log.now()
        try:
            client.worker.send(peer, (number, *contents), timeout=TIMEOUT_S)
        except moorings.Error as error:
            failing.add(peer)
            client.send_failed(peer, began, error)
            return False
        client.sent[peer] = number
        return True

    def end(self, bodies: list[Body]) -> None:
        tags = []
        for _, handle, key, _, copies, last in bodies:
            tags += [values.tag_of(key)] * copies
            if last:
                wait_s = 0 if self.load.finishing else self.rng.uniform(*LAST_WAITS_S)
                self.client.later(wait_s, self.load.use, self.client.hold(key, "array", handle))
            else:
                handle.drop()
        self.held -= len(bodies)
        self.log("ended", tags, self.held, self.handoffs)
        self.handoffs = 0

    def finish(self) -> None:
        self.settle(self.log.now(), self.done)
        groups = [*self.moving.values(), *self.ending.values()]
        self.moving.clear()
        self.ending.clear()
        if groups:
            self.end([body for group in groups for body in group])

    def forget(self) -> None:
        for handles in (self.arrived, self.moving, self.ending):
            handles.clear()
