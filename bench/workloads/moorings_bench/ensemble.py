"""The second full load: Tidewater's rates and sizes, as an ocean scientist would write them.

Each member of an ensemble is a process with a few threads. It publishes fields, keeps the fields
that it hears of for a while, passes the news on at each model step, and now and then reads one.
Timed 1 MB exchanges run through it all. Times are seconds since the run's origin.

It was written from the user's documents alone, and is not tuned to the implementation. Keep it so:
if it is slow, make Moorings faster.
"""

import gc
import itertools
import math
import random
import threading
import time
from collections import Counter, deque
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, replace
from multiprocessing.connection import Connection
from typing import NamedTuple

import numpy as np

import moorings

from .handoffs import HandoffLog, Stamp
from .payload import KB, MB, WrongBytes
from .plan import DIRECT, RELAYED, Exchange
from .player import PATIENCE_S, Script
from .team import Failed
from .timing import sleep_until

ZIPF_EXPONENT = 0.99
COURIERS = 4  # How many notices of each field go round at once.
RELAYS = 3
STEP_RATE = 20  # Of each member's model, a second.


@dataclass(frozen=True)
class Experiment:
    """Rates are for the whole ensemble, a second. Member `rank` lives on host `rank % nodes`."""

    workers: int
    nodes: int
    seed: int
    handoff_rate: float
    put_rate: float  # And of remote fetches.
    keep_seconds: float  # For which a member keeps a field that it has heard of.
    news_seconds: float  # For which a new field is passed on.

    def __post_init__(self) -> None:
        if self.workers < 2 * self.nodes:
            raise Failed("ensemble needs at least two workers for each host")
        if self.news_seconds <= 0 or self.handoff_rate <= COURIERS * self.put_rate:
            raise Failed(
                "--values / --puts must be over --handles / --rate, so that a value outlives a "
                f"handle, and --rate over {COURIERS} x --puts"
            )


class Recipe(NamedTuple):
    """Enough to compute a field again, and so to check every byte of it."""

    first_cell: int
    cells: int
    anomaly: np.float64


@dataclass
class Notice:
    """News of a field. It goes round `stride` members at a time, so it meets nobody twice."""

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
    number: int


class Letter(NamedTuple):
    step: np.int64
    content: Notice | Boundary
    stamp: Stamp | None  # Only in the timed sample.


def name_of(rank: int) -> str:
    return f"member-{rank}"


def zipf_weights(count: int) -> np.ndarray:
    weights = np.arange(1.0, count + 1) ** -ZIPF_EXPONENT
    return weights / weights.sum()


def arrivals(rng: np.random.Generator, rate: float, begin: float, end: float) -> Iterator[float]:
    """Poisson times, which do not depend on how long anything takes."""
    due_at = begin
    while rate and (due_at := due_at + rng.exponential(1 / rate)) < end:
        yield due_at


def choose_route(experiment: Experiment, rng: np.random.Generator, length: int) -> list[int]:
    """Each hop changes host, and the last member is not on the first's."""
    while True:
        route = rng.choice(experiment.workers, length, replace=False).tolist()
        hops = [*itertools.pairwise(route), (route[0], route[-1])]
        if all((sender - receiver) % experiment.nodes for sender, receiver in hops):
            return route


def draw_exchanges(
    experiment: Experiment, rng: np.random.Generator, rate: float, begin: float, end: float
) -> list[Exchange]:
    exchanges = []
    for due_at in arrivals(rng, rate, begin, end):
        kind, length = (DIRECT, 2) if rng.random() < 0.5 else (RELAYED, 2 + RELAYS)
        producer, *route = choose_route(experiment, rng, length)
        exchanges.append(Exchange(kind, due_at, MB, 0, producer, (tuple(route),)))
    return exchanges


class Logbook:
    """What a member's threads measure, in the form in which the benchmark adds it up."""

    def __init__(self, rank: int, duration_s: float) -> None:
        self.timed = HandoffLog(rank, duration_s)
        self.sent_by_thread: Counter[int] = Counter()
        self.received = 0
        self.worst_step_lateness = 0.0
        self.marks: list[tuple[int, int]] = []
        self.puts: list[tuple[int, float]] = []
        self.fetches: list[tuple[int, int, int, float, float]] = []
        self.finishes: list[tuple[int, int, float]] = []
        self.errors: list[str] = []

    @contextmanager
    def noting_errors(self) -> Iterator[None]:
        try:
            yield
        except moorings.Error as error:
            self.errors.append(type(error).__name__)

    def findings(self) -> dict:
        return self.timed.findings() | {
            "sent_less_received": self.sent_by_thread.total() - self.received,
            "lateness_s": self.worst_step_lateness,
            "marks": self.marks,
            "puts": self.puts,
            "fetches": self.fetches,
            "finishes": self.finishes,
            "errors": Counter(self.errors),
        }


class Member:
    """One process of the ensemble."""

    def __init__(
        self, rank: int, worker: moorings.Worker, _ids, script: Script, experiment: Experiment
    ) -> None:
        gc.unfreeze()  # The benchmark hides its objects from the collector, but users don't.
        self.rank, self.worker, self.script, self.experiment = rank, worker, script, experiment
        shared = np.random.default_rng(experiment.seed)
        self.climatology = shared.normal(15, 5, 2 * MB // 8)
        share_of_puts = shared.permutation(zipf_weights(experiment.workers))[rank]
        self.put_rate = float(experiment.put_rate * share_of_puts)
        self.strides = [
            stride
            for stride in range(1, experiment.workers)
            if math.gcd(stride, experiment.workers) == 1 and stride % experiment.nodes
        ]
        self.step = np.int64(0)
        self.kept: deque[tuple[float, Notice]] = deque()
        self.news: deque[Notice] = deque()
        self.lock = threading.Lock()  # Over `kept`.
        self.origin = math.inf
        self.begin, self.end = -script.warm_up_s, script.load_ends_s
        self.finished = threading.Event()
        self.reader = ThreadPoolExecutor(1)
        self.readings: list[Future] = []
        self.log = Logbook(rank, script.duration_s)

    def now(self) -> float:
        """The clock stands still until the run begins, so that set-up ages nothing."""
        return max(time.monotonic() - self.origin, self.begin)

    def sleep_until(self, moment: float) -> None:
        sleep_until(self.origin + moment)

    def is_measured(self, moment: float) -> bool:
        return 0 <= moment < self.script.duration_s

    def on_schedule(self, rate: float) -> Iterator[float]:
        for due_at in arrivals(np.random.default_rng(), rate, self.begin, self.end):
            self.sleep_until(due_at)
            yield due_at

    def new_recipe(self, nbytes: int) -> Recipe:
        return Recipe(random.randrange(MB // 8), nbytes // 8, np.float64(random.gauss(0, 1)))

    def compute(self, recipe: Recipe) -> np.ndarray:
        first_cell, cells, anomaly = recipe
        return self.climatology[first_cell : first_cell + cells] + anomaly

    def verify(self, values: np.ndarray, recipe: Recipe) -> None:
        if not np.array_equal(values, self.compute(recipe)):
            raise WrongBytes(f"a field of {recipe.cells} cells came back changed")

    def post(self, rank: int, content: Notice | Boundary) -> None:
        is_timed = random.random() < self.script.timed_share
        stamp = self.log.timed.stamp(rank, self.now()) if is_timed else None
        try:
            self.worker.send(name_of(rank), Letter(self.step, content, stamp))
            self.log.sent_by_thread[threading.get_ident()] += 1
        except moorings.Error as error:
            self.log.errors.append(type(error).__name__)

    def publish(self, due_at: float, news_seconds: float) -> None:
        members = self.experiment.workers
        recipe = self.new_recipe(round(KB * (MB / KB) ** random.random()))
        with self.worker.put(self.compute(recipe)) as data:
            if self.is_measured(due_at):
                self.log.puts.append((data.nbytes, self.now() - due_at))
            variable = random.choice(["temperature", "salinity", "u", "v", "sea_level"])
            stride = random.choice(self.strides)
            notice = Notice(variable, recipe, data, self.rank, stride, self.now() + news_seconds)
            for courier in range(COURIERS):
                head_start = 1 + courier * members // COURIERS
                self.post((self.rank + head_start * stride) % members, notice)

    def publish_restart_fields(self) -> None:
        """Begins with fields of every age, as if the ensemble had been running for a long time."""
        news_seconds = self.experiment.news_seconds
        for _ in range(int(self.put_rate * news_seconds + random.random())):
            self.publish(self.begin, random.uniform(0, news_seconds))

    def write_output(self) -> None:
        for due_at in self.on_schedule(self.put_rate):
            with self.log.noting_errors():
                self.publish(due_at, self.experiment.news_seconds)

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

    def run_model(self) -> None:
        experiment = self.experiment
        passed_on = experiment.handoff_rate - COURIERS * experiment.put_rate
        per_step = passed_on / experiment.workers / STEP_RATE
        first = self.begin + random.random() / STEP_RATE
        for step in itertools.count():
            due_at = first + step / STEP_RATE
            if due_at >= self.end:
                return
            self.sleep_until(due_at)
            now = self.now()
            self.step = np.int64(step)
            if self.is_measured(due_at):
                self.log.worst_step_lateness = max(self.log.worst_step_lateness, now - due_at)
            if now > self.end + PATIENCE_S:
                return
            for _ in range(int(per_step + random.random())):
                if notice := self.next_notice(now):
                    self.post((self.rank + notice.stride) % experiment.workers, notice)
            with self.lock:
                while self.kept and self.kept[0][0] < now - experiment.keep_seconds:
                    self.kept.popleft()  # Garbage collection drops the handle.

    def analyse(self) -> None:
        """Reads fields that were made on other hosts, the latest news most often."""
        experiment = self.experiment
        # Only a host's first read of a field is remote, and never the backup's. So read enough
        # for each field to reach about 1.2 of the other hosts.
        share_of_hosts = min(1.2 / (experiment.nodes - 2), 0.6)
        reads_per_field = -(experiment.nodes - 1) * math.log(1 - share_of_hosts)
        for _ in self.on_schedule(reads_per_field * experiment.put_rate / experiment.workers):
            with self.log.noting_errors():
                self.read_a_field()

    def read_a_field(self) -> None:
        nodes = self.experiment.nodes
        with self.lock:
            foreign = [
                notice for _, notice in reversed(self.kept) if (notice.author - self.rank) % nodes
            ]
        if not foreign:
            return
        notice = foreign[np.random.default_rng().choice(len(foreign), p=zipf_weights(len(foreign)))]
        began = self.now()
        self.verify(notice.data.fetch(), notice.recipe)
        which = (notice.recipe.first_cell, notice.data.nbytes, notice.author)
        self.log.fetches.append((*which, began, self.now() - began))

    def send_boundaries(self) -> None:
        for number, exchange in self.script.starts.get(self.rank, ()):
            first, *route = exchange.paths[0]
            recipe = self.new_recipe(MB)
            values = self.compute(recipe)
            aim = self.script.aim(exchange.paths, name_of)
            self.sleep_until(exchange.start)
            with self.log.noting_errors(), self.worker.put(values, **aim) as data:
                self.post(first, Boundary(exchange.kind, recipe, data, route, number))

    def read_boundary(self, boundary: Boundary) -> None:
        with self.log.noting_errors():
            with boundary.data as data:
                values = data.fetch()
                values.sum()
                read_at = self.now()
                self.verify(values, boundary.recipe)
            self.log.finishes.append((boundary.number, self.rank, read_at))
            if boundary.number in self.script.watched:
                self.script.frees.watch(data.id, MB, self.now())

    def listen(self) -> None:
        while True:
            try:
                self.open_letter(self.worker.recv(timeout=1).body)
            except moorings.Timeout:
                if self.finished.is_set():
                    return

    def open_letter(self, letter: Letter) -> None:
        now = self.now()
        if letter.stamp:
            self.log.timed.note_arrival(letter.stamp, now)
        self.log.received += 1
        match letter.content:
            case Notice() as notice:
                with self.lock:
                    self.kept.append((now, notice))
                if notice.is_passed_on:
                    self.news.append(notice)
            case Boundary(route=[following, *rest]) as boundary:
                with boundary.data:
                    self.post(following, replace(boundary, route=rest))
            case Boundary() as boundary:
                self.readings.append(self.reader.submit(self.read_boundary, boundary))

    def work(self, threads: ThreadPoolExecutor) -> None:
        jobs = [self.run_model, self.write_output, self.analyse, self.send_boundaries]
        running = [threads.submit(job) for job in jobs]
        for moment in (0, self.script.duration_s):
            self.sleep_until(moment)
            self.log.marks.append((self.log.received, len(self.kept)))
        for job in running:
            job.result()
        expected = self.script.expected[self.rank]
        while len(self.log.finishes) < expected and self.now() < self.end + PATIENCE_S:
            time.sleep(0.25)
        with self.log.noting_errors():
            self.worker.flush(timeout=PATIENCE_S)

    def play(self, parent: Connection) -> None:
        """Goes through the same stages as the benchmark's other workers."""

        def meet(answer: dict | None = None):
            parent.send(answer)
            return parent.recv()

        threads = ThreadPoolExecutor(5)
        listener = threads.submit(self.listen)
        self.publish_restart_fields()
        meet()
        self.origin = meet()
        self.work(threads)
        meet()
        self.finished.set()
        listener.result()
        for reading in self.readings:
            reading.result()
        self.kept.clear()
        self.news.clear()
        meet(self.log.findings())  # Still connected, so it is the drops that bring memory back.
