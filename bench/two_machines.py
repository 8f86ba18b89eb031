"""One exchange at a time between two machines, plain and aimed, beside the raw link.

Start a node on each of at least three machines, and then on two of them:

    python bench/two_machines.py consume --port 7500
    python bench/two_machines.py produce --port 7500 --consumer HOST

Every wait runs from just before the producer gives up its array until it hears, on the raw
connection, that the consumer has summed every byte. Each array is then compared, outside the wait.
"""

import argparse
import json
import socket
import statistics
import time

import numpy as np

import moorings

WAYS = ("raw", "plain", "aimed")
WARM_UPS = 2


def array_of(seed: int, size: int) -> np.ndarray:
    return np.random.default_rng(seed).integers(1 << 63, size=size // 8, dtype=np.uint64)


def tune(line: socket.socket) -> None:
    line.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    if line.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16).startswith(b"bbr"):
        line.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")  # As nodes leave it.


def consume(worker: moorings.Worker, port: int) -> None:
    with socket.create_server(("", port)) as listener, listener.accept()[0] as line:
        tune(line)
        while order := line.recv(64, socket.MSG_WAITALL):
            way, seed, size = json.loads(order)
            expected, room = array_of(seed, size), np.ones(size // 8, np.uint64)
            line.sendall(b"r")
            if way == "raw":
                line.recv_into(room.data, size, socket.MSG_WAITALL)
                array = room
            else:
                with worker.recv(timeout=600).body as handle:
                    array = handle.fetch()
            array.sum()
            line.sendall(b"d")
            line.sendall(b"y" if np.array_equal(array, expected) else b"n")
            del array


def exchange(worker: moorings.Worker, line: socket.socket, way: str, size: int) -> float:
    seed = time.time_ns()
    line.sendall(json.dumps([way, seed, size]).ljust(64).encode())
    array = array_of(seed, size)
    line.recv(1)
    began = time.perf_counter()
    if way == "raw":
        line.sendall(array.data)
    else:
        with worker.put(array, to="consumer" if way == "aimed" else None) as handle:
            worker.send("consumer", handle)
    line.recv(1)
    wait_ms = 1e3 * (time.perf_counter() - began)
    assert line.recv(1) == b"y", "the consumer read other bytes"
    return wait_ms


def produce(worker: moorings.Worker, options: argparse.Namespace) -> None:
    with socket.create_connection((options.consumer, options.port)) as line:
        tune(line)
        for size_mb in options.sizes:
            rounds = WARM_UPS + min(max(512 // size_mb, 3), 60)
            waits = [
                [exchange(worker, line, w, size_mb << 20) for w in WAYS] for _ in range(rounds)
            ]
            columns = list(zip(*waits[WARM_UPS:], strict=True))
            raw = statistics.median(columns[0])
            for way, column in zip(WAYS, columns, strict=True):
                median = statistics.median(column)
                print(
                    f"{size_mb:5} MB {way:6} median {median:8.1f} ms ({median / raw:.2f} of raw), "
                    f"from {min(column):.1f} to {max(column):.1f}",
                    flush=True,
                )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role", choices=["produce", "consume"])
    parser.add_argument("--port", type=int, required=True)
    parser.add_argument("--consumer", metavar="HOST")
    parser.add_argument("--sizes", nargs="+", type=int, default=[1, 16, 128], metavar="MB")
    options = parser.parse_args()
    with moorings.connect(name="consumer" if options.role == "consume" else None) as worker:
        consume(worker, options.port) if options.role == "consume" else produce(worker, options)


if __name__ == "__main__":
    main()
