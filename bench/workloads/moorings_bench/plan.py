"""Timed exchanges: who puts what, when, and which workers pass it on and fetch it.

Every machine draws the same plan from the run's seed. Worker `i` lives on host `i % hosts`.
"""

import math
from collections import defaultdict
from typing import NamedTuple

import numpy as np

from .payload import GB, KB, MB, offsets, size_name
from .team import Failed
from .timing import starts

DIRECT, RELAYED, NEIGHBOUR, SHARED = "direct", "three relays", "neighbour", "to everyone"
BYTES_SIZES = (MB, 4 * MB, 16 * MB, 128 * MB, 512 * MB, 2 * GB)
BURST_VALUES = 5  # Of a rank, at each step.


class Exchange(NamedTuple):
    kind: str
    start: float  # Seconds since the origin. The warm-up's starts are negative.
    size: int
    offset: int
    producer: int
    paths: tuple[tuple[int, ...], ...]  # Each names any relays, and then a consumer.


class Wait(NamedTuple):
    exchange: Exchange
    path: tuple[int, ...]
    seconds: float

    @property
    def label(self) -> str:
        return f"{size_name(self.exchange.size)} {self.exchange.kind}"


def _path(rng: np.random.Generator, producer: int, length: int, workers: int, hosts: int) -> tuple:
    """Each step goes to another host, and the last to a host other than the producer's."""
    path = [producer]
    while len(path) <= length:
        worker = int(rng.integers(workers))
        avoid = (path[-1], producer) if len(path) == length else (path[-1],)
        if worker not in path and all((worker - other) % hosts for other in avoid):
            path.append(worker)
    return tuple(path[1:])


def one_megabyte(rng, rate: float, span: tuple, workers: int, hosts: int) -> list[Exchange]:
    """`rate` direct exchanges a second and as many over three relays, between any workers."""
    if workers < 7:
        raise Failed("a path over three relays needs at least seven workers to choose from")
    moments = starts(rng, 2 * rate, *span)
    plan = []
    for i, (start, offset) in enumerate(zip(moments, offsets(rng, len(moments)), strict=True)):
        kind, length = (RELAYED, 4) if i % 2 else (DIRECT, 1)
        producer = int(rng.integers(workers))
        path = _path(rng, producer, length, workers, hosts)
        plan.append(Exchange(kind, start, MB, offset, producer, (path,)))
    return plan


def real_sizes(rng, bytes_per_s: float, sizes: list[int], span: tuple, hosts: int) -> list:
    """Each size gets an equal share of the bytes, and a producer and a consumer on each host."""
    plan = []
    for i, size in enumerate(sizes):
        rate = bytes_per_s / len(sizes) / size
        moments = starts(rng, rate, span[0], 0) + starts(rng, rate, 0, span[1])
        for start, offset in zip(moments, offsets(rng, len(moments)), strict=True):
            source, sink = rng.choice(hosts, 2, replace=False).tolist()
            producer, consumer = 2 * i * hosts + source, (2 * i + 1) * hosts + sink
            plan.append(Exchange(DIRECT, start, size, offset, producer, ((consumer,),)))
    return sorted(plan, key=lambda exchange: exchange.start)


def steps(rng, period_s: float, size: int, span: tuple, workers: int) -> list[Exchange]:
    """The workers form a ring. At each step all put at once, and one of them puts for everyone."""
    plan = []
    for step in range(math.ceil(span[0] / period_s), math.ceil(span[1] / period_s)):
        start, leader = step * period_s, int(rng.integers(workers))
        everyone = tuple((worker,) for worker in range(workers) if worker != leader)
        plan.append(Exchange(SHARED, start, size, offsets(rng, 1)[0], leader, everyone))
        for worker, offset in enumerate(offsets(rng, workers)):
            neighbours = (((worker - 1) % workers,), ((worker + 1) % workers,))
            plan.append(Exchange(NEIGHBOUR, start, size, offset, worker, neighbours))
    return plan


def burst(rng, period_s: float, size: int, span: tuple, workers: int, hosts: int) -> list[Exchange]:
    """At each step, every rank puts a tile and four fields of 8 to 32 KB, and gets as many.

    Each goes to a neighbour on another host, who stays the same throughout.
    """
    if workers % hosts:
        raise Failed(f"burst needs as many ranks on each host: give a multiple of {hosts} workers")
    rows = workers // hosts
    neighbours = [
        [
            int(row * hosts + (host + shift) % hosts)
            for row, shift in zip(rng.permutation(rows), rng.integers(1, hosts, rows), strict=True)
            for host in range(hosts)
        ]
        for _ in range(BURST_VALUES)
    ]
    plan = []
    for step in range(math.ceil(span[0] / period_s), math.ceil(span[1] / period_s)):
        for rank in range(workers):
            sizes = [size, *(8 * rng.integers(KB, 4 * KB + 1, BURST_VALUES - 1)).tolist()]
            for nbytes, offset, to in zip(sizes, offsets(rng, len(sizes)), neighbours, strict=True):
                plan.append(Exchange(DIRECT, step * period_s, nbytes, offset, rank, ((to[rank],),)))
    return plan


def by_producer(plan: list[Exchange]) -> dict[int, list[tuple[int, Exchange]]]:
    numbered = defaultdict(list)
    for number, exchange in enumerate(plan):
        numbered[exchange.producer].append((number, exchange))
    return numbered


def common_time(drift_of_host: list[dict], worker: int, seconds: float) -> float:
    """A worker's seconds since the origin, by rank 0's clock."""
    drift = drift_of_host[worker % len(drift_of_host)]
    return seconds + drift["shift"] + drift["slope"] * seconds


def waits(
    plan: list[Exchange], finishes: list, drift_of_host: list[dict], since: float = 0
) -> list[Wait]:
    """Matches (number, consumer, time) records with the plan. What has no record is infinite."""
    ended = {
        (number, consumer): common_time(drift_of_host, consumer, at)
        for number, consumer, at in finishes
    }
    found = []
    for number, exchange in enumerate(plan):
        if exchange.start >= since:
            began = common_time(drift_of_host, exchange.producer, exchange.start)
            for path in exchange.paths:
                found.append(Wait(exchange, path, ended.get((number, path[-1]), math.inf) - began))
    return found
