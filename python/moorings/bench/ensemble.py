"""Tidewater's full load, as an ocean scientist would write it: `python -P ensemble.py --help`.

Each member of an ensemble is a process with a few threads. It publishes fields, keeps the fields that it hears of
for a while, passes the news on at each model step, and now and then reads one. Timed 1 MB exchanges run through it all.

This file uses only the documented interface, and is deliberately not tuned to the implementation. Keep it so.
"""

from __future__ import annotations

import argparse
import itertools
import json
import math
import multiprocessing
import os
import random
import resource
import threading
import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import asdict, dataclass, field, fields, replace
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

import moorings

KB, MB = 1 << 10, 1 << 20
ZIPF_EXPONENT = 0.99
COURIERS = 4  # How many notices of each field go round at once.
RELAYS = 3
RECLAIM_SECONDS = 15  # Promise 5.
KEPT_FOR_GOOD = 16 * MB  # By each node.
PATIENCE_SECONDS = 30  # What has not arrived this long after the end never will.


@dataclass(frozen=True)
class Experiment:
    """Rates are for a second and for 1,000 workers, so fewer workers make a smaller load of the same shape."""

    workers: int = 1000
    nodes: int = 60
    seconds: float = 60.0
    handoff_rate: float = 200_000.0
    put_rate: float = 460.0
    remote_fetch_rate: float = 460.0
    exchange_rate: float = 40.0
    step_rate: float = 20.0  # Of each member's model, however many there are.
    keep_seconds: float = (
        15.0  # 3 million handles at 200,000 a second. Also the length of the spin-up.
    )
    news_seconds: float = 50.0  # With the time that it is then kept, 30,000 fields at 460 a second.
    timed_share: float = 0.02  # Of all handoffs.

    def total(self, rate: float) -> float:
        return rate * self.workers / 1000


class Recipe(NamedTuple):
    """Enough to compute a field again, and so to check every byte of it."""

    first_cell: int
    cells: int
    anomaly: np.float64


@dataclass
class Notice:
    """News of a field. It goes round the ensemble `stride` members at a time, so it meets nobody twice."""

    variable: str
    recipe: Recipe
    data: moorings.Handle
    author: int
    stride: int
    stale_at: float
    is_passed_on: bool = True


@dataclass
class Boundary:
    """A timed exchange: 1 MB that the last member of `route` is waiting for."""

    kind: str
    recipe: Recipe
    data: moorings.Handle
    route: list[int]
    due_at: float
    is_measured: bool


class Letter(NamedTuple):
    step: np.int64
    content: Notice | Boundary
    sent_at: float | None  # Only in the timed sample.


@dataclass
class Logbook:
    """One thread's record. Whatever was `begun` and has no entry in `waits` counts as infinite."""

    counts: Counter[str] = field(default_factory=Counter)
    begun: Counter[str] = field(default_factory=Counter)
    waits: defaultdict[str, list[float]] = field(default_factory=lambda: defaultdict(list))
    errors: Counter[str] = field(default_factory=Counter)

    def add(self, other: Logbook) -> None:
        self.counts.update(other.counts)
        self.begun.update(other.begun)
        self.errors.update(other.errors)
        for kind, waits in other.waits.items():
            self.waits[kind] += waits

    def note_error(self, error: Exception) -> None:
        self.errors[f"{type(error).__name__}: {error}"[:160]] += 1


def sleep_until(moment: float) -> None:
    if (remaining := moment - time.monotonic()) > 0:
        time.sleep(remaining)


def zipf_weights(count: int) -> NDArray[np.float64]:
    weights = np.arange(1.0, count + 1) ** -ZIPF_EXPONENT
    return np.asarray(weights / weights.sum())


class Member:
    """One process of the ensemble. Member `rank` lives on host `rank % nodes`."""

    def __init__(self, experiment: Experiment, rank: int, address: str, seed: int) -> None:
        self.experiment = experiment
        self.rank = rank
        self.worker = moorings.connect(address, name=f"member-{rank}")
        shared = np.random.default_rng(seed)
        self.climatology = shared.normal(15, 5, 2 * MB // 8)
        share_of_puts = shared.permutation(zipf_weights(experiment.workers))[rank]
        self.put_rate = float(experiment.total(experiment.put_rate) * share_of_puts)
        self.strides = [
            stride
            for stride in range(1, experiment.workers)
            if math.gcd(stride, experiment.workers) == 1 and stride % experiment.nodes
        ]
        self.step = np.int64(0)
        self.kept: deque[tuple[float, Notice]] = deque()
        self.news: deque[Notice] = deque()
        self.lock = threading.Lock()  # Over `kept`.
        self.start = self.end = math.inf  # Of the measured time.
        self.finished = threading.Event()
        self.logbooks: list[Logbook] = []
        self.reader = ThreadPoolExecutor(1)
        self.reader_log = self.new_logbook()

    def new_logbook(self) -> Logbook:
        log = Logbook()
        self.logbooks.append(log)
        return log

    def is_measured(self, moment: float) -> bool:
        return self.start <= moment < self.end

    def count(self, log: Logbook, what: str, amount: int = 1) -> None:
        if self.is_measured(time.monotonic()):
            log.counts[what] += amount

    def spawn(self, task: Callable[[Logbook], None]) -> threading.Thread:
        def run(log: Logbook) -> None:
            try:
                task(log)
            except Exception as error:
                log.note_error(error)

        thread = threading.Thread(target=run, args=(self.new_logbook(),), daemon=True)
        thread.start()
        return thread

    def arrivals(self, rate: float) -> Iterator[float]:
        """Poisson times until the end, which do not depend on how long anything takes."""
        due_at = self.start - self.experiment.keep_seconds
        while rate and (due_at := due_at + random.expovariate(rate)) < self.end:
            yield due_at

    def new_recipe(self, nbytes: int) -> Recipe:
        return Recipe(random.randrange(MB // 8), nbytes // 8, np.float64(random.gauss(0, 1)))

    def compute(self, recipe: Recipe) -> NDArray[np.float64]:
        return (
            self.climatology[recipe.first_cell : recipe.first_cell + recipe.cells] + recipe.anomaly
        )

    def verify(self, values: NDArray[np.float64], recipe: Recipe) -> None:
        if not np.array_equal(values, self.compute(recipe)):
            raise ValueError("a fetch returned wrong bytes")

    def post(self, log: Logbook, rank: int, content: Notice | Boundary) -> None:
        now = time.monotonic()
        is_timed = self.is_measured(now) and random.random() < self.experiment.timed_share
        if is_timed:
            log.begun["handoff"] += 1
        try:
            self.worker.send(
                f"member-{rank}", Letter(self.step, content, now if is_timed else None)
            )
            log.counts["letters sent"] += 1
        except moorings.Error as error:
            log.note_error(error)

    def publish(self, log: Logbook, news_seconds: float) -> None:
        members = self.experiment.workers
        recipe = self.new_recipe(round(KB * (MB / KB) ** random.random()))
        with self.worker.put(self.compute(recipe)) as data:
            self.count(log, "puts")
            variable = random.choice(["temperature", "salinity", "u", "v", "sea_level"])
            stride = random.choice(self.strides)
            notice = Notice(
                variable, recipe, data, self.rank, stride, time.monotonic() + news_seconds
            )
            for courier in range(COURIERS):
                self.post(
                    log,
                    (self.rank + (1 + courier * members // COURIERS) * stride) % members,
                    notice,
                )

    def publish_restart_fields(self) -> None:
        """Begins with fields of every age, as if the ensemble had been running for a long time."""
        log = self.new_logbook()
        for _ in range(int(self.put_rate * self.experiment.news_seconds + random.random())):
            self.publish(log, random.uniform(0, self.experiment.news_seconds))

    def write_output(self, log: Logbook) -> None:
        for due_at in self.arrivals(self.put_rate):
            sleep_until(due_at)
            try:
                self.publish(log, self.experiment.news_seconds)
            except moorings.Error as error:
                log.note_error(error)

    def next_notice(self, now: float) -> Notice | None:
        while self.news:
            if (notice := self.news.popleft()).stale_at > now:
                return notice
        # With no news, repeat something recent to someone else, so that the rate holds.
        with self.lock:
            if not self.kept:
                return None
            _, notice = self.kept[-random.randint(1, min(len(self.kept), 100))]
        return replace(notice, stride=random.choice(self.strides), is_passed_on=False)

    def run_model(self, log: Logbook) -> None:
        experiment = self.experiment
        per_step = (
            (experiment.handoff_rate - COURIERS * experiment.put_rate) / 1000 / experiment.step_rate
        )
        first = self.start - experiment.keep_seconds + random.random() / experiment.step_rate
        for step in itertools.count():
            due_at = first + step / experiment.step_rate
            if due_at >= self.end or time.monotonic() > self.end + PATIENCE_SECONDS:
                return
            sleep_until(due_at)
            now = time.monotonic()
            self.step = np.int64(step)
            if self.is_measured(due_at):
                log.waits["step lateness"].append(now - due_at)
            for _ in range(int(per_step + random.random())):
                if notice := self.next_notice(now):
                    self.post(log, (self.rank + notice.stride) % experiment.workers, notice)
            with self.lock:
                while self.kept and self.kept[0][0] < now - experiment.keep_seconds:
                    self.kept.popleft()  # Garbage collection drops the handle.

    def analyse(self, log: Logbook) -> None:
        """Reads fields that were made on other hosts, the latest news most often."""
        nodes = self.experiment.nodes
        # This host may have the backup, or a copy that a neighbour fetched. Read more to make up for those.
        surplus = 1.25 * (nodes - 1) / max(nodes - 2, 1)
        for due_at in self.arrivals(self.experiment.remote_fetch_rate / 1000 * surplus):
            sleep_until(due_at)
            try:
                self.read_a_field(log)
            except (moorings.Error, ValueError) as error:
                log.note_error(error)

    def read_a_field(self, log: Logbook) -> None:
        nodes = self.experiment.nodes
        with self.lock:
            foreign = [
                notice for _, notice in reversed(self.kept) if (notice.author - self.rank) % nodes
            ]
        if not foreign:
            return
        notice = foreign[np.random.default_rng().choice(len(foreign), p=zipf_weights(len(foreign)))]
        self.verify(notice.data.fetch(), notice.recipe)
        self.count(log, "fetches")
        self.count(log, "fetched bytes", notice.data.nbytes)

    def choose_route(self, length: int) -> list[int]:
        """Each hop changes host, and the last is not on this one."""
        members, nodes = self.experiment.workers, self.experiment.nodes
        while True:
            route = random.sample(range(members), length)
            hops = [*itertools.pairwise([self.rank, *route]), (self.rank, route[-1])]
            if all((sender - receiver) % nodes for sender, receiver in hops):
                return route

    def send_boundaries(self, log: Logbook) -> None:
        for due_at in self.arrivals(self.experiment.exchange_rate / 1000):
            kind, length = random.choice([("direct", 1), ("relayed", RELAYS + 1)])
            first, *route = self.choose_route(length)
            recipe = self.new_recipe(MB)
            values = self.compute(recipe)
            if is_measured := self.is_measured(due_at):
                log.begun[kind] += 1
            sleep_until(due_at)
            try:
                with self.worker.put(values) as data:
                    self.post(log, first, Boundary(kind, recipe, data, route, due_at, is_measured))
            except moorings.Error as error:
                log.note_error(error)

    def read_boundary(self, boundary: Boundary) -> None:
        try:
            with boundary.data as data:
                values = data.fetch()
                values.sum()
                wait = time.monotonic() - boundary.due_at
                self.verify(values, boundary.recipe)
            if boundary.is_measured:
                self.reader_log.waits[boundary.kind].append(wait)
        except Exception as error:
            self.reader_log.note_error(error)

    def listen(self, log: Logbook) -> None:
        while not self.finished.is_set():
            with suppress(moorings.Timeout):
                self.open_letter(log, self.worker.recv(timeout=1).body)

    def open_letter(self, log: Logbook, letter: Letter) -> None:
        now = time.monotonic()
        if letter.sent_at is not None:
            log.waits["handoff"].append(now - letter.sent_at)
        if self.is_measured(now):
            log.counts["handoffs"] += 1
        match letter.content:
            case Notice() as notice:
                with self.lock:
                    self.kept.append((now, notice))
                if notice.is_passed_on:
                    self.news.append(notice)
            case Boundary(route=[following, *rest]) as boundary:
                with boundary.data:
                    self.post(log, following, replace(boundary, route=rest))
            case Boundary() as boundary:
                self.reader.submit(self.read_boundary, boundary)
        log.counts["letters opened"] += 1

    def letters_outstanding(self) -> int:
        return sum(
            log.counts["letters sent"] - log.counts["letters opened"] for log in self.logbooks
        )

    def work(self, start: float) -> None:
        self.start, self.end = start, start + self.experiment.seconds
        log = self.new_logbook()
        tasks = [self.run_model, self.write_output, self.analyse, self.send_boundaries]
        threads = [self.spawn(task) for task in tasks]
        sleep_until(self.end)
        with self.lock:
            kept = list(self.kept)
        for thread in threads:
            thread.join(max(0, self.end + PATIENCE_SECONDS - time.monotonic()))
            if thread.is_alive():
                log.note_error(TimeoutError("a member's thread did not finish"))
        sleep_until(self.end + 1)  # The census must not slow the last exchanges.
        log.counts["handles"] = len(kept)
        log.counts["distinct handles"] = len({notice.data for _, notice in kept})


def live(experiment: Experiment, rank: int, address: str, seed: int, driver: Connection) -> None:
    """A member's life. It answers the driver after each stage."""
    member = Member(experiment, rank, address, seed)
    listener = member.spawn(member.listen)
    driver.send(None)
    driver.recv()
    member.publish_restart_fields()
    driver.send(None)
    member.work(driver.recv())
    driver.send(None)
    while driver.recv() == "count letters":
        driver.send(member.letters_outstanding())
    member.finished.set()
    listener.join()
    member.reader.shutdown()
    total = Logbook()
    for log in member.logbooks:
        total.add(log)
    driver.send(total)
    driver.recv()
    member.kept.clear()
    member.news.clear()
    driver.send(None)
    driver.recv()  # Stay connected, so that it is the drops that bring the memory back.


class Ensemble:
    """The members' processes, as the driver sees them."""

    def __init__(self) -> None:
        self.pipes: list[Connection] = []
        self.pids: list[int] = []

    def tell(self, order: object) -> None:
        for pipe in self.pipes:
            pipe.send(order)

    def answers(self) -> list[Any]:
        deadline = time.monotonic() + 10 * PATIENCE_SECONDS
        answers = []
        for rank, pipe in enumerate(self.pipes):
            if not pipe.poll(max(0, deadline - time.monotonic())):
                raise RuntimeError(f"member {rank} is stuck. Try a smaller load.")
            try:
                answers.append(pipe.recv())
            except EOFError:
                raise RuntimeError(f"member {rank} has died. Its own error is above.") from None
        return answers

    def ask(self, order: object) -> list[Any]:
        self.tell(order)
        return self.answers()


@contextmanager
def launch(experiment: Experiment, addresses: Sequence[str]) -> Iterator[Ensemble]:
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload(["numpy", "moorings", __name__])
    seed = random.getrandbits(64)
    ensemble = Ensemble()
    processes = []
    try:
        for rank in range(experiment.workers):
            ours, theirs = context.Pipe()
            address = addresses[rank % experiment.nodes]
            process = context.Process(
                target=live, args=(experiment, rank, address, seed, theirs), daemon=True
            )
            process.start()
            theirs.close()
            processes.append(process)
            ensemble.pipes.append(ours)
            ensemble.pids.append(process.pid or 0)
        ensemble.answers()
        yield ensemble
    finally:
        for process in processes:
            process.kill()
        for process in processes:
            process.join()


def cpu_seconds(pids: Sequence[int]) -> float:
    stats = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids)
    return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def shared_memory_bytes(pid: int) -> int:
    """What the operating system has given to the shared-memory files that a process has open."""
    sizes = {}
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            if os.readlink(descriptor).startswith(("/memfd:", "/dev/shm/")):
                status = descriptor.stat()
                sizes[status.st_ino] = status.st_blocks * 512
    return sum(sizes.values())


def seconds_until(condition: Callable[[], bool], since: float, limit: float) -> float:
    while not condition():
        if time.monotonic() > since + limit:
            return math.inf
        time.sleep(0.1)
    return time.monotonic() - since


def waits_with_failures(log: Logbook, *kinds: str) -> list[float]:
    waits = []
    for kind in kinds:
        waits += log.waits[kind] + [math.inf] * (log.begun[kind] - len(log.waits[kind]))
    return waits


def summarise(waits: list[float]) -> dict[str, float]:
    ordered = sorted(waits)
    summary: dict[str, float] = {"count": len(ordered), "failed": ordered.count(math.inf)}
    if ordered:
        for name, share in {"p50": 0.5, "p99": 0.99, "p99.9": 0.999, "max": 1}.items():
            summary[f"{name}_ms"] = 1000 * ordered[math.ceil(share * len(ordered)) - 1]
    return summary


def run(experiment: Experiment, cluster: moorings.LocalCluster) -> dict[str, Any]:
    node_pids = [node.pid for node in cluster.nodes]
    addresses = [node.address for node in cluster.nodes]
    with launch(experiment, addresses) as ensemble, moorings.connect(addresses[0]) as observer:
        ensemble.ask("publish restart fields")
        start = time.monotonic() + 1 + experiment.keep_seconds
        ensemble.tell(start)
        sleep_until(start)
        nodes_before, workers_before = cpu_seconds(node_pids), cpu_seconds(ensemble.pids)
        sleep_until(start + experiment.seconds)
        nodes_after, workers_after = cpu_seconds(node_pids), cpu_seconds(ensemble.pids)
        at_end = observer.stats()
        memory_at_end = sum(map(shared_memory_bytes, node_pids))
        ensemble.answers()
        seconds_until(
            lambda: sum(ensemble.ask("count letters")) == 0, time.monotonic(), PATIENCE_SECONDS
        )
        log = Logbook()
        for logbook in ensemble.ask("hand in logbooks"):
            log.add(logbook)

        dropped_at = time.monotonic()
        ensemble.ask("drop everything")
        limit = 2 * RECLAIM_SECONDS
        store_empty = seconds_until(
            lambda: observer.stats()["stored_bytes"] == 0, dropped_at, limit
        )
        memory_back = seconds_until(
            lambda: all(shared_memory_bytes(pid) <= KEPT_FOR_GOOD for pid in node_pids),
            dropped_at,
            limit,
        )
        memory_left = sum(map(shared_memory_bytes, node_pids))

    if lost := log.counts["letters sent"] - log.counts["letters opened"]:
        log.errors["a message did not arrive"] = lost
    return {
        "experiment": asdict(experiment),
        "cores": len(os.sched_getaffinity(0)),
        "waits": {
            "exchange": summarise(waits_with_failures(log, "direct", "relayed")),
            **{
                kind: summarise(waits_with_failures(log, kind))
                for kind in ("direct", "relayed", "handoff", "step lateness")
            },
        },
        "per_second": {
            what: log.counts[what] / experiment.seconds
            for what in ("handoffs", "puts", "fetches", "fetched bytes")
        },
        "at_end": {
            "values": at_end["values"],
            "handles": log.counts["handles"],
            "distinct_handles": log.counts["distinct handles"],
            "shared_memory_bytes": memory_at_end,
        },
        "cpu_cores": {
            "nodes": (nodes_after - nodes_before) / experiment.seconds,
            "workers": (workers_after - workers_before) / experiment.seconds,
        },
        "memory": {
            "store_empty_seconds": store_empty,
            "back_seconds": memory_back,
            "left_bytes": memory_left,
            "is_back_in_time": max(store_empty, memory_back) <= RECLAIM_SECONDS,
        },
        "errors": dict(log.errors),
    }


def node_memory(experiment: Experiment) -> int:
    """Room for every live field, since Zipf's law may give one host far more than its share."""
    mean_size = (MB - KB) / math.log(MB / KB)
    fields_alive = experiment.total(experiment.put_rate) * (
        experiment.news_seconds + experiment.keep_seconds
    )
    return int(fields_alive * mean_size) + 1024 * MB


def main() -> None:
    parser = argparse.ArgumentParser(description=Experiment.__doc__)
    for option in fields(Experiment):
        flag = "--" + option.name.replace("_", "-")
        parser.add_argument(
            flag, type=type(option.default), default=option.default, help="default: %(default)s"
        )
    experiment = Experiment(**vars(parser.parse_args()))
    if not 3 <= experiment.nodes <= experiment.workers / 2:
        parser.error("use at least three nodes, and at least two workers for each")
    with moorings.LocalCluster(hosts=experiment.nodes, memory=node_memory(experiment)) as cluster:
        result = run(experiment, cluster)
    print(json.dumps(result, indent=2))
    raise SystemExit(bool(result["errors"]) or not result["memory"]["is_back_in_time"])


if __name__ == "__main__":
    main()
