"""How long a team's writer blocks a model, and how fast its steps reach the output ranks."""

import math
from argparse import Namespace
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


def run(options: Namespace, stage: Stage) -> dict:
    nodes, ranks = list(stage.local_hosts.values()), options.workers
    readers = max(ranks // RANKS_FOR_EACH_READER, 1)
    # So many steps warm up, so many keep to the period, and as many again go flat out.
    untimed = math.ceil(options.warm_up / options.period)
    timed = max(round(options.duration / options.period / len(FIELDS)), 2)
    cursors = [f"output-{n}" for n in range(readers)]

    def rows_of(fields: int) -> int:
        return max(options.size // (4 * WIDTH * fields), 1)

    def write(team: moorings.Team, fields: int, origin: float) -> dict:
        rows = rows_of(fields)
        waits: dict[str, list] = {"copy": [], "write": []}
        arrays = np.zeros((fields, rows + 2, WIDTH + 2), "f4")
        copies = np.ones((KEEP, fields, rows, WIDTH), "f4")
        place = (team.rank * rows, 0), (ranks * rows, WIDTH)

        def copy(step: int) -> None:
            for array, into in zip(arrays, copies[step % KEEP], strict=True):
                into[...] = array[1:-1, 1:-1]

        def write(step: int) -> None:
            tiles = (moorings.Tile(array[1:-1, 1:-1], *place) for array in arrays)
            out.write({f"f{n}": it for n, it in enumerate(tiles)}, step=step, timeout=PATIENCE_S)

        with team.writer(f"{fields} fields", keep=KEEP, cursors=cursors) as out:
            for step in range(untimed + timed):
                for call, phase in (write, 0), (copy, 0.75):
                    arrays[...] = step
                    sleep_until(origin + (step + phase) * options.period)
                    began = monotonic()
                    call(step)
                    waits[call.__name__].append(monotonic() - began)
            for step in range(untimed + timed, untimed + 2 * timed + 1):
                arrays[:, 1:-1, 1] = step
                write(step)
        return {name: all_waits[untimed:] for name, all_waits in waits.items()}

    def read(worker: moorings.Worker, index: int, fields: int) -> list:
        """The readers' bands make up the whole of every field. It gives when each step was done."""
        rows, ends = ranks * rows_of(fields), []
        band = slice(rows * index // readers, rows * (index + 1) // readers)
        into = np.ones((band.stop - band.start, WIDTH), "f4")
        with worker.reader(f"{fields} fields", cursor=cursors[index]) as reader:
            while item := reader.read(timeout=PATIENCE_S):
                with item:
                    for array in item.body.values():
                        if (
                            array.read(band, out=into, timeout=PATIENCE_S)[:, 0] != item.step
                        ).any():
                            raise Failed(f"step {item.step} has another step's elements")
                ends.append(monotonic())
        if len(ends) != untimed + 2 * timed + 1:
            raise Failed(f"a reader got {len(ends)} steps")
        return ends[-timed - 1 :]

    def job(index: int, parent: Connection) -> None:
        """A reader's index is negative."""
        worker = moorings.connect(nodes[index % len(nodes)].address)
        team = None if index < 0 else moorings.Team.join(worker, "model", index, ranks)
        parent.send(None)
        for fields in FIELDS:
            origin = parent.recv()
            parent.send(write(team, fields, origin) if team else read(worker, ~index, fields))
        parent.recv()

    cases = {}
    with Crew(range(-readers, ranks), job) as crew, moorings.connect(nodes[0].address) as observer:
        crew.hear()
        values_before = observer.stats()["values"]
        for fields in FIELDS:
            say(stage, f"writing {untimed + 2 * timed + 1} steps of {fields} fields")
            crew.tell(monotonic() + 0.5)
            records = crew.hear()
            observer.unpublish(f"{fields} fields")
            ends = np.max([records[~index] for index in range(readers)], axis=0)
            nbytes = ranks * fields * rows_of(fields) * WIDTH * 4
            cases[f"{fields} fields"] = {
                f"{name}_ms": summarise(it for rank in range(ranks) for it in records[rank][name])
                for name in ("write", "copy")
            } | {"bytes_per_s": float(timed * nbytes / (ends[-1] - ends[0]))}
        gate = await_memory(stage, observer, values_before, monotonic())
    return {"workers": ranks + readers, "cases": cases, "errors": {}, "gate": gate}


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
