"""One run of a workload on this machine: the idle floor, set-up, the timed part and the gate."""

import contextlib
import os
import signal
import sys
import threading
import time
from argparse import Namespace
from collections import Counter
from dataclasses import dataclass, field
from multiprocessing.connection import Connection

import numpy as np

import moorings

from . import handoffs, phases, plan, workloads
from .crew import Crew
from .floor import Floor
from .frees import Frees
from .native import native_crew
from .payload import MB, Payload
from .player import Script
from .stage import Stage, busy_seconds, cpu_seconds, machine_seconds, queued_seconds
from .timing import sleep_until

FLOOR_IDLE_RATE = 100  # Of each kind, a second.
RECLAIM_LIMIT_S = 15
IDLE_POOL_BYTES = 16 * MB
LARGE_VALUE = 64 * MB
COUNTERS = ("values", "handles", "handoffs", "bookkeeping_messages", "bookkeeping_bytes")
SIZES = ("memory_bytes", "stored_bytes", "spilled_bytes")  # An older build lacks the last.


@dataclass
class Record:
    """What rank 0 knows after a run. `machines` has one entry for each rank that lasted."""

    workers: int
    idle_floor: list[plan.Wait] = field(default_factory=list)
    loaded_floor: list[plan.Wait] = field(default_factory=list)
    exchanges: list[plan.Wait] = field(default_factory=list)
    handoff_waits_s: list[float] = field(default_factory=list)
    passages: list[phases.Passage] = field(default_factory=list)
    machines: list[dict] = field(default_factory=list)


def say(stage: Stage, news: str) -> None:
    if stage.team.rank == 0:
        print(f"{time.strftime('%H:%M:%S')} {news}", file=sys.stderr)


class Run:
    def __init__(self, options: Namespace, stage: Stage) -> None:
        self.options, self.stage, self.team = options, stage, stage.team
        self.rng = np.random.default_rng(options.seed)
        self.workload = workloads.draw(options, stage.hosts, self.rng)
        largest = max((exchange.size for exchange in self.workload.exchanges), default=MB)
        self.payload = Payload(options.seed, max(largest, MB))
        self.frees = Frees()
        self.record = Record(self.workload.workers)
        self.observer: moorings.Worker | None = None

    def perform(self) -> Record:
        stage = self.stage
        address = next(iter(stage.local_hosts.values())).address
        floor = Floor(stage, self.payload)
        with floor.crew, contextlib.ExitStack() as stack:
            self.time_idle_floor(floor)
            self.watcher = stack.enter_context(
                Crew(["watcher"], lambda _, parent: self.frees.follow(address, parent))
            )
            at_rest = sum(node.private_bytes() for node in stage.healthy_nodes().values())
            self.crew = stack.enter_context(self.fork_workers())
            if self.team.rank == 0:
                self.observer = stack.enter_context(moorings.connect(address))
            self.set_up()
            self.time_load(floor, at_rest)
            self.crew.tell(None)
            self.crew.hear()
        return self.record

    def time_idle_floor(self, floor: Floor) -> None:
        seconds = self.options.idle_floor
        say(self.stage, f"timing the idle floor for {seconds:g} s")
        rate = FLOOR_IDLE_RATE if self.team.size == 1 else self.options.floor_rate
        exchanges = floor.plan(self.rng, rate, -0.5, seconds)
        origin, clock = self.team.agree_on_start(0.7)
        floor.start(exchanges, origin)
        finishes = floor.finishes()
        self.team.share(None)
        self.record.idle_floor = gather_waits(
            self.stage, exchanges, finishes, self.team.drift_since(clock, origin)
        )

    def watched(self) -> set[int]:
        """Every large value, and enough others to make up the rate that was asked for."""
        timed = {n: e for n, e in enumerate(self.workload.exchanges) if e.start >= 0}
        wanted = self.options.watch_rate * self.options.duration
        if self.options.workload == "counts":
            wanted /= 2  # The load's own values are the other half.
        return {
            number
            for number, exchange in timed.items()
            if wanted and (exchange.size > LARGE_VALUE or self.rng.random() < wanted / len(timed))
        }

    def fork_workers(self) -> Crew:
        options, stage = self.options, self.stage
        workers, exchanges, player, load, name_of = self.workload
        say(stage, f"setting up {workers} workers on {stage.hosts} hosts")
        lost = stage.victims if options.fault in ("kill", "lose") else set()
        script = Script(
            hosts=stage.hosts,
            workers=workers,
            payload=self.payload,
            is_aimed=options.aimed,
            warm_up_s=options.warm_up,
            duration_s=options.duration,
            load_ends_s=options.duration + workloads.GRACE_S,
            starts=plan.by_producer(exchanges),
            expected=Counter(
                path[-1]
                for exchange in exchanges
                for path in exchange.paths
                if not any(w % stage.hosts in lost for w in (exchange.producer, *path))
            ),
            watched=self.watched(),
            frees=self.frees,
            timed_share=options.timed_share,
        )
        if options.native and options.workload != "relay":  # Its players start their own.
            return native_crew(stage, script, load)

        def job(index: int, parent: Connection) -> None:
            with moorings.connect(stage.address_of(index), name=name_of(index)) as worker:
                parent.send(worker.id)
                player(index, worker, parent.recv(), script).play(parent)
            parent.send(None)

        return Crew(stage.local_workers(workers), job)

    def set_up(self) -> None:
        self.values_before = self.observer.stats()["values"] if self.observer else 0
        ids = dict(pair for part in self.team.share([*self.crew.hear().items()]) for pair in part)
        self.crew.tell([ids[index] for index in range(self.workload.workers)])
        self.barrier()
        self.crew.hear()
        self.team.share(None)

    def barrier(self) -> None:
        self.crew.hear()
        self.team.share(None)
        self.crew.tell(None)

    def time_load(self, floor: Floor, at_rest: int) -> None:
        options, team = self.options, self.team
        say(
            self.stage,
            f"running for {options.duration:g} s, after {options.warm_up:g} s to warm up",
        )
        floor_plan = floor.plan(self.rng, options.floor_rate, -options.warm_up, options.duration)
        origin, clock = team.agree_on_start(options.warm_up + 0.5 + options.duration / 1000)
        floor.start(floor_plan, origin)
        self.watcher.tell(origin)
        self.crew.tell(origin)
        samples = self.observe(origin)
        floor_finishes = floor.finishes()
        self.barrier()
        players = self.crew.hear()
        say(self.stage, "everything is dropped; waiting for the memory")
        gate = self.await_memory(origin)
        self.frees.close()
        frees = self.watcher.hear()["watcher"]
        team.share(None)
        drift = team.drift_since(clock, origin)
        finishes = [end for player in players.values() for end in player.pop("finishes")]
        self.record.exchanges = gather_waits(self.stage, self.workload.exchanges, finishes, drift)
        self.record.loaded_floor = gather_waits(self.stage, floor_plan, floor_finishes, drift)
        mine: dict = {
            "private_bytes_at_rest": at_rest,
            "samples": samples,
            "players": list(players.items()),
        }
        mine |= {"gate": gate, "frees": frees, "drift": drift}
        machines = team.gather(mine)
        self.record.machines = [machine for machine in machines if machine]
        if machines:
            pairs = [pair for machine in self.record.machines for pair in machine["players"]]
            drifts = [(machines[rank] or mine)["drift"] for rank in self.stage.rank_of_host]
            self.record.handoff_waits_s = handoffs.waits(pairs, drifts, self.stage.victims)
            self.record.passages = phases.passages(self.workload.exchanges, pairs, drifts)

    def observe(self, origin: float) -> list[dict]:
        """Samples the nodes from the start of the timed part to its end, and injects the fault."""
        options = self.options
        if options.fault:
            delay_s = origin + options.fault_at - time.monotonic()
            fault = threading.Timer(delay_s, self.strike)
            fault.start()
        samples = []
        for at_s in [*np.arange(0, options.duration, options.sample_every), options.duration]:
            sleep_until(origin + at_s)
            samples.append(self.sample(origin))
        if options.fault:
            fault.join()
        return samples

    def sample(self, origin: float) -> dict:
        nodes = self.stage.healthy_nodes().values()
        pids = [
            p
            for i, p in list(self.crew.pids.items())
            if i % self.stage.hosts not in self.stage.victims
        ]
        at_s = time.monotonic() - origin
        # First, since a full machine takes seconds over the rest, and the load may end meanwhile.
        stats = self.observer.stats() if self.observer else None
        sample = {
            "at_s": at_s,
            "node_cpu_s": [cpu_seconds(node.pid) for node in nodes],
            "machine_cpu_s": busy_seconds(),
            "machine_s": machine_seconds(),
            "queued_s": [
                sum(queued_seconds(it.pid) for it in nodes),
                sum(map(queued_seconds, pids)),
            ],
            "worker_cpu_s": sum(map(cpu_seconds, pids)),
            "private_bytes": sum(node.private_bytes() for node in nodes),
            "shared_bytes": sum(node.shared_bytes() for node in nodes),
        }
        if stats:
            fills = [
                it["used_bytes"] / max(it["memory_bytes"], 1) for it in stats["hosts"].values()
            ]
            sample["fullest_store"], sample["fill"] = max(fills), sum(fills) / len(fills)
            sample["stats"] = {name: stats.get(name, 0) for name in (*COUNTERS, *SIZES)}
        return sample

    def strike(self) -> None:
        """Kills or pauses the last hosts, each of which is its node and all its workers."""
        stage, fault = self.stage, self.options.fault
        if fault == "lose":
            self.team.forget(stage.rank_of_host[-1])
        nodes = [node.pid for host, node in stage.local_hosts.items() if host in stage.victims]
        if fault == "lose" or not nodes:
            return
        workers = [index for index in self.crew.pids if index % stage.hosts in stage.victims]
        pids = [*nodes, *(self.crew.pids[i] for i in workers)]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        if fault == "kill":
            for pid in nodes:
                os.kill(pid, signal.SIGKILL)
            self.crew.kill(workers)
            return
        time.sleep(self.options.pause_for)
        for pid in pids:
            os.kill(pid, signal.SIGCONT)

    def await_memory(self, origin: float) -> dict:
        """The gate: with the workers still connected, no value and no more than the idle pool."""
        options = self.options
        self.team.share(None)
        began = time.monotonic()
        if options.fault in ("kill", "lose"):
            expelled = origin + options.fault_at + options.set.get("expel_after", 30) + 3
            began = max(began, expelled)
        return await_memory(self.stage, self.observer, self.values_before, began)


def gather_waits(
    stage: Stage, exchanges: list, finishes: list, drift: dict, since: float = 0
) -> list[plan.Wait]:
    """Rank 0 gets the waits of all machines' exchanges that started `since` then."""
    parts = stage.team.gather((finishes, drift))
    if not parts:
        return []
    parts = [part or ([], drift) for part in parts]
    drifts = [parts[rank][1] for rank in stage.rank_of_host]
    return plan.waits(exchanges, [end for ends, _ in parts for end in ends], drifts, since)


def await_memory(stage: Stage, observer, values_before: int, since: float) -> dict:
    while True:
        largest = max((node.shared_bytes() for node in stage.healthy_nodes().values()), default=0)
        stats = observer.stats() if observer else {"values": values_before}
        left = stats["values"] - values_before
        is_disk_clear = values_before > 0 or not stats.get("spilled_bytes")
        waited_s = time.monotonic() - since
        passed = largest <= IDLE_POOL_BYTES and left <= 0 and is_disk_clear
        if passed or waited_s > RECLAIM_LIMIT_S:
            return {
                "passed": passed,
                "after_s": max(waited_s, 0),
                "values_left": left,
                "largest_store_bytes": largest,
            }
        time.sleep(0.25)
