"""How many small puts one node takes a second, from workers that all put as fast as they can."""

import itertools
from argparse import Namespace
from multiprocessing.connection import Connection
from time import monotonic

import numpy as np

import moorings

from .crew import Crew
from .payload import Payload, offsets, size_name
from .player import PATIENCE_S
from .run import await_memory, say
from .stage import Stage, cpu_seconds
from .table import gate_line, heading, wait_rows
from .timing import sleep_until, summarise

CHECKED_ONE_IN = 100
OFFSETS = 10_007  # Of each worker, which takes them in turn.


def run(options: Namespace, stage: Stage) -> dict:
    payload, size = Payload(options.seed, options.size), options.size
    node, *others = stage.local_hosts.values()

    def check(worker: moorings.Worker) -> None:
        for _ in range(options.workers):
            while body := worker.recv(timeout=options.duration + PATIENCE_S).body:
                with body[0] as handle:
                    payload.check(handle.fetch(timeout=PATIENCE_S), body[1], size)

    def put(index: int, worker: moorings.Worker, checkers: list, origin: float) -> list[float]:
        places = offsets(np.random.default_rng([options.seed, index]), OFFSETS)
        waits, to = [], itertools.cycle(checkers)
        sleep_until(origin - options.warm_up)
        for count, offset in enumerate(itertools.cycle(places)):
            began = monotonic()
            with worker.put(payload.array(offset, size), timeout=PATIENCE_S) as handle:
                ended = monotonic()
                if count % CHECKED_ONE_IN == 0:
                    worker.send(next(to), (handle, offset))
            if ended >= origin + options.duration:
                break
            if ended >= origin:
                waits.append(ended - began)
        for checker in checkers:
            worker.send(checker, None)
        return waits

    def job(index: int, parent: Connection) -> None:
        """Each other host has a checker, whose index is negative."""
        worker = moorings.connect((others[index] if index < 0 else node).address)
        parent.send(worker.id)
        checkers, origin = parent.recv()
        if index < 0:
            check(worker)
        parent.send([] if index < 0 else put(index, worker, checkers, origin))
        parent.recv()

    def cpu_at(moment: float) -> np.ndarray:
        sleep_until(moment)
        groups = ([node.pid], [other.pid for other in others], crew.pids.values())
        return np.array([sum(map(cpu_seconds, pids)) for pids in groups])

    with (
        Crew(range(-len(others), options.workers), job) as crew,
        moorings.connect(node.address) as observer,
    ):
        checkers = [worker for index, worker in crew.hear().items() if index < 0]
        values_before = observer.stats()["values"]
        say(stage, f"running for {options.duration:g} s, after {options.warm_up:g} s to warm up")
        origin = monotonic() + options.warm_up + 0.5
        crew.tell((checkers, origin))
        before = cpu_at(origin)
        cpu_s = cpu_at(origin + options.duration) - before
        waits = [seconds for part in crew.hear().values() for seconds in part]
        gate = await_memory(stage, observer, values_before, monotonic())
    cpu_us = (1e6 * cpu_s / max(len(waits), 1)).tolist()
    return {
        "workers": options.workers,
        "puts_per_s": len(waits) / options.duration,
        "load_put_ms": {size_name(size): summarise(waits)},
        "cpu_us_of_a_put": dict(zip(("node", "backups", "workers"), cpu_us, strict=True)),
        "errors": {},
        "gate": gate,
    }


def table(result: dict) -> str:
    cpu = "{node:.1f} node, {backups:.1f} backups, {workers:.1f} workers"
    lines = [
        f"\nmemory gate {gate_line(result['gate'])}\n",
        f"puts: {result['puts_per_s']:.0f} a second | "
        f"µs of CPU each: {cpu.format(**result['cpu_us_of_a_put'])} | "
        f"gate {'passed' if result['gate']['passed'] else 'MISSED'}",
    ]
    return "\n".join([heading(result), *wait_rows(result), *lines])
