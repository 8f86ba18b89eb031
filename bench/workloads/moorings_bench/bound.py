"""Ranks that are bound one to each core and never rest, so that no core is the node's own.

All ranks compute in slices, with a spinning barrier after each. A step begins with an exchange, in
which every rank gives 1 MB to its neighbour on the next host. What a step takes beyond the slowest
rank's computing is lost to the model.
"""

import contextlib
import mmap
import os
from argparse import Namespace
from collections.abc import Iterator
from multiprocessing.connection import Connection
from pathlib import Path
from time import monotonic, thread_time

import numpy as np

import moorings

from .bound_ways import NoExchange, OverSockets, ThroughTheStore, Way
from .crew import Crew
from .payload import Payload, offsets
from .run import await_memory, say
from .stage import Stage, cores_of_hosts, cpu_seconds
from .table import gate_line, heading, wait_rows
from .team import Failed
from .timing import summarise

SLICE_S = 0.001
SLICES = 50  # Of a step.
STEP_S = SLICES * SLICE_S
ALONE, SOCKETS, STORE, HANDOFFS = "no exchange", "sockets", "store", "store and handoffs"
ROUNDS = 2  # The ways take turns, so that a machine's drift falls on all alike.
LINE = 16  # Counters to a pair of cache lines.


class Barrier:
    """Each rank counts its arrivals in shared memory, and spins until all have caught up."""

    def __init__(self, ranks: int) -> None:
        self._counts = np.frombuffer(mmap.mmap(-1, 8 * LINE * ranks), np.int64)[::LINE].data

    def wait(self, rank: int) -> None:
        counts = self._counts
        mine = counts[rank] = counts[rank] + 1
        while min(counts) < mine:
            pass


def take_steps(rank: int, way: Way, barrier: Barrier, places: list[list[int]]) -> list[tuple]:
    """For each step: when it began, when its exchange ended and it did, and the time computed."""
    steps = []
    barrier.wait(rank)
    for of_each_rank in places:
        began = monotonic()
        way.exchange(of_each_rank)
        exchanged, computed_s = monotonic(), 0.0
        for _ in range(SLICES):
            start = thread_time()
            while (spent_s := thread_time() - start) < SLICE_S:
                pass
            computed_s += spent_s
            way.between_slices()
            barrier.wait(rank)
        steps.append((began, exchanged, monotonic(), computed_s))
    return steps


def bind_nodes(stage: Stage, cores: list[list[int]]) -> None:
    for host, node in stage.local_hosts.items():
        for thread in Path(f"/proc/{node.pid}/task").iterdir():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), cores[host])


def run(options: Namespace, stage: Stage) -> dict:
    hosts, cores = stage.hosts, cores_of_hosts(stage.hosts)
    ranks = options.workers or hosts * len(cores[0])
    if ranks % hosts:
        raise Failed(f"bound needs as many ranks on each host: give a multiple of {hosts} workers")
    bind_nodes(stage, cores)
    payload, barrier = Payload(options.seed, options.size), Barrier(ranks)
    rng = np.random.default_rng(options.seed)
    untimed = round(options.warm_up / STEP_S)
    count = untimed + max(round(options.duration / ROUNDS / STEP_S), 1)

    def job(rank: int, parent: Connection) -> None:
        row, host = divmod(rank, hosts)
        os.sched_setaffinity(0, [cores[host][row % len(cores[host])]])
        worker = moorings.connect(stage.address_of(rank))
        sockets = OverSockets(rank, ranks, payload, options.size, stage.team.ip)
        parent.send((worker.id, sockets.address))
        ids, addresses = zip(*parent.recv(), strict=True)
        sockets.connect(addresses)
        common = (rank, worker, ids, hosts, payload, options.size)
        ways: dict[str, Way] = {
            ALONE: NoExchange(),
            SOCKETS: sockets,
            STORE: ThroughTheStore(*common, handoffs_a_slice=0),
            HANDOFFS: ThroughTheStore(*common, handoffs_a_slice=options.rate * SLICE_S),
        }
        while turn := parent.recv():
            way = ways[turn[0]]
            way.begin()
            steps = take_steps(rank, way, barrier, turn[1])
            way.end()
            parent.send(steps[untimed:])

    def node_cpu_s() -> float:
        return sum(cpu_seconds(node.pid) for node in stage.local_hosts.values())

    waits: dict[str, list[float]] = {name: [] for name in (ALONE, SOCKETS, STORE, HANDOFFS)}
    losses: dict[str, list[float]] = {name: [] for name in waits}
    node_s = dict.fromkeys(waits, 0.0)
    with Crew(range(ranks), job) as crew, moorings.connect(stage.address_of(0)) as observer:
        values_before = observer.stats()["values"]
        crew.tell(list(crew.hear().values()))
        for name in ROUNDS * list(waits):
            say(stage, f"taking {count} steps with {name}")
            before = node_cpu_s()
            crew.tell((name, [offsets(rng, ranks) for _ in range(count)]))
            began, exchanged, ended, computed_s = np.array(list(crew.hear().values())).T
            node_s[name] += node_cpu_s() - before
            start = began.min(axis=1)
            waits[name] += (exchanged - start[:, None]).ravel().tolist()
            losses[name] += (ended.min(axis=1) - start - computed_s.max(axis=1)).tolist()
        gate = await_memory(stage, observer, values_before, monotonic())
    return {
        "workers": ranks,
        "exchange_ms": {name: summarise(each) for name, each in waits.items() if name != ALONE},
        "lost_ms": {name: summarise(each) for name, each in losses.items()},
        "mean_lost_ms": {name: 1e3 * float(np.mean(each)) for name, each in losses.items()},
        "node_cpu_ms": {name: 1e3 * s / (ROUNDS * count * hosts) for name, s in node_s.items()},
        "errors": {},
        "gate": gate,
    }


def _facts(result: dict) -> Iterator[tuple[str, str]]:
    for title, key in (("mean ms lost", "mean_lost_ms"), ("a node's CPU ms", "node_cpu_ms")):
        yield f"{title} a step", ", ".join(f"{name} {ms:.2f}" for name, ms in result[key].items())
    yield "memory gate", gate_line(result["gate"])


def table(result: dict) -> str:
    p99 = {name: row["p99"] for name, row in result["exchange_ms"].items()}
    lost = result["mean_lost_ms"]
    summary = [
        f"bound: p99 {p99[STORE]:.1f} ms, {p99[STORE] / p99[SOCKETS]:.2f} x sockets",
        f"lost {lost[STORE]:.2f} ms a step, {lost[STORE] / lost[SOCKETS]:.2f} x sockets",
        f"handoffs add {lost[HANDOFFS] - lost[STORE]:.2f} ms",
        f"gate {'passed' if result['gate']['passed'] else 'MISSED'}",
    ]
    facts = [f"{name:26}{text}" for name, text in _facts(result)]
    return "\n".join([heading(result), *wait_rows(result), "", *facts, "", " | ".join(summary)])
