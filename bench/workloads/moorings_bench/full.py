"""Stores that are mostly full of long values of odd sizes, with 1 MB exchanges beside them."""

import math
from argparse import Namespace
from collections import deque
from time import monotonic

import moorings

from .payload import GB, MB, offsets
from .plan import DIRECT, Exchange, Wait
from .player import Player
from .timing import starts

LONG, HUGE = "long", "huge"
BYTES_PER_S = 100e6  # Of each host's long values.
FILL = 0.9  # While no huge value needs room. The mean is about 70%.
KEPT_BESIDE_HUGE = 0.97  # Of a store, for its share of the kept copies and a huge value together.
COPIES = 3  # The owner's, the backup's and the consumer's.
LONGEST_SHARE = 8  # A long value has up to this part of the largest huge one.
HUGE_EVERY_S = 8.0
HUGE_ROOM_S = (
    -1.0,
    3.0,
)  # Others make room for a huge value from and until so long after its start.

# Each kind has its own workers on every host, so a 1 MB exchange never waits for a busy worker.
PRODUCERS = {DIRECT: (0,), LONG: (1, 2, 3), HUGE: (4,)}
CONSUMERS = {DIRECT: (5,), LONG: (6, 7, 8), HUGE: (9,)}
WORKERS_OF_A_HOST = 10


def draw(options: Namespace, hosts: int, span: tuple, rng) -> list[Exchange]:
    def exchanges(kind: str, moments: list[float], sizes: list[float]) -> list[Exchange]:
        found = []
        for start, size, offset in zip(moments, sizes, offsets(rng, len(moments)), strict=True):
            source, sink = rng.choice(hosts, 2, replace=False).tolist()
            producer = int(rng.choice(PRODUCERS[kind])) * hosts + source
            consumer = int(rng.choice(CONSUMERS[kind])) * hosts + sink
            found.append(Exchange(kind, start, int(size), offset, producer, ((consumer,),)))
        return found

    small = starts(rng, options.exchanges, span[0], 0) + starts(rng, options.exchanges, 0, span[1])
    ratio = max(options.largest / LONGEST_SHARE / MB, 2)
    long = starts(rng, hosts * BYTES_PER_S / (MB * (ratio - 1) / math.log(ratio)), *span)
    # One size from each equal step of the logarithm, so that every run has the same bytes in all.
    shares = (rng.permutation(len(long)) + rng.random(len(long))) / len(long)
    count = max(round(span[1] / HUGE_EVERY_S), 1)
    huge = [(i + 0.25) * span[1] / count for i in range(count)]
    huge_sizes = [options.largest * rng.uniform(0.92, 0.94) / (2 - i % 2) for i in range(count)]
    plan = [
        *exchanges(DIRECT, small, [MB] * len(small)),
        *exchanges(LONG, long, (MB * ratio**shares).tolist()),
        *exchanges(HUGE, huge, huge_sizes),
    ]
    return sorted(plan, key=lambda exchange: exchange.start)


def drops(plan: list[Exchange], hosts: int, memory: int) -> dict[Exchange, float]:
    """When each long value goes: oldest first, as soon as newer ones need its room."""
    changes = [(it.start, it.size, it) for it in plan if it.kind == LONG]
    for it in plan:
        if it.kind == HUGE:
            before, after = (it.start + seconds for seconds in HUGE_ROOM_S)
            changes += [(before, it.size, it), (after, -it.size, it)]
    live: deque[Exchange] = deque()
    found, live_bytes, huge_bytes = {}, 0, 0
    for at_s, size, exchange in sorted(changes):
        if exchange.kind == LONG:
            live.append(exchange)
            live_bytes += size
        else:
            huge_bytes += size
        most_bytes = min(
            FILL * hosts * memory / COPIES - huge_bytes,
            (KEPT_BESIDE_HUGE * memory - huge_bytes) * hosts / (COPIES - 1),
        )
        while live and live_bytes > most_bytes:
            live_bytes -= live[0].size
            found[live.popleft()] = at_s
    return found


class HoldingPlayer(Player):
    """A long value's consumer holds its handle until the plan says, or the run ends."""

    def __init__(self, *arguments, drops: dict[Exchange, float]) -> None:
        super().__init__(*arguments)
        self.due_s = {
            (it.offset, it.size): at_s for it, at_s in drops.items() if it.paths[0][0] == self.index
        }
        self.is_holder = self.index // self.script.hosts in CONSUMERS[LONG]
        self.kept: dict[tuple[int, int], moorings.Handle] = {}

    def agenda(self) -> list[tuple]:
        return [(at_s, self.drop, key) for key, at_s in self.due_s.items()]

    def drop(self, key: tuple[int, int]) -> None:
        if key in self.kept:
            self.kept.pop(key).drop()

    def finish_with(self, handle: moorings.Handle, offset: int, size: int) -> None:
        now_s = monotonic() - self.origin
        if self.is_holder and size > MB and now_s < self.due_s.get((offset, size), math.inf):
            self.kept[offset, size] = handle
        else:
            handle.drop()

    def held(self) -> int:
        return len(self.kept)

    def let_go(self) -> None:
        for key in [*self.kept]:
            self.drop(key)


def label(wait: Wait) -> str:
    return f"{LONG}, of odd sizes" if wait.exchange.kind == LONG else wait.label


def figures(options: Namespace, waits: list[Wait], cores: dict, samples: list[dict]) -> dict:
    done = sum(wait.exchange.size for wait in waits if wait.seconds < math.inf)
    cpu_s = (cores["all_nodes"] + cores["all_workers"]) * options.duration
    small = [wait for wait in waits if wait.exchange.kind == DIRECT]
    longest = max(small, key=lambda wait: wait.seconds)
    return {
        "put_bytes_per_s": done / options.duration,
        "cpu_s_per_gib": cpu_s / (done / GB or math.nan),
        "mean_fill": sum(sample["fill"] for sample in samples) / len(samples),
        "longest_small_wait": {"ms": 1e3 * longest.seconds, "at_s": longest.exchange.start},
        "huge_values_at_s": [it.exchange.start for it in waits if it.exchange.kind == HUGE],
    }
