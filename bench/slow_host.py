"""What one slow host costs the others, beside the raw link.

Start a node on each of at least four machines, and beside each:

    python bench/slow_host.py serve --port 7500

Then, on a machine that stays well, before the last host is slowed down, while it is, and after:

    python bench/slow_host.py bystander --port 7500 --hosts HOST HOST HOST SLOW_HOST

bystander   Random pairs of the others exchange values, one at a time.
owner       The slow host puts and sends the handle, which is not timed. One of the others fetches.
broadcast   One of the others puts, untimed. All fetch, and the last of the others counts.

`raw` is one transfer on a socket, between the pairs of the others. Every wait ends when the bytes
have been summed, and includes one round trip of these orders. They are compared afterwards.
bench/slow_host_here.py runs all this in network namespaces.
"""

import argparse
import json
import math
import random
import socket
import threading
import time

import numpy as np
from two_machines import array_of, tune

import moorings

ORDER_BYTES = 1024


class Line:
    def __init__(self, stream: socket.socket):
        self.stream = stream
        tune(stream)

    def say(self, *words) -> None:
        self.stream.sendall(json.dumps(words).ljust(ORDER_BYTES).encode())

    def hear(self) -> list | None:
        words = self.stream.recv(ORDER_BYTES, socket.MSG_WAITALL)
        return json.loads(words) if words else None


class Server:
    """One host's part. It answers each order once it has carried it out."""

    def __init__(self, worker: moorings.Worker, port: int):
        self.worker, self.port = worker, port
        self.lines: dict[str, Line] = {}

    def obey(self, line: Line) -> None:
        while order := line.hear():
            line.say(self.carry_out(order, line))

    def carry_out(self, order: list, line: Line):
        match order:
            case ["prepare", seed, size]:
                self.expected, self.room = array_of(seed, size), np.ones(size // 8, np.uint64)
                return str(self.worker.id)
            case ["put", consumers]:
                with self.worker.put(self.expected, timeout=600) as handle:
                    for consumer in consumers:
                        self.worker.send(consumer, handle)
            case ["receive"]:
                self.handle = self.worker.recv(timeout=600).body
            case ["fetch", has_handle]:
                with self.handle if has_handle else self.worker.recv(timeout=600).body as handle:
                    self.got = handle.fetch(timeout=600)
                self.got.sum()
            case ["send raw", host]:
                if host not in self.lines:
                    self.lines[host] = Line(socket.create_connection((host, self.port)))
                self.lines[host].say("take raw")
                self.lines[host].stream.sendall(self.expected.data)
                self.lines[host].hear()
            case ["take raw"]:
                line.stream.recv_into(self.room.data, self.room.nbytes, socket.MSG_WAITALL)
                self.got = self.room
                self.got.sum()
            case ["compare"]:
                is_right, self.got = np.array_equal(self.got, self.expected), None
                return is_right


def serve(options: argparse.Namespace) -> None:
    with moorings.connect() as worker, socket.create_server(("", options.port)) as listener:
        server = Server(worker, options.port)
        while True:
            line = Line(listener.accept()[0])
            threading.Thread(target=server.obey, args=[line], daemon=True).start()


def order_all(lines: list[Line], *order) -> list:
    for line in lines:
        line.say(*order)
    return [line.hear()[0] for line in lines]  # type: ignore[index]


def deliver(producer: Line, consumers: list[Line], timed: list[Line], size: int, how: str) -> float:
    """`how` is "exchange", "fetch", or the consumer's host for a raw transfer."""
    _, *ids = order_all([producer, *consumers], "prepare", time.time_ns(), size)
    if how == "fetch":
        order_all([producer], "put", ids)
        order_all(consumers, "receive")
    began = time.perf_counter()
    if how in ("exchange", "fetch"):
        ordered = [producer] * (how == "exchange") + consumers
        for line in ordered:
            line.say(*(["put", ids] if line is producer else ["fetch", how == "fetch"]))
    else:
        ordered = timed = [producer]
        producer.say("send raw", how)
    for line in timed:
        line.hear()
    wait_ms = 1e3 * (time.perf_counter() - began)
    for line in ordered:
        if line not in timed:
            line.hear()
    assert all(order_all(consumers, "compare")), "a consumer read other bytes"
    return wait_ms


def measure(options: argparse.Namespace) -> None:
    lines = [Line(socket.create_connection((host, options.port))) for host in options.hosts]
    *well, slow = lines
    for size_mb in options.sizes:
        waits: dict[str, list[float]] = {options.role: [], "raw": []}
        size, until = size_mb << 20, time.monotonic() + options.seconds
        while time.monotonic() < until:
            one, other = random.sample(well, 2)
            if options.role == "bystander":
                wait_ms = deliver(one, [other], [other], size, "exchange")
            elif options.role == "owner":
                wait_ms = deliver(slow, [other], [other], size, "fetch")
            else:
                everyone = [line for line in lines if line is not one]
                # In another order each time, since it decides who is behind whom.
                random.shuffle(everyone)
                timed = [line for line in everyone if line is not slow]
                wait_ms = deliver(one, everyone, timed, size, "fetch")
            waits[options.role].append(wait_ms)
            if len(waits[options.role]) % 3 == 1:
                host = options.hosts[lines.index(other)]
                waits["raw"].append(deliver(one, [other], [other], size, host))
        for name, column in waits.items():
            print(f"{size_mb:4} MB {name:10} {summary(column)}", flush=True)


def summary(waits: list[float]) -> str:
    waits = sorted(waits)
    p50, p90, p99 = (waits[math.ceil(share * len(waits)) - 1] for share in (0.5, 0.9, 0.99))
    figures = f"p50 {p50:7.1f} p90 {p90:7.1f} p99 {p99:7.1f} max {waits[-1]:7.1f}"
    return f"{len(waits):5} times, ms: {figures}"


def main() -> None:
    formatter = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=formatter)
    parser.add_argument("role", choices=["serve", "bystander", "owner", "broadcast"])
    parser.add_argument("--port", type=int, required=True)
    parser.add_argument("--hosts", nargs="+", metavar="HOST", help="the slow one last")
    parser.add_argument("--sizes", nargs="+", type=int, default=[1, 16, 128], metavar="MB")
    parser.add_argument("--seconds", type=float, default=30, help="for each size")
    options = parser.parse_args()
    serve(options) if options.role == "serve" else measure(options)


if __name__ == "__main__":
    main()
