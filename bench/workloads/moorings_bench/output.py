"""A whole model's output: thousands of ranks write one stream, and may lose a host as they do.

At each tick of the period every rank writes a tile. A reader on each host that lasts checks a band
of every step, some ticks later. After a loss the ranks that are left make a new team, take over the
lost tiles, and go on from the stream's last step.
"""

from __future__ import annotations  # An older build has no streams.

import contextlib
import math
import threading
from argparse import Namespace
from collections import defaultdict
from collections.abc import Iterator
from multiprocessing.connection import Connection
from time import monotonic, time

import numpy as np

import moorings

from . import plan
from .burst import FLOORS, Burst
from .crew import Crew
from .figures import merge_gates
from .payload import OFFSET_RANGE, offsets
from .run import await_memory, say
from .stage import MACHINE_STATES, Stage, cpu_seconds, machine_seconds
from .table import gate_line, heading
from .team import Failed
from .timing import sleep_until

NAME, KEEP = "output", 8
LAG = 2  # In ticks. So the readers come to some confirmed steps only after the loss.
PEAK = 0.1  # The share of a period after which the loss comes, with the backups on their way.
WATCHER = 1  # The host from which each step's coming is timed.
PATIENCE_S = 120
WRITTEN, ADDED, CONFIRMED = "written", "in the stream", "confirmed"
READ, DONE = "read and checked", "done"
OPENED, REOPENED, STALLED = "opened", "opened again", "knew of the loss"

# For each phase and tick, how many seconds it took.
Times = dict[str, dict[int, float]]


class Output(Burst):
    def __init__(self, options: Namespace, stage: Stage) -> None:
        super().__init__(options, stage)
        self.ranks, self.size, self.period = options.workers, options.size, options.period
        self.ticks = range(*(math.ceil(s / self.period) for s in self.span(options.duration)))
        self.lasting = [rank for rank in range(self.ranks) if not self.is_lost(rank)]
        self.lost = [rank for rank in range(self.ranks) if self.is_lost(rank)]
        self.readers = stage.hosts - len(stage.victims)
        self.cursors = [*(f"reader-{host}" for host in range(self.readers)), "watcher"]
        self.lost_at = (round(options.fault_at / self.period) + PEAK) * self.period
        is_told = options.fault and options.told_after is not None
        self.told_at = self.lost_at + options.told_after if is_told else math.inf

    def span(self, seconds: float) -> tuple[float, float]:
        return -self.options.warm_up, seconds

    def draw(self, seconds: float) -> list[plan.Exchange]:
        """For the floors: each tile goes to a rank on another host, and each rank gets one."""
        hosts, exchanges = self.stage.hosts, []
        for tick in range(*(math.ceil(s / self.period) for s in self.span(seconds))):
            for rank, offset in enumerate(offsets(self.rng, self.ranks)):
                row, host = divmod(rank, hosts)
                to = row * hosts + (host + 1 + row % (hosts - 1)) % hosts
                start = tick * self.period
                exchanges.append(plan.Exchange(NAME, start, self.size, offset, rank, ((to,),)))
        return exchanges

    def offset_of(self, rank: int, tick: int) -> int:
        """A step that is written again has other bytes, since its tick is another."""
        return 64 * ((rank * 7919 + tick * 104_729) % (OFFSET_RANGE // 64))

    def tile(self, rank: int, tick: int) -> moorings.Tile:
        row = self.payload.array(self.offset_of(rank, tick), self.size)[None]
        return moorings.Tile(row, (rank, 0), (self.ranks, self.size))

    def read(self, worker: moorings.Worker, host: int, origin: float) -> Times:
        band = range(self.ranks * host // self.readers, self.ranks * (host + 1) // self.readers)
        into, times = np.ones((len(band), self.size), np.uint8), Times({READ: {}, DONE: {}})
        for item in _items(worker, self.cursors[host]):
            if item.step != len(times[READ]):
                raise Failed(f"step {item.step} came after {len(times[READ])} others")
            tick = item.body["tick"]
            sleep_until(origin + (tick + LAG) * self.period)
            began = monotonic()
            item.body["field"].read(slice(band.start, band.stop), out=into, timeout=PATIENCE_S)
            for rank, row in zip(band, into, strict=True):
                self.payload.check(row, self.offset_of(rank, tick), self.size)
            times[READ][tick] = monotonic() - began
            item.done(timeout=PATIENCE_S)
            times[DONE][tick] = monotonic() - began
        return times

    def watch_on(self, host: int, parent: Connection) -> None:
        """A rank's `flush` can't tell when a step came if that was after the next was written."""
        worker = moorings.connect(self.stage.address_of(host))
        origin, times = parent.recv(), {}
        for item in _items(worker, self.cursors[-1]):
            now = monotonic()
            with item:
                times[item.body["tick"]] = now - origin - item.body["tick"] * self.period
        parent.send({ADDED: times})
        parent.recv()

    def write_on(self, index: int, parent: Connection) -> None:
        worker = moorings.connect(self.stage.address_of(index))
        parent.send(worker.id)
        ids = parent.recv()
        parent.send(None)
        parent.recv()
        rank = Rank(self, index, worker, ids)
        parent.send(None)
        parent.send(rank.play(parent.recv(), parent))
        parent.recv()

    def read_on(self, host: int, parent: Connection) -> None:
        worker = moorings.connect(self.stage.address_of(host))
        parent.send(self.read(worker, host, parent.recv()))
        parent.recv()

    def time_store(self) -> dict:
        options, stage, team = self.options, self.stage, self.team
        address = next(iter(stage.local_hosts.values())).address
        with (
            self.fork(self.write_on) as crew,
            Crew(stage.healthy_nodes(), self.read_on) as readers,
            Crew(stage.local_hosts.keys() & {WATCHER}, self.watch_on) as watchers,
            contextlib.ExitStack() as stack,
        ):
            # Its node asks every other, so there is only one.
            observer = None if team.rank else stack.enter_context(moorings.connect(address))
            self.introduce(crew)
            values_before = observer.stats()["values"] if observer else 0
            say(stage, "opening the writer")
            team.share(None)
            crew.tell(None)
            crew.hear()
            say(stage, f"writing {len(self.ticks)} steps")
            origin, clock = team.agree_on_start(-self.ticks[0] * self.period + 0.5)
            for each in crew, readers, watchers:
                each.tell(origin)
            fault = threading.Timer(origin + self.lost_at - monotonic(), self.strike, [crew])
            if options.fault:
                fault.start()
            calm_s = self.lost_at - PEAK * self.period if options.fault else options.duration
            looks = [self.spent(origin + at) for at in (0, calm_s)]
            if options.fault:
                fault.join()
                crew.hear()
                team.share(None)
                crew.tell(team.broadcast(int((monotonic() - origin) / self.period) + 2))
            heard = [pair for each in (crew, readers, watchers) for pair in each.hear().items()]
            hosts = team.gather(_slowest_of_each_host(heard, stage.hosts))
            spent = np.sum(team.share(np.diff(looks, axis=0)[0].tolist()), axis=0)
            if options.fault:
                sleep_until(origin + self.lost_at + options.set.get("expel_after", 30) + 7)
            if observer:
                observer.unpublish(NAME)
            team.share(None)
            gates = team.share(await_memory(stage, observer, values_before, monotonic()))
        shares = (spent / max(spent[1:].sum(), 1e-9)).tolist()
        return {
            "round_trip_ms": 1e3 * max(team.share(clock.round_trip)),
            "tick_0_unix_s": time() - monotonic() + origin,
            "lost_at_s": self.lost_at if options.fault else None,
            "phases": _phases([row for part in hosts for row in part]),
            "shares": dict(zip(("nodes", *MACHINE_STATES), shares, strict=True)),
            "errors": {},
            "gate": merge_gates(gates),
        }

    def spent(self, at: float) -> list[float]:
        sleep_until(at)
        nodes = self.stage.local_hosts.values()
        return [sum(cpu_seconds(node.pid) for node in nodes), *machine_seconds()]


class Rank:
    def __init__(self, load: Output, rank: int, worker: moorings.Worker, ids: list[str]) -> None:
        self.load, self.rank, self.worker, self.ids = load, rank, worker, ids
        self.times: Times = defaultdict(dict)
        self.out = self.open(OPENED, ids, monotonic())

    def open(self, phase: str, ids: list[str], since: float) -> moorings.TeamWriter:
        self.team = moorings.Team(self.worker, ids[::-1] if self.load.options.reversed else ids)
        cursors = self.load.cursors
        out = self.team.writer(NAME, keep=KEEP, cursors=cursors, resume=True, timeout=PATIENCE_S)
        self.times[phase][0] = monotonic() - since
        return out

    def play(self, origin: float, parent: Connection) -> Times:
        load = self.load
        try:
            self.write(origin, load.ticks, [self.rank], until=origin + load.told_at)
        except (moorings.PeerGone, moorings.Timeout):
            if not load.lost:
                raise
            self.times[STALLED][0] = monotonic() - origin - load.lost_at
            self.out = self.open(REOPENED, [self.ids[rank] for rank in load.lasting], monotonic())
            # A rank's own clock could put it in another tick than the others.
            parent.send(None)
            first = parent.recv()
            ticks = range(first, first + load.ticks.stop - int(load.lost_at / load.period) - 1)
            adopted = load.lost[self.team.rank :: self.team.size]
            self.write(origin, ticks, [self.rank, *adopted], until=math.inf)
        return self.times

    def write(self, origin: float, ticks: range, ranks: list[int], until: float) -> None:
        """It raises `Timeout` at `until`, when the launcher tells the model of the loss."""
        load, unconfirmed = self.load, list[int]()

        def left_s(end: float = math.inf) -> float:
            return min(min(end, until) - monotonic(), PATIENCE_S)

        def note(phase: str, tick: int) -> None:
            self.times[phase][tick] = monotonic() - origin - tick * load.period

        with self.out as out:
            first_step = 0 if out.last_step is None else out.last_step + 1
            for step, tick in enumerate(ticks, first_step):
                sleep_until(min(origin + tick * load.period, until))
                if left_s() <= 0:
                    raise moorings.Timeout("the model has been told of the loss")
                fields = {"field": [load.tile(rank, tick) for rank in ranks], "tick": tick}
                out.write(fields, step=step, timeout=left_s())
                note(WRITTEN, tick)
                unconfirmed.append(tick)
                next_tick = origin + (tick + 1) * load.period if tick != ticks[-1] else math.inf
                with contextlib.suppress(moorings.Timeout):
                    out.flush(timeout=left_s(next_tick))
                    while unconfirmed:
                        note(CONFIRMED, unconfirmed.pop())


def _items(worker: moorings.Worker, cursor: str) -> Iterator[moorings.Item]:
    """Up to the stream's end, across a writer's death."""
    with worker.reader(NAME, cursor=cursor) as reader:
        while True:
            with contextlib.suppress(moorings.PeerGone):
                yield from iter(lambda: reader.read(timeout=PATIENCE_S), None)
                return


def _slowest_of_each_host(
    heard: list[tuple[int, Times]], hosts: int
) -> list[tuple[str, int, int, float]]:
    slowest: dict[tuple[str, int, int], float] = defaultdict(float)
    for index, times in heard:
        for phase, of_ticks in times.items():
            for tick, seconds in of_ticks.items():
                key = phase, tick, index % hosts
                slowest[key] = max(slowest[key], seconds)
    return [(*key, seconds) for key, seconds in slowest.items()]


def _phases(rows: list) -> dict:
    """For each phase and tick: the ms until half, 90% and all of the hosts ended, and the last."""
    ends = defaultdict(list)
    for phase, tick, host, seconds in sorted(map(tuple, rows)):
        ends[phase, tick].append((seconds, host))
    phases: dict[str, dict] = defaultdict(dict)
    for (phase, tick), of_hosts in ends.items():
        ms = np.percentile([1e3 * seconds for seconds, _ in of_hosts], [50, 90, 100])
        phases[phase][tick] = [*map(round, ms), max(of_hosts)[1]]
    if lost := phases[CONFIRMED].keys() - phases[READ].keys():
        raise Failed(f"the confirmed steps of the ticks {sorted(lost)} never reached the readers")
    if len({len(ends[READ, tick]) for tick in phases[READ]}) > 1:
        raise Failed("the readers did not all get the same steps")
    return phases


def run(options: Namespace, stage: Stage) -> dict:
    if options.workers % stage.hosts:
        raise Failed(f"give a multiple of {stage.hosts} workers, for as many ranks on each host")
    load = Output(options, stage)
    floors = {name: load.time_floor(name) for name in FLOORS if options.idle_floor}
    return {"workers": options.workers, "idle_floor_ms": floors, **load.time_store()}


def table(result: dict) -> str:
    phases = result["phases"]
    lines = [f"{'ms until hosts had ended':26}{'half':>7}{'90%':>7}{'all':>7}{'worst':>7}"]
    worst = {}
    for name in (OPENED, WRITTEN, ADDED, CONFIRMED, READ, DONE, STALLED, REOPENED):
        if timed := [row[:3] for tick, row in phases.get(name, {}).items() if tick >= 0]:
            worst[name] = max(last for *_, last in timed)
            cells = [*np.median(timed, axis=0), worst[name]]
            lines.append(f"{name:26}" + "".join(f"{ms:7.0f}" for ms in cells))
    lines += [f"{name}, by tick: " + " ".join(str(row[2]) for row in phases[name].values())
              for name in (WRITTEN, ADDED, CONFIRMED, READ)]  # fmt: skip
    for name, row in result["idle_floor_ms"].items():
        lines.append(f"plain sockets, {name}: " + "{p50:.0f}, {p99:.0f}, {max:.0f}".format(**row))
    lines.append("cores: " + ", ".join(f"{it} {n:.1%}" for it, n in result["shares"].items()))
    lines.append(f"memory gate {gate_line(result['gate'])}\n")
    summary = ", ".join(f"{name} {ms}" for name, ms in worst.items())
    return "\n".join([heading(result), *lines, f"output: no step lost | worst ms: {summary}"])
