"""Many hosts feed the output ranks of one, as fast as those can take it, beside plain sockets.

    .venv/bin/python bench/fan_in.py --hosts 16 --readers 4 --sizes 1 16

Each feeding host has one rank, which may be a few values ahead of its reader. Every byte is
compared. `aimed` adds `to=` to each put. The sockets keep no backup, and reuse their buffers.
"""

import argparse
import itertools
import multiprocessing
import secrets
import selectors
import socket
import statistics
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial

import numpy as np

import moorings
from moorings_bench.payload import GB, MB, OFFSET_RANGE, Payload

TIMEOUT_S = 120
WARM_UP_S = 2.0
VALUES_AHEAD = 4
FORK = multiprocessing.get_context("fork")


@dataclass
class Feed:
    options: argparse.Namespace
    size: int

    def __post_init__(self) -> None:
        self.payload = Payload(secrets.randbits(32), self.size)
        self.taken = FORK.Array("q", self.options.readers, lock=False)
        self.is_over = FORK.Value("b", False, lock=False)
        self.feeders = range(self.options.hosts)

    def offsets(self, feeder: int) -> Iterator[int]:
        rng = np.random.default_rng(feeder)
        return (64 * int(rng.integers(OFFSET_RANGE // 64)) for _ in itertools.count())

    def arrays(self, feeder: int) -> Iterator[np.ndarray]:
        offsets = itertools.takewhile(lambda _: not self.is_over.value, self.offsets(feeder))
        return (self.payload.array(offset, self.size) for offset in offsets)

    def feeders_of(self, reader: int) -> dict[int, Iterator[int]]:
        return {it: self.offsets(it) for it in self.feeders[reader :: self.options.readers]}

    def take(self, reader: int, array: np.ndarray, offset: int) -> None:
        self.payload.check(array, offset, self.size)
        self.taken[reader] += self.size

    def run(self, read: Callable[[int], None], feed: Callable[[int], None]) -> float:
        """The GB a second that the readers take."""
        jobs = [partial(read, reader) for reader in range(self.options.readers)]
        jobs += [partial(feed, feeder) for feeder in self.feeders]
        ranks = [FORK.Process(target=job, daemon=True) for job in jobs]
        for rank in ranks:
            rank.start()
        marks = []
        for pause in (WARM_UP_S, self.options.duration):
            time.sleep(pause)
            marks.append((sum(self.taken), time.monotonic()))
        self.is_over.value = True
        for rank in ranks:
            rank.join(TIMEOUT_S)
            if rank.exitcode != 0:
                raise SystemExit("a rank failed or hung")
        taken, seconds = np.subtract(marks[1], marks[0])
        return taken / seconds / 1e9


def on_moorings(feed: Feed, is_aimed: bool) -> float:
    def read(reader: int) -> None:
        offsets = feed.feeders_of(reader)
        with moorings.connect(cluster.nodes[-1].address, name=f"reader-{reader}") as worker:
            while offsets:
                message = worker.recv(timeout=TIMEOUT_S)
                feeder, handle = message.body
                if handle is None:
                    del offsets[feeder]
                    continue
                with handle:
                    feed.take(reader, handle.fetch(), next(offsets[feeder]))
                worker.send(message.sender, None)

    def write(feeder: int) -> None:
        reader, ahead = f"reader-{feeder % feed.options.readers}", 0
        with moorings.connect(cluster.nodes[feeder].address) as worker:
            for array in feed.arrays(feeder):
                with worker.put(array, to=reader if is_aimed else None) as handle:
                    worker.send(reader, (feeder, handle), timeout=TIMEOUT_S)
                if (ahead := ahead + 1) >= VALUES_AHEAD:
                    worker.recv(timeout=TIMEOUT_S)
            for _ in range(min(ahead, VALUES_AHEAD - 1)):
                worker.recv(timeout=TIMEOUT_S)
            worker.send(reader, (feeder, None))

    with moorings.LocalCluster(feed.options.hosts + 1, memory=2 * GB) as cluster:
        return feed.run(read, write)


def on_sockets(feed: Feed) -> float:
    def read(reader: int) -> None:
        lines = selectors.DefaultSelector()
        for feeder, offsets in feed.feeders_of(reader).items():
            state = [offsets, np.ones(feed.size, np.uint8), 0]
            lines.register(listeners[feeder].accept()[0], selectors.EVENT_READ, state)
        while lines.get_map():
            for (line, _, _, state), _ in lines.select():
                offsets, buffer, filled = state
                if not (count := line.recv_into(buffer[filled:])):  # type: ignore[union-attr]
                    lines.unregister(line)
                state[2] = (filled + count) % feed.size
                if count and not state[2]:
                    feed.take(reader, buffer, next(offsets))

    def write(feeder: int) -> None:
        with socket.create_connection(listeners[feeder].getsockname()) as line:
            line.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
            for array in feed.arrays(feeder):
                line.sendall(array.data)

    with ExitStack() as stack:
        listen = partial(socket.create_server, ("127.0.0.1", 0))
        listeners = [stack.enter_context(listen()) for _ in feed.feeders]
        return feed.run(read, write)


SYSTEMS: dict[str, Callable[[Feed], float]] = {
    "sockets": on_sockets,
    "plain": partial(on_moorings, is_aimed=False),
    "aimed": partial(on_moorings, is_aimed=True),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, default=16, help="that feed")
    parser.add_argument("--readers", type=int, default=4, help="output ranks, all on one host")
    parser.add_argument("--sizes", type=int, nargs="+", default=[1, 16], metavar="MB")
    parser.add_argument("--systems", nargs="+", choices=list(SYSTEMS), default=list(SYSTEMS))
    parser.add_argument("--duration", type=float, default=5.0, help="timed seconds of each run")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    if min(options.hosts, options.readers, options.repeats, *options.sizes) < 1:
        parser.error("--hosts, --readers, --repeats and each size must be at least 1")
    for size_mb in options.sizes:
        rates: dict[str, list[float]] = {system: [] for system in options.systems}
        for system in options.systems * options.repeats:
            rates[system].append(SYSTEMS[system](Feed(options, size_mb * MB)))
        for system, runs in rates.items():
            share = statistics.median(runs) / statistics.median(rates[options.systems[0]])
            each = " ".join(f"{rate:5.2f}" for rate in runs)
            print(f"{size_mb:4} MB {system:8} {each} GB/s, {share:4.0%} of {options.systems[0]}")


if __name__ == "__main__":
    main()
