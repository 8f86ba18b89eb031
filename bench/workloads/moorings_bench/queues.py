"""How many items one stream passes a second, as a work queue whose parties all go flat out."""

from __future__ import annotations  # An older build has no streams.

import itertools
from argparse import Namespace
from multiprocessing.connection import Connection
from time import monotonic

import numpy as np

import moorings

from .crew import Crew
from .payload import Payload, offsets
from .player import PATIENCE_S
from .run import await_memory, say
from .stage import Stage, cpu_seconds
from .table import gate_line, heading
from .team import Failed
from .timing import sleep_until, summarise

NAME, CURSOR, KEEP = "samples", "train", 1000
WRITERS_FOR_EACH_READER = 4
OFFSETS = 10_007  # Of each writer, which takes them in turn.


def run(options: Namespace, stage: Stage) -> dict:
    payload, size = Payload(options.seed, options.size), options.size
    nodes = list(stage.local_hosts.values())
    readers = max(options.workers // WRITERS_FOR_EACH_READER, 1)

    def write(index: int, worker: moorings.Worker, out: moorings.Writer, origin: float) -> tuple:
        places = offsets(np.random.default_rng([options.seed, index]), OFFSETS)
        numbers, waits = [], []
        sleep_until(origin - options.warm_up)
        with out:
            for offset in itertools.cycle(places):
                if (began := monotonic()) >= origin + options.duration:
                    break
                with worker.put(payload.array(offset, size), timeout=PATIENCE_S) as handle:
                    numbers.append(out.append((handle, offset), timeout=PATIENCE_S))
                if began >= origin:
                    waits.append(monotonic() - began)
        return numbers, waits

    def read(reader: moorings.Reader, origin: float) -> tuple:
        numbers, waits, began = [], [], monotonic()
        with reader:
            while item := reader.read(timeout=options.warm_up + PATIENCE_S):
                with item, item.body[0] as handle:
                    payload.check(handle.fetch(timeout=PATIENCE_S), item.body[1], size)
                numbers.append(item.number)
                if origin <= (ended := monotonic()) < origin + options.duration:
                    waits.append(ended - began)
                began = ended
        return numbers, waits

    def job(index: int, parent: Connection) -> None:
        """A reader's index is negative."""
        worker = moorings.connect(nodes[index % len(nodes)].address)
        if index < 0:
            reader = worker.reader(NAME, cursor=CURSOR)
            parent.send(None)
            parent.send(read(reader, parent.recv()))
        else:
            out = worker.writer(NAME, keep=KEEP, cursors=[CURSOR])
            parent.send(None)
            parent.send(write(index, worker, out, parent.recv()))
        parent.recv()

    def cpu_at(moment: float) -> np.ndarray:
        sleep_until(moment)
        groups = ([node.pid for node in nodes], crew.pids.values())
        return np.array([sum(map(cpu_seconds, pids)) for pids in groups])

    with (
        Crew(range(-readers, options.workers), job) as crew,
        moorings.connect(nodes[0].address) as observer,
    ):
        crew.hear()
        values_before = observer.stats()["values"]
        say(stage, f"running for {options.duration:g} s, after {options.warm_up:g} s to warm up")
        origin = monotonic() + options.warm_up + 0.5
        crew.tell(origin)
        before = cpu_at(origin)
        cpu_s = cpu_at(origin + options.duration) - before
        records = crew.hear()
        observer.unpublish(NAME)
        gate = await_memory(stage, observer, values_before, monotonic())

    def gather(of_readers: bool, part: int) -> list:
        own = (record for index, record in records.items() if (index < 0) == of_readers)
        return sorted(it for record in own for it in record[part])

    appended, done, waits = gather(False, 0), gather(True, 0), gather(True, 1)
    if not appended == done == list(range(len(done))):
        raise Failed(f"of {len(appended)} items, not each was done once: there were {len(done)}")
    cpu_us = (1e6 * cpu_s / max(len(waits), 1)).tolist()
    return {
        "workers": options.workers + readers,
        "items_per_s": len(waits) / options.duration,
        "put_and_append_ms": summarise(gather(False, 1)),
        "read_fetch_and_done_ms": summarise(waits),
        "cpu_us_of_an_item": dict(zip(("nodes", "workers"), cpu_us, strict=True)),
        "errors": {},
        "gate": gate,
    }


def table(result: dict) -> str:
    cpu = "{nodes:.0f} nodes, {workers:.0f} workers".format(**result["cpu_us_of_an_item"])
    waits = "p50 {p50:.1f} ms, p99 {p99:.1f} ms"
    lines = [
        "put and append: " + waits.format(**result["put_and_append_ms"]),
        "read, fetch and done: " + waits.format(**result["read_fetch_and_done_ms"]),
        f"\nmemory gate {gate_line(result['gate'])}\n",
        f"queue: {result['items_per_s']:.0f} items a second | µs of CPU each: {cpu} | "
        f"gate {'passed' if result['gate']['passed'] else 'MISSED'}",
    ]
    return "\n".join([heading(result), *lines])
