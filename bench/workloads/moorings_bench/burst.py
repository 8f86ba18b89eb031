"""Ranks that step together: at one instant, each puts a tile and four fields for other hosts."""

import contextlib
import math
import os
import signal
import threading
from argparse import Namespace
from collections import Counter, defaultdict
from collections.abc import Callable
from multiprocessing.connection import Connection
from time import monotonic, time

import numpy as np

import moorings

from . import burst_floor, plan
from .crew import Crew
from .figures import merge_gates
from .payload import MB, Payload
from .player import PATIENCE_S
from .run import await_memory, gather_waits, say
from .stage import Stage, cpu_seconds
from .table import errors_line, gate_line, heading, wait_rows
from .timing import sleep_until, summarise

FLOORS = {"two transfers": 2, "one transfer": 1}
GROWTH_SHARE = 0.02  # The stores grew in a step if they gained this share of the bytes that it put.
LOOK_AHEAD_S = 0.05  # They are measured so long before each step.
SILENT_S = 5.0  # A lost host is frozen at first, so that no reset tells the others of its end.


class Rank:
    def __init__(self, index: int, worker: moorings.Worker, ids: list, burst: "Burst") -> None:
        self.index, self.worker, self.ids = index, worker, ids
        self.options, self.payload, self.exchanges = burst.options, burst.payload, burst.exchanges
        self.finishes: list[tuple[int, int, float]] = []
        self.errors: Counter = Counter()
        self.received, self.is_lost = 0, burst.is_lost

    def play(self, mine: list[tuple[int, plan.Exchange]], expected: int, origin: float) -> None:
        """It expects so many values from hosts that last. A step starts on time in any case."""
        for sent, (number, exchange) in enumerate(mine):
            self.receive(sent, origin, exchange.start)
            sleep_until(origin + exchange.start)
            excused = [moorings.PeerGone] * self.is_lost(exchange.paths[0][0])
            with self.counting_errors(), contextlib.suppress(*excused):
                self.produce(number, exchange)
        self.receive(expected, origin, self.options.duration + PATIENCE_S)

    def produce(self, number: int, exchange: plan.Exchange) -> None:
        _, _, size, offset, _, ((consumer,),) = exchange
        worker, array, to = self.worker, self.payload.array(offset, size), self.ids[consumer]
        if self.options.fused:
            worker.send(to, (worker.put_async(array, to=to), number, size, offset))
            return
        aim = {"to": to} if self.options.aimed else {}  # An older build takes none.
        with worker.put(array, timeout=PATIENCE_S, **aim) as handle:
            worker.send(to, (handle, number, size, offset))

    def receive(self, count: int, origin: float, until_s: float) -> None:
        while self.received < count and (left_s := origin + until_s - monotonic()) > 0:
            try:
                handle, number, size, offset = self.worker.recv(timeout=left_s).body
            except moorings.Timeout:
                return
            self.received += not self.is_lost(self.exchanges[number].producer)
            with self.counting_errors(), handle:
                self.payload.check(handle.fetch(timeout=PATIENCE_S), offset, size)
                self.finishes.append((number, self.index, monotonic() - origin))

    @contextlib.contextmanager
    def counting_errors(self):
        try:
            yield
        except moorings.Error as error:
            self.errors[type(error).__name__] += 1


class Burst:
    def __init__(self, options: Namespace, stage: Stage) -> None:
        self.options, self.stage, self.team = options, stage, stage.team
        self.payload = Payload(options.seed, max(options.size, MB))
        self.rng = np.random.default_rng(options.seed)
        last_rack = range(stage.hosts - 1, 0, -(options.racks or stage.hosts))
        stage.victims = set(last_rack) if options.fault else set()

    def is_lost(self, rank: int) -> bool:
        return rank % self.stage.hosts in self.stage.victims

    def strike(self, crew: Crew) -> None:
        nodes = [node for host, node in self.stage.local_hosts.items() if self.is_lost(host)]
        ranks = list(filter(self.is_lost, crew.pids))
        for pid in [*(node.pid for node in nodes), *(crew.pids[rank] for rank in ranks)]:
            os.kill(pid, signal.SIGSTOP)
        sleep_until(monotonic() + SILENT_S)
        for node in nodes:
            os.kill(node.pid, signal.SIGKILL)
        crew.kill(ranks)

    def draw(self, seconds: float) -> list[plan.Exchange]:
        options, hosts = self.options, self.stage.hosts
        span = (-options.warm_up, seconds)
        return plan.burst(self.rng, options.period, options.size, span, options.workers, hosts)

    def fork(self, job: Callable[[int, Connection], None]) -> Crew:
        return Crew(self.stage.local_workers(self.options.workers), job)

    def introduce(self, crew: Crew) -> None:
        """Gives every rank the addresses of all, and waits until they are ready."""
        heard = dict(pair for part in self.team.share([*crew.hear().items()]) for pair in part)
        crew.tell([heard[index] for index in sorted(heard)])
        crew.hear()

    def time_floor(self, name: str) -> dict:
        say(self.stage, f"timing plain sockets with {name}")
        exchanges = self.draw(self.options.idle_floor)
        with self.fork(burst_floor.job(self.stage, self.payload, exchanges, FLOORS[name])) as crew:
            self.introduce(crew)
            origin, clock = self.team.agree_on_start(self.options.warm_up + 0.5)
            crew.tell(origin)
            sleep_until(origin + exchanges[-1].start + self.options.period)
            crew.tell(None)
            finishes = [end for ends in crew.hear().values() for end in ends]
            self.team.share(None)
        waits = gather_waits(self.stage, exchanges, finishes, self.team.drift_since(clock, origin))
        return summarise(wait.seconds for wait in waits)

    def time_store(self) -> dict:
        options, stage, team = self.options, self.stage, self.team
        say(stage, f"running for {options.duration:g} s, after {options.warm_up:g} s to warm up")
        exchanges = self.exchanges = self.draw(options.duration)
        expected = Counter(it.paths[0][0] for it in exchanges if not self.is_lost(it.producer))
        by_producer = plan.by_producer(exchanges)
        starts = sorted({exchange.start for exchange in exchanges})

        def job(index: int, parent: Connection) -> None:
            worker = moorings.connect(stage.address_of(index))
            parent.send(worker.id)
            rank = Rank(index, worker, parent.recv(), self)
            parent.send(None)
            rank.play(by_producer[index], expected[index], parent.recv())
            parent.recv()
            parent.send((rank.finishes, rank.errors))
            parent.recv()

        address = next(iter(stage.local_hosts.values())).address
        with self.fork(job) as crew, contextlib.ExitStack() as stack:
            # Its node asks every other, so there is only one.
            observer = None if team.rank else stack.enter_context(moorings.connect(address))
            self.introduce(crew)
            before: dict = observer.stats() if observer else {"values": 0, "hosts": {}}
            origin, clock = team.agree_on_start(options.warm_up + 0.5)
            crew.tell(origin)
            fault = threading.Timer(origin + options.fault_at - monotonic(), self.strike, [crew])
            if options.fault:
                fault.start()
            looks = [self.look(crew, origin + at) for at in (*starts, starts[-1] + options.period)]
            if options.fault:
                fault.join()
                sleep_until(origin + options.fault_at + options.set.get("expel_after", 30) + 7)
            crew.tell(None)
            heard = crew.hear().values()
            team.share(None)
            say(stage, "everything is dropped; waiting for the memory")
            gates = team.share(await_memory(stage, observer, before["values"], monotonic()))
            expelled = set(before["hosts"]) - set(observer.stats()["hosts"] if observer else ())
        drift = team.drift_since(clock, origin)
        finishes = [end for ends, _ in heard for end in ends]
        by_step = defaultdict(list)
        slowest: dict[float, tuple] = dict.fromkeys(starts, (0, 0, 0))
        for wait in gather_waits(stage, exchanges, finishes, drift, since=-math.inf):
            if not any(map(self.is_lost, (wait.exchange.producer, *wait.path))):
                at, ends = wait.exchange.start, (wait.exchange.producer, *wait.path)
                by_step[at].append(wait.seconds)
                hosts = [rank % stage.hosts for rank in ends]
                slowest[at] = max(slowest[at], (round(1e3 * wait.seconds, 1), *hosts))
        gains = np.diff(np.sum(team.share(looks), axis=0), axis=0)
        least_growth = GROWTH_SHARE * sum(exchange.size for exchange in exchanges) / len(starts)
        grew = {at for at, gain in zip(starts, gains, strict=True) if gain[0] >= least_growth}
        timed = [at for at in starts if at >= 0]
        kinds = {"timed steps": timed, "stores grew": grew, "stores did not": set(starts) - grew}
        node_s, worker_s = gains[-len(timed) :, 1:].mean(axis=0).tolist()
        errors = team.share(sum((errors for _, errors in heard), Counter()))
        return {
            "round_trip_ms": 1e3 * max(team.share(drift["round_trip_s"])),
            "exchange_ms": {
                kind: summarise(seconds for at in steps for seconds in by_step[at])
                for kind, steps in kinds.items()
                if steps
            },
            "p99_of_each_step_ms": [summarise(by_step[at])["p99"] for at in starts],
            "slowest_of_each_step": ["{} ms, {} to {}".format(*slowest[at]) for at in starts],
            "first_step_unix_s": time() - monotonic() + origin + starts[0],
            "growth_of_each_step_mb": (gains[:, 0] / MB).tolist(),
            "cpu_s_of_a_step": {"nodes": node_s, "workers": worker_s},
            "errors": sum(map(Counter, errors), Counter()),
            "hosts_lost": len(stage.victims),
            "hosts_expelled": len(expelled),
            "gate": merge_gates(gates),
        }

    def look(self, crew: Crew, before: float) -> list[float]:
        """The stores' bytes, and the CPU that the nodes and the workers have used."""
        nodes = self.stage.healthy_nodes().values()
        sleep_until(before - LOOK_AHEAD_S)
        return [
            sum(node.shared_bytes() for node in nodes),
            sum(cpu_seconds(node.pid) for node in nodes),
            sum(cpu_seconds(pid) for rank, pid in [*crew.pids.items()] if not self.is_lost(rank)),
        ]


def run(options: Namespace, stage: Stage) -> dict:
    burst = Burst(options, stage)
    floors = {name: burst.time_floor(name) for name in FLOORS if options.idle_floor}
    return {"workers": options.workers, "idle_floor_ms": floors, **burst.time_store()}


def table(result: dict) -> str:
    def each_step(key: str) -> str:
        return " ".join(f"{figure:4.0f}" for figure in result[key])

    facts = {
        "p99 of each step": each_step("p99_of_each_step_ms"),
        "stores' growth, MB": each_step("growth_of_each_step_mb"),
        "CPU s a step": "{nodes:.2f} nodes, {workers:.2f} workers".format(
            **result["cpu_s_of_a_step"]
        ),
        "errors": errors_line(result["errors"]),
        "memory gate": gate_line(result["gate"]),
    }
    if result["hosts_lost"]:
        facts["hosts"] = "{hosts_lost} lost, {hosts_expelled} expelled".format(**result)
    p99s = {kind: row["p99"] for kind, row in result["exchange_ms"].items()}
    p99 = p99s.pop("timed steps")
    summary = [
        f"burst: p99 {p99:.1f} ms",
        ", ".join(f"{kind} {ms:.1f}" for kind, ms in p99s.items()),
        *(f"{p99 / row['p99']:.2f} x {name}" for name, row in result["idle_floor_ms"].items()),
        f"{sum(result['errors'].values())} errors",
        f"gate {'passed' if result['gate']['passed'] else 'MISSED'}",
    ]
    lines = [f"{name:26}{text}" for name, text in facts.items()]
    return "\n".join([heading(result), *wait_rows(result), "", *lines, "", " | ".join(summary)])
