"""How long a team's writer blocks a model, and how fast its steps reach the output ranks."""

import asyncio
import math
import os
import subprocess
from argparse import Namespace
from collections.abc import Iterator
from multiprocessing.connection import Connection
from time import monotonic

import numpy as np

import moorings

from .crew import Crew
from .payload import MB
from .player import PATIENCE_S
from .run import await_memory, say
from .stage import Stage
from .table import gate_line, heading
from .team import Failed
from .timing import sleep_until, summarise

FIELDS, KEEP, WIDTH = (3, 40), 4, 256
RANKS_FOR_EACH_READER = 4


class Work:
    """What each rank does. A writer gives the seconds of each timed write and copy."""

    def __init__(self, options: Namespace) -> None:
        self.ranks, self.size, self.period = options.workers, options.size, options.period
        self.readers = max(self.ranks // RANKS_FOR_EACH_READER, 1)
        # So many steps warm up, so many keep to the period, and as many again go flat out.
        self.untimed = math.ceil(options.warm_up / self.period)
        self.timed = max(round(options.duration / self.period / len(FIELDS)), 2)
        self.steps = self.untimed + 2 * self.timed + 1
        self.cursors = [f"output-{n}" for n in range(self.readers)]

    def rows_of(self, fields: int) -> int:
        return max(self.size // (4 * WIDTH * fields), 1)

    def model(
        self, rank: int, fields: int, origin: float, waits: list
    ) -> Iterator[tuple[dict, int]]:
        """Gives each step's fields and number, and times what its caller does with them."""
        rows = self.rows_of(fields)
        arrays = np.zeros((fields, rows + 2, WIDTH + 2), "f4")
        copies = np.ones((KEEP, fields, rows, WIDTH), "f4")
        place = (rank * rows, 0), (self.ranks * rows, WIDTH)

        def tiles() -> dict:
            return {f"f{n}": moorings.Tile(it[1:-1, 1:-1], *place) for n, it in enumerate(arrays)}

        def begin_at(step: int, phase: float) -> float:
            arrays[...] = step
            sleep_until(origin + (step + phase) * self.period)
            return monotonic()

        for step in range(self.untimed + self.timed):
            began = begin_at(step, 0)
            yield tiles(), step
            write_s, began = monotonic() - began, begin_at(step, 0.75)
            for array, into in zip(arrays, copies[step % KEEP], strict=True):
                into[...] = array[1:-1, 1:-1]
            waits += [(write_s, monotonic() - began)] if step >= self.untimed else []
        for step in range(self.untimed + self.timed, self.steps):
            arrays[:, 1:-1, 1] = step
            yield tiles(), step

    def write(self, address: str, rank: int, fields: int, origin: float) -> list:
        name, waits = f"{fields} fields", list[tuple[float, float]]()
        with moorings.connect(address) as worker:
            team = moorings.Team.join(worker, name, rank, self.ranks)
            with team.writer(name, keep=KEEP, cursors=self.cursors) as out:
                for tiles, step in self.model(rank, fields, origin, waits):
                    out.write(tiles, step=step, timeout=PATIENCE_S)
        return waits

    async def write_in_asyncio(self, address: str, rank: int, fields: int, origin: float) -> list:
        from moorings import aio  # The oldest build that this benchmark drives has none.

        name, waits = f"{fields} fields", list[tuple[float, float]]()
        async with await aio.connect(address) as worker:
            team = await aio.Team.join(worker, name, rank, self.ranks)
            async with await team.writer(name, keep=KEEP, cursors=self.cursors) as out:
                for tiles, step in self.model(rank, fields, origin, waits):
                    await out.write(tiles, step=step, timeout=PATIENCE_S)
        return waits

    def words(self, rank: int, fields: int, origin: float) -> list[str]:
        """The arguments of a writer that is a program."""
        counts = rank, self.ranks, self.readers, fields, self.rows_of(fields)
        return [*map(str, (*counts, self.untimed, self.timed, origin, self.period))]

    def write_in(self, language: str, address: str, *turn) -> list:
        if language == "python":
            return self.write(address, *turn)
        if language == "asyncio":
            return asyncio.run(self.write_in_asyncio(address, *turn))
        environment = os.environ | {"MOORINGS_NODE": address}
        printed = subprocess.check_output([language, *self.words(*turn)], env=environment)
        return [[*map(float, line.split())] for line in printed.splitlines()]

    def read(self, address: str, index: int, fields: int) -> list:
        """The readers' bands make up the whole of every field. It gives when each step was done."""
        rows, ends = self.ranks * self.rows_of(fields), []
        band = slice(rows * index // self.readers, rows * (index + 1) // self.readers)
        into = np.ones((band.stop - band.start, WIDTH), "f4")
        with (
            moorings.connect(address) as worker,
            worker.reader(f"{fields} fields", cursor=self.cursors[index]) as reader,
        ):
            while item := reader.read(timeout=PATIENCE_S):
                with item:
                    for array in item.body.values():
                        array.read(band, out=into, timeout=PATIENCE_S)
                        if (into[:, 0] != item.step).any():
                            raise Failed(f"step {item.step} has another step's elements")
                ends.append(monotonic())
        if len(ends) != self.steps:
            raise Failed(f"a reader got {len(ends)} steps")
        return ends[-self.timed - 1 :]

    def figures(self, fields: int, waits: list, ends: list) -> dict:
        """From what each writer and each reader gave."""
        (writes, copies), last = np.concatenate(waits).T.tolist(), np.max(ends, axis=0)
        nbytes = self.ranks * fields * self.rows_of(fields) * WIDTH * 4
        rate = float(self.timed * nbytes / (last[-1] - last[0]))
        return {"write_ms": summarise(writes), "copy_ms": summarise(copies), "bytes_per_s": rate}


def run(options: Namespace, stage: Stage) -> dict:
    nodes, work = list(stage.local_hosts.values()), Work(options)

    def job(index: int, parent: Connection) -> None:
        """A reader's index is negative."""
        address = nodes[index % len(nodes)].address
        for fields in FIELDS:
            origin = parent.recv()
            if index < 0:
                parent.send(work.read(address, ~index, fields))
            else:
                parent.send(work.write_in(options.ranks_in, address, index, fields, origin))
        parent.recv()

    cases, everyone = {}, range(-work.readers, work.ranks)
    with Crew(everyone, job) as crew, moorings.connect(nodes[0].address) as observer:
        values_before = observer.stats()["values"]
        for fields in FIELDS:
            say(stage, f"writing {work.steps} steps of {fields} fields")
            crew.tell(monotonic() + 0.5)
            records = list(crew.hear().values())
            observer.unpublish(f"{fields} fields")
            ends, waits = records[: work.readers], records[work.readers :]
            cases[f"{fields} fields"] = work.figures(fields, waits, ends)
        gate = await_memory(stage, observer, values_before, monotonic())
    return {"workers": len(everyone), "cases": cases, "errors": {}, "gate": gate}


def table(result: dict) -> str:
    waits, lines, ratios = "p50 {p50:.1f} ms, p99 {p99:.1f} ms", [], []
    for name, case in result["cases"].items():
        write, copy = case["write_ms"], case["copy_ms"]
        lines.append(
            f"{name}: write {waits.format(**write)}; a plain copy {waits.format(**copy)}; "
            f"flat out {case['bytes_per_s'] / MB:.0f} MB a second"
        )
        ratios.append(f"{name} {write['p50'] / copy['p50']:.1f} times a copy")
    verdict = f"gate {'passed' if result['gate']['passed'] else 'MISSED'}"
    lines.append(f"\nmemory gate {gate_line(result['gate'])}\n")
    return "\n".join([heading(result), *lines, "stream: " + " | ".join([*ratios, verdict])])
