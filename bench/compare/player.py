"""The work that every system does. A system supplies only put, send, fetch and drop."""

import contextlib
import json
import math
import random
import sys
import threading
import time
from collections import deque
from dataclasses import dataclass

import numpy as np
from payload import KB, MB, Payload, offsets
from timing import for_json, sleep_until, starts, summarise

HANDOFF, EXCHANGE = range(2)
WARM_UP_S = 3.0
GRACE_S = 2.0
FETCH_TIMEOUT_S = 10.0


@dataclass(frozen=True)
class Work:
    """A relay if `handoffs_per_s` is None; otherwise exchanges beside handoffs at that rate."""

    seed: int
    hosts: int
    workers: int
    handles_per_worker: int
    duration_s: float
    handoffs_per_s: float | None = None
    exchanges_per_s: float = 0.0

    @property
    def end_s(self) -> float:
        return WARM_UP_S + self.duration_s


class Player:
    """Worker `index`, on host `index % hosts`. One thread keeps its schedule, another receives."""

    def __init__(self, index: int, work: Work) -> None:
        self.index, self.work = index, work
        self.payload = Payload(work.seed, MB)
        self.rng = np.random.default_rng([work.seed, index])
        self.others = [i for i in range(work.workers) if (i - index) % work.hosts]
        self.pick = random.Random(work.seed + index).choice
        self.held: deque = deque()
        self.handoffs = 0
        self.waits_s: list[float] = []
        self.begin = self.end = math.inf

    def put(self, array: np.ndarray, note: tuple):
        """Stores the array. Its handle will always travel with this note."""
        raise NotImplementedError

    def send(self, to: int, handle, note: tuple) -> None:
        """Sends the handle and lets go of it."""
        raise NotImplementedError

    def fetch(self, handle) -> np.ndarray:
        """Returns the value and lets go of the handle."""
        raise NotImplementedError

    def prepare(self) -> None:
        """Stores this worker's values, and opens the way to each worker on another host."""
        for offset in offsets(self.rng, self.work.handles_per_worker):
            note = (HANDOFF, offset)
            self.held.append((self.put(self.payload.array(offset, KB), note), note))
        for to in self.others:
            self.start_exchange(to, 0, scheduled=0.0)

    def start(self, origin: float) -> None:
        self.begin, self.end = origin + WARM_UP_S, origin + self.work.end_s
        if self.work.handoffs_per_s is None:
            tokens = [self.held.popleft() for _ in range(self.work.handles_per_worker)]
            self.thread = threading.Thread(target=self.launch, args=(origin, tokens))
        else:
            self.thread = threading.Thread(target=self.keep_schedule, args=(origin,))
        self.thread.start()

    def launch(self, origin: float, tokens: list) -> None:
        sleep_until(origin)
        while tokens:
            self.send(self.pick(self.others), *tokens.pop())

    def keep_schedule(self, origin: float) -> None:
        work = self.work
        assert work.handoffs_per_s is not None
        handoffs = starts(self.rng, work.handoffs_per_s / work.workers, 0, work.end_s)
        exchanges = exchange_starts(work)[self.index :: work.workers]
        events = [(at, HANDOFF) for at in handoffs] + [(at, EXCHANGE) for at in exchanges]
        for (at, kind), offset in zip(sorted(events), offsets(self.rng, len(events)), strict=True):
            sleep_until(origin + at)
            if time.monotonic() > self.end + GRACE_S:
                return
            if kind == EXCHANGE:
                self.start_exchange(self.pick(self.others), offset, origin + at)
            elif self.held:
                self.send(self.pick(self.others), *self.held.popleft())

    def start_exchange(self, to: int, offset: int, scheduled: float) -> None:
        note = (EXCHANGE, offset, scheduled)
        self.send(to, self.put(self.payload.array(offset, MB), note), note)

    def receive(self, handle, note: tuple) -> None:
        kind, offset = note[:2]
        if kind == EXCHANGE:
            self.payload.check(self.fetch(handle), offset, MB)
            if note[2] >= self.begin:
                self.waits_s.append(time.monotonic() - note[2])
            return
        now = time.monotonic()
        self.handoffs += self.begin <= now < self.end
        if self.work.handoffs_per_s is None and now < self.end:
            self.send(self.pick(self.others), handle, note)
        else:
            self.held.append((handle, note))

    def finish(self) -> dict:
        """Checks that each handle that ended here still gives its bytes."""
        self.thread.join()
        checked = 0
        with contextlib.suppress(TimeoutError):
            while self.held:
                handle, (_, offset) = self.held.popleft()
                self.payload.check(self.fetch(handle), offset, KB)
                checked += 1
        return {"handoffs": self.handoffs, "waits_s": self.waits_s, "checked": checked}


def exchange_starts(work: Work) -> list[float]:
    return starts(np.random.default_rng(work.seed), work.exchanges_per_s, 0, work.end_s)


def main(run) -> None:
    """Reads a `Work` from the command line, and prints the result of `run(work)` as JSON."""
    work = Work(**json.loads(sys.argv[1]))
    results = run(work)
    waits = [wait for result in results for wait in result["waits_s"]]
    scheduled = sum(at >= WARM_UP_S for at in exchange_starts(work))
    waits += [math.inf] * (scheduled - len(waits))
    checked = sum(result["checked"] for result in results)
    summary = {
        "handoffs_per_s": sum(result["handoffs"] for result in results) / work.duration_s,
        "exchange_ms": summarise(waits),
        "handles_unchecked": work.workers * work.handles_per_worker - checked,
    }
    print(json.dumps(for_json(summary)))
