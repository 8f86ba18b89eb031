"""Single large values on an idle cluster, each beside a raw TCP stream into fresh shared pages."""

import mmap
import os
import statistics
import time
from argparse import Namespace
from multiprocessing.connection import Connection

import numpy as np

import moorings

from .crew import Crew
from .figures import merge_gates
from .floor import dial, listen, read_exactly
from .payload import MB, Payload, offsets, size_name
from .run import await_memory, say
from .stage import Stage
from .table import gate_line, heading

LOCAL_FETCHES = 25
TIMEOUT_S = 300


class Part:
    """One worker on each host, and a second on host 0. They all take the same steps together."""

    def __init__(self, index: int, stage: Stage, payload: Payload, parent: Connection) -> None:
        self.index, self.hosts, self.payload, self.parent = index, stage.hosts, payload, parent
        self.worker = moorings.connect(stage.address_of(index))
        self.listener = listen(stage.team.ip)
        met = self.meet((self.worker.id, self.listener.getsockname()))
        self.ids, self.addresses = zip(*met, strict=True)

    def meet(self, data=None) -> list:
        """Returns every part's data, once all have come."""
        self.parent.send({"data": data})
        return self.parent.recv()

    def stream(self, to: int, size: int) -> float:
        """Seconds to send from host 0 into pages that nobody has touched, and to hear back."""
        seconds = None
        if self.index == 0:
            with dial(self.addresses[to]) as line:
                line.recv(1)
                began = time.monotonic()
                line.sendall(self.payload.array(0, size).data)
                line.recv(1)
                seconds = time.monotonic() - began
        elif self.index == to:
            with self.listener.accept()[0] as line, open(os.memfd_create("floor"), "r+b") as file:
                file.truncate(size)
                pages = mmap.mmap(file.fileno(), size)
                line.sendall(b"?")
                read_exactly(line, pages)
                line.sendall(b"!")
                self.payload.check(np.frombuffer(pages, np.uint8), 0, size)
        return self.meet(seconds)[0]

    def spread(self, offset: int, size: int, to) -> tuple[moorings.Handle | None, float]:
        """Host 0 puts a value and hands it to those parts. Also returns how long the put took."""
        handle = seconds = None
        if self.index == 0:
            began = time.monotonic()
            with self.worker.put(self.payload.array(offset, size), timeout=TIMEOUT_S) as made:
                seconds = time.monotonic() - began
                for index in to:
                    self.worker.send(self.ids[index], made)
        elif self.index in to:
            handle = self.worker.recv(timeout=TIMEOUT_S).body
        return handle, self.meet(seconds)[0]

    def fetch(self, handle, offset: int, size: int, parts) -> float:
        """The longest that one of `parts` takes, when they start together."""
        seconds = 0.0
        if self.index in parts:
            began = time.monotonic()
            array = handle.fetch(timeout=TIMEOUT_S)
            seconds = time.monotonic() - began
        longest = max(self.meet(seconds))
        if self.index in parts:
            self.payload.check(array, offset, size)
        self.meet()
        return longest

    def fetch_locally(self, handle, offset: int, size: int) -> float:
        """The median over new handles, so that no handle can answer from what it fetched before."""
        waits = [0.0]
        if self.index == self.hosts:
            waits = []
            for _ in range(LOCAL_FETCHES):
                self.worker.send(self.worker.id, handle)
                with self.worker.recv(timeout=TIMEOUT_S).body as fresh:
                    began = time.monotonic()
                    array = fresh.fetch(timeout=TIMEOUT_S)
                    waits.append(time.monotonic() - began)
                if len(waits) == 1:
                    self.payload.check(array, offset, size)
                del array
        return self.meet(statistics.median(waits))[self.hosts]

    def round(self, options: Namespace, rng: np.random.Generator) -> dict:
        large, shared, neighbour = options.largest, options.shared_size, self.hosts
        offset, others = offsets(rng, 1)[0], range(1, self.hosts)
        streams = {part: self.stream(part, large) for part in (1, 2)}
        found = {"stream_s": streams[1]}
        handle, found["put_s"] = self.spread(offset, large, (1, 2, neighbour))
        # One of the two may be the backup, which has the bytes already.
        # Links between machines differ, so the fetch is judged by the stream to its own host.
        fetches = [(self.fetch(handle, offset, large, [part]), streams[part]) for part in (1, 2)]
        found["fetch_s"], found["fetcher_stream_s"] = max(fetches)
        found["local_large_s"] = self.fetch_locally(handle, offset, large)
        handle, _ = self.spread(offset, MB, (neighbour,))
        found["local_small_s"] = self.fetch_locally(handle, offset, MB)
        found["one_transfer_s"] = max(self.stream(part, shared) for part in others)
        handle, _ = self.spread(offset + 64, shared, others)
        found["everyone_s"] = self.fetch(handle, offset + 64, shared, others)
        return found


def run(options: Namespace, stage: Stage) -> dict:
    """Runs each round on stores that have given their pages back, so that all pages are fresh."""
    payload = Payload(options.seed, max(options.largest, options.shared_size, MB) + 64)

    def job(index: int, parent: Connection) -> None:
        part, rng = Part(index, stage, payload, parent), np.random.default_rng(options.seed)
        while True:
            parent.send({"round": part.round(options, rng)})
            parent.recv()

    team, gates = stage.team, []
    rounds: list[dict] = []
    address = next(iter(stage.local_hosts.values())).address
    with (
        Crew(stage.local_workers(stage.hosts + 1), job) as crew,
        moorings.connect(address) as observer,
    ):
        values_before = observer.stats()["values"]
        while len(rounds) < options.rounds:
            heard = dict(pair for part in team.share([*crew.hear().items()]) for pair in part)
            if "round" in heard[0]:
                rounds.append(heard[0]["round"])
                say(stage, f"round {len(rounds)} is done; waiting for the memory")
                gates += team.share(await_memory(stage, observer, values_before, time.monotonic()))
            if len(rounds) < options.rounds:
                crew.tell([heard[index].get("data") for index in sorted(heard)])
    trips = team.share(team.compare_clocks().round_trip)
    found = {"workers": stage.hosts + 1, "round_trip_ms": 1e3 * max(trips), "rounds": rounds}
    return found | {"gate": merge_gates(gates), "errors": {}}


def table(result: dict) -> str:
    options, rounds = result["options"], result["rounds"]
    large, shared = size_name(options["largest"]), size_name(options["shared_size"])
    rows = {
        "stream_s": f"{large}, raw TCP stream",
        "put_s": f"{large} put",
        "fetcher_stream_s": f"{large}, stream to the fetcher",
        "fetch_s": f"{large} fetch",
        "local_small_s": "1 MB fetch, same host",
        "local_large_s": f"{large} fetch, same host",
        "one_transfer_s": f"{shared}, slowest raw stream",
        "everyone_s": f"{shared} to {result['hosts'] - 1} hosts",
    }

    def ratios(above: str, below: str) -> str:
        return "/".join(f"{found[above] / found[below]:.2f}" for found in rounds)

    lines = [heading(result), "ms, for each round"]
    for key, title in rows.items():
        lines.append(f"{title:32}" + "".join(f"{1e3 * found[key]:12.3f}" for found in rounds))
    lines.append(f"\nmemory gate {gate_line(result['gate'])}\n")
    lines.append(
        f"sizes: put {ratios('stream_s', 'put_s')} "
        f"and fetch {ratios('fetcher_stream_s', 'fetch_s')} "
        f"of the stream's speed | same host {ratios('local_large_s', 'local_small_s')} x 1 MB | "
        f"to everyone {ratios('everyone_s', 'one_transfer_s')} x one transfer | "
        f"gate {'passed' if result['gate']['passed'] else 'MISSED'}"
    )
    return "\n".join(lines)
