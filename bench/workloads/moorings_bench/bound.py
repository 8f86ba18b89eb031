"""Ranks that are bound one to each core and never rest, so that no core is the node's own.

All ranks compute in slices, with a spinning barrier after each. A step begins with an exchange, in
which ranks give 1 MB to consumers on other hosts, which change from step to step. All ranks give in
one step, and a quarter of them in the next. What a step takes beyond the slowest rank's computing
is lost to the model. Ranks of different machines meet only at a step's end.
"""

import contextlib
import os
from argparse import Namespace
from collections.abc import Iterator
from multiprocessing.connection import Connection
from pathlib import Path
from time import monotonic, thread_time

import numpy as np

import moorings

from .barriers import Barrier, MachinesBarrier
from .bound_steps import PATTERNS, Part, draw_pattern, draw_step
from .bound_ways import LEGS, NoExchange, OverSockets, ThroughTheStore, Way
from .crew import Crew
from .figures import merge_gates
from .payload import Payload
from .run import await_memory, say
from .stage import MACHINE_STATES, Stage, cores_of_hosts, cpu_seconds, machine_seconds
from .table import gate_line, heading, wait_rows
from .team import Failed
from .timing import summarise

SLICE_S = 0.001
SLICES = 50  # Of a step.
STEP_S = SLICES * SLICE_S
ALONE, SOCKETS, STORE, HANDOFFS = "no exchange", "sockets", "store", "store and handoffs"
WAYS = ALONE, SOCKETS, STORE, HANDOFFS
ROUNDS = 2  # The ways take turns, so that a machine's drift falls on all alike.
PHASES = "exchanged", "computed", "met"


def take_steps(
    place: int, way: Way, barrier: Barrier, machines: MachinesBarrier, parts: list[Part]
) -> list[tuple]:
    """For each step: when it began, when each of `LEGS` and `PHASES` ended, and its computing.

    `place` is the rank's among those of its machine.
    """

    def meet_everyone() -> None:
        if place == 0:
            machines.wait()
        barrier.wait(place)

    steps = []
    barrier.wait(place)
    meet_everyone()
    for part in parts:
        began = monotonic()
        way.exchange(part)
        exchanged, computed_s = monotonic(), 0.0
        for _ in range(SLICES):
            start = thread_time()
            while (spent_s := thread_time() - start) < SLICE_S:
                pass
            computed_s += spent_s
            way.between_slices()
            barrier.wait(place)
        sliced = monotonic()
        meet_everyone()
        steps.append((began, *way.legs, exchanged, sliced, monotonic(), computed_s))
    return steps


def bind_nodes(stage: Stage, cores: dict[int, list[int]]) -> None:
    for host, node in stage.local_hosts.items():
        for thread in Path(f"/proc/{node.pid}/task").iterdir():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), cores[host])


def run(options: Namespace, stage: Stage) -> dict:
    hosts, team, shares = stage.hosts, stage.team, cores_of_hosts(len(stage.local_hosts))
    cores = dict(zip(stage.local_hosts, shares, strict=True))
    ranks = options.workers or hosts * team.broadcast(len(shares[0]))
    if ranks % hosts:
        raise Failed(f"bound needs as many ranks on each host: give a multiple of {hosts} workers")
    bind_nodes(stage, cores)
    payload, here = Payload(options.seed, options.size), stage.local_workers(ranks)
    barriers = Barrier(len(here)), MachinesBarrier(team)
    rng = np.random.default_rng(options.seed)
    patterns = [draw_pattern(rng, ranks, hosts) for _ in range(PATTERNS)]
    untimed = round(options.warm_up / STEP_S)
    count = untimed + max(round(options.duration / ROUNDS / STEP_S), 1)

    def draw_turn(rank: int) -> list[Part]:
        """Every rank draws the same steps."""
        return [draw_step(rng, patterns, (step - untimed) % 2 == 0)[rank] for step in range(count)]

    def job(rank: int, parent: Connection) -> None:
        row, host = divmod(rank, hosts)
        os.sched_setaffinity(0, [cores[host][row % len(cores[host])]])
        worker = moorings.connect(stage.address_of(rank))
        sockets = OverSockets(rank, payload, options.size, stage.team.ip)
        parent.send((worker.id, sockets.address))
        ids, addresses = zip(*parent.recv(), strict=True)
        sockets.connect(addresses, patterns)
        common = (rank, worker, ids, hosts, payload, options.size)
        ways: dict[str, Way] = {
            ALONE: NoExchange(),
            SOCKETS: sockets,
            STORE: ThroughTheStore(*common, handoffs_a_slice=0),
            HANDOFFS: ThroughTheStore(*common, handoffs_a_slice=options.rate * SLICE_S),
        }
        while turn := parent.recv():
            way, parts = ways[turn], draw_turn(rank)
            way.begin()
            steps = take_steps(here.index(rank), way, *barriers, parts)
            way.end()
            takes = [part.takes is not None for part in parts]
            parent.send(np.column_stack([steps, takes]))

    def spent_s() -> np.ndarray:
        nodes_s = sum(cpu_seconds(node.pid) for node in stage.local_hosts.values())
        return np.array([nodes_s, *machine_seconds()])

    turns: dict[str, list] = {name: [] for name in WAYS}
    spent = {name: np.zeros_like(spent_s()) for name in turns}
    address = stage.address_of(here[0])
    with Crew(here, job) as crew, contextlib.ExitStack() as stack:
        observer = None if team.rank else stack.enter_context(moorings.connect(address))
        values_before = observer.stats()["values"] if observer else 0
        heard = dict(pair for part in team.share([*crew.hear().items()]) for pair in part)
        crew.tell([heard[rank] for rank in range(ranks)])
        for name in ROUNDS * list(turns):
            say(stage, f"taking {count} steps with {name}")
            before = spent_s()
            crew.tell(name)
            steps = np.array(list(crew.hear().values()))
            steps[..., :-2] -= steps[..., :1].min(axis=0)
            turns[name].append(team.share(steps[..., 1:].tolist()))
            spent[name] += np.sum(team.share((spent_s() - before).tolist()), axis=0)
        gates = team.share(await_memory(stage, observer, values_before, monotonic()))
    ways = {name: _figures(np.array(turns[name]), untimed, spent[name]) for name in turns}
    result = {key: {name: way[key] for name, way in ways.items()} for key in ways[STORE]}
    result["exchange_ms"].pop(ALONE, None)
    round_trip_ms = 1e3 * max(team.share(team.compare_clocks().round_trip))
    gate = merge_gates(gates)
    return {"workers": ranks, "round_trip_ms": round_trip_ms, **result, "errors": {}, "gate": gate}


def _figures(turns: np.ndarray, untimed: int, spent_s: np.ndarray) -> dict:
    """`turns` is by turn, machine, rank and step, and counts from the machine's start of a step."""
    times = np.concatenate(list(turns[..., untimed:, :]), axis=2)
    *legs, exchanged, sliced, ended, computed_s, takes = np.moveaxis(times, -1, 0)
    is_full = takes.all(axis=(0, 1))
    legs_ms = {
        name: _by_size_of_step(1e3 * ends, is_full)
        for name, ends in zip(
            (*LEGS, "checked"), (*legs, np.where(takes, exchanged, np.nan)), strict=True
        )
    }
    ends = exchanged.max(axis=1), sliced.max(axis=1), ended.min(axis=1)
    losses = ends[-1].mean(axis=0) - computed_s.max(axis=(0, 1))
    tails = 1e3 * np.median(np.percentile(ends, [50, 90, 100], axis=1), axis=-1).T
    shares = spent_s / spent_s[1:].sum()
    return {
        "exchange_ms": summarise(exchanged[takes > 0].tolist()),
        "legs_ms": {name: row for name, row in legs_ms.items() if row},
        "slowest_ms": summarise(ends[0].max(axis=0).tolist()),
        "lost_ms": summarise(losses.tolist()),
        "mean_slowest_ms": 1e3 * float(ends[0].max(axis=0).mean()),
        "mean_lost_ms": 1e3 * float(losses.mean()),
        "node_cpu_ms": 1e3 * float(spent_s[0] / turns[..., -1].sum()),
        "half_90_all_ms": dict(zip(PHASES, tails.round(1).tolist(), strict=True)),
        "times_last": np.bincount(ends[1].argmax(axis=0), minlength=len(times)).tolist(),
        "shares": dict(zip(("nodes", *MACHINE_STATES), shares.round(4).tolist(), strict=True)),
    }


def _by_size_of_step(ends_ms: np.ndarray, is_full: np.ndarray) -> dict[str, list[float]]:
    """When half, 90% and all of the ranks had ended a leg, in the median step."""
    return {
        name: np.median(np.nanpercentile(some, [50, 90, 100], axis=(0, 1)), axis=1).tolist()
        for name, some in (("all", ends_ms[..., is_full]), ("a quarter", ends_ms[..., ~is_full]))
        if not np.isnan(some).all()
    }


def _facts(result: dict) -> Iterator[tuple[str, str]]:
    for title, key in (
        ("mean slowest ms a step", "mean_slowest_ms"),
        ("mean ms lost a step", "mean_lost_ms"),
        ("nodes' CPU ms an exchange", "node_cpu_ms"),
    ):
        yield title, ", ".join(f"{name} {ms:.2f}" for name, ms in result[key].items())
    yield "ms into a step", "when half, 90% and all of those that exchange had ended a leg"
    for way in SOCKETS, STORE:
        for leg, row in result["legs_ms"][way].items():
            cells = ("{}: {:.2f} {:.2f} {:.2f}".format(size, *ms) for size, ms in row.items())
            yield f"  {way}: {leg}", "; ".join(cells)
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
