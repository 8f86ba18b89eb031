"""One exchange at a time, between a producer and a consumer on two hosts of a new cluster.

A wait runs from just before the producer gives up its array until the consumer has summed every
byte. Both are on one machine, so they share a clock.
"""

import json
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from payload import Payload, offsets

FIRST, WARM_UP, BACK_TO_BACK, RESTED = "first", "warm-up", "back to back", "rested"
REST_S = 6
WARM_UPS = 3


@dataclass(frozen=True)
class Work:
    seed: int
    size: int
    hosts: int
    consumer_host: int  # The producer's is 0.
    store_bytes: int
    back_to_back: int
    rested: int

    def plan(self) -> list[tuple[str, int]]:
        """Each exchange's kind, and where its bytes start. Both ends draw the same."""
        kinds = [FIRST] + [WARM_UP] * WARM_UPS
        kinds += [BACK_TO_BACK] * self.back_to_back + [RESTED] * self.rested
        starts = offsets(np.random.default_rng(self.seed), len(kinds))
        return list(zip(kinds, starts, strict=True))


class Consumer:
    def __init__(self, work: Work) -> None:
        self.size, self.payload = work.size, Payload(work.seed, work.size)
        self.offsets = (offset for _, offset in work.plan())

    def read(self, array: np.ndarray) -> float:
        """Returns when the sum was done. Every byte is then compared, outside the wait."""
        array.view(np.uint64).sum()
        ended = time.monotonic()
        self.payload.check(array.view(np.uint8), next(self.offsets), self.size)
        return ended


def produce(work: Work, exchange: Callable[[np.ndarray], float]) -> dict[str, list[float]]:
    """The waits of each kind, in ms. `exchange` returns the answer of the consumer's `read`."""
    payload = Payload(work.seed, work.size)
    waits: dict[str, list[float]] = {}
    for kind, offset in work.plan():
        if kind == RESTED:
            time.sleep(REST_S)
        began = time.monotonic()
        ended = exchange(payload.array(offset, work.size))
        waits.setdefault(kind, []).append(round(1e3 * (ended - began), 3))
    return waits


def main(run: Callable[[Work], dict | None]) -> None:
    """Reads a `Work` from the command line, and prints the producer's waits as JSON."""
    if waits := run(Work(**json.loads(sys.argv[1]))):
        print(json.dumps(waits))
