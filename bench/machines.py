"""Many separate machines, of which one, or a rack, is lost under a load that verifies every byte.

Run the same command on each, with its own --index and --address. It times the raw links, starts the
machine's node, runs the load, and stops the node. The first machine prints the result. Each writes
to machine.csv how it and its link fared in each second, which tells their stalls from the store's.

    python bench/machines.py --index 7 --count 80 --address HOST --first FIRST_HOST \\
        --secret-file secret --out results --ranks 128 burst

burst  `moorings bench burst`, with tiles that fill half of a link. It gives the waits of the hosts
       that last, beside those of plain sockets.
check  `moorings check load`. Gather every machine's --out, and run `moorings check judge` on them.
bound, counts, output, steps  Those loads of `moorings bench`, with no fault unless you give one.

In the first two, a third of the way in, the last machine's node is frozen, and 5 s later killed.
With --racks, so is every node of its rack, except the first machine's. What follows `--` is for the
load. The machines meet without authentication, on --port and the next three, so use a trusted
network.
"""

import argparse
import contextlib
import itertools
import json
import signal
import socket
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from moorings._launch._node_command import executable
from moorings_bench.burst import SILENT_S
from moorings_bench.floor import dial, read_exactly
from moorings_bench.team import Team
from moorings_check.record import Clock, Fault, Log

FIELDS_BYTES = 4 * (20 << 10)  # What a rank of `burst` puts beside its tile, on average.
PINGS = 50
LINK_S = 0.5  # For so long a link is filled, if it is as quick as it is said to be.
PING_EVERY_S = 0.1  # Beside the load.


def watch(line: socket.socket, path: Path) -> None:
    """Each second's worst round trip and latest waking, and the cores' busy and stolen shares."""

    def ticks() -> np.ndarray:
        return np.array(Path("/proc/stat").read_text().split()[1:9], int)

    with open(path, "w", buffering=1) as file, contextlib.suppress(ConnectionError):
        print("unix_s,round_trip_ms,late_ms,busy_percent,stolen_percent", file=file)
        while True:
            before, second, trip_s, late_s = ticks(), time.time(), 0.0, 0.0
            while time.time() < second + 1:
                due = time.monotonic() + PING_EVERY_S
                time.sleep(PING_EVERY_S)
                woke = time.monotonic()
                line.sendall(b"\0")
                line.recv(1)
                trip_s, late_s = max(trip_s, time.monotonic() - woke), max(late_s, woke - due)
            spent = ticks() - before
            _, _, _, idle, waiting, _, _, stolen = 100 * spent / spent.sum()
            row = second, 1e3 * trip_s, 1e3 * late_s, 100 - idle - waiting - stolen, stolen
            print(*map(round, row), sep=",", file=file)


def time_links(options: argparse.Namespace, team: Team) -> None:
    """Each machine sends to the next, all at once. It then watches that link until the end."""
    port, zeros = options.port + 2, bytearray(int(options.link_mb_s * 1e6 * LINK_S))

    def answer() -> None:
        with listener.accept()[0] as line, contextlib.suppress(ConnectionError):
            for size in itertools.chain([1] * PINGS, [len(zeros)], itertools.repeat(1)):
                read_exactly(line, memoryview(zeros)[:size])
                line.sendall(b"\0")

    def round_trip(size: int) -> float:
        began = time.monotonic()
        line.sendall(memoryview(zeros)[:size])
        line.recv(1)
        return time.monotonic() - began

    with socket.create_server((options.listen, port)) as listener:
        threading.Thread(target=answer, daemon=True).start()
        line = dial((team.share(options.address)[(team.rank + 1) % team.size], port))
        trip_ms = 1e3 * statistics.median(round_trip(1) for _ in range(PINGS))
        team.share(None)
        mb_s = len(zeros) / 1e6 / round_trip(len(zeros))
        links = team.share({"round trip, ms": trip_ms, "MB/s": mb_s})
    threading.Thread(target=watch, args=[line, options.out / "machine.csv"], daemon=True).start()
    if team.rank == 0:
        (options.out / "links.json").write_text(json.dumps(links))
        for name in links[0]:
            low, *_, high = figures = sorted(link[name] for link in links)
            print(f"raw links, {name}: {statistics.median(figures):.2f} ({low:.2f} to {high:.2f})")
        sys.stdout.flush()


@contextlib.contextmanager
def running_node(options: argparse.Namespace, team: Team, path: str) -> Iterator[subprocess.Popen]:
    command = [executable(), "node", "--exit-with-stdin", f"--socket={path}"]
    command += [f"--memory={options.memory}", f"--secret-file={options.secret_file}"]
    command += [f"--listen={options.listen}:{options.port}"]
    command += [f"--advertise={options.address}:{options.port}"]
    command += (
        [f"--join={options.first}:{options.port}"] if team.rank else ["--found", "--voters=5"]
    )
    command += [f"--rack=rack{team.rank % options.racks}"] if options.racks else []
    began, pipe = time.monotonic(), subprocess.PIPE
    with (
        open(options.out / "node.log", "w") as log,
        subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=log) as node,
    ):
        try:
            ready = team.share(bool(node.stdout and node.stdout.readline()))
            if not all(ready):
                sys.exit(f"The node of machine {ready.index(False)} did not start. See its log.")
            if team.rank == 0:
                print(f"all nodes were ready in {time.monotonic() - began:.1f} s", flush=True)
            yield node
            team.share(None)
        finally:
            node.kill()


def burst(options: argparse.Namespace, path: str, _node: subprocess.Popen) -> int:
    each = options.link_mb_s * 1e6 / 2 / options.ranks / 2  # A value crosses two links.
    size = int(min(max(each - FIELDS_BYTES, 8 << 10), 1 << 20)) >> 10
    command = [executable(), "bench", "burst", f"--node={path}", f"--size={size}KB"]
    command += [f"--rank={options.index}", f"--of={options.count}", "--fault=kill"]
    command += [
        f"--coordinator={options.first}:{options.port + 3}",
        f"--duration={options.seconds}",
    ]
    command += [f"--workers={options.ranks * options.count}", f"--save={options.out}/burst.json"]
    command += [f"--racks={options.racks}"] if options.racks else []
    return subprocess.call([*command, *options.flags])


def other_load(options: argparse.Namespace, path: str, _node: subprocess.Popen) -> int:
    command = [executable(), "bench", options.load, f"--node={path}", f"--rank={options.index}"]
    command += [f"--of={options.count}", f"--coordinator={options.first}:{options.port + 3}"]
    command += [f"--duration={options.seconds}", f"--save={options.out}/{options.load}.json"]
    command += [f"--workers={options.ranks * options.count}"] if options.load == "output" else []
    return subprocess.call([*command, *options.flags])


def check(options: argparse.Namespace, path: str, node: subprocess.Popen) -> int:
    record = options.out / "record"
    record.mkdir()
    clock = Clock.of(record)
    command = [executable(), "check", "load", f"--node={path}", f"--record={record}"]
    command += [f"--host={options.index}", f"--hosts={options.count}", f"--racks={options.racks}"]
    command += [f"--workers={options.ranks * options.count}", f"--memory={options.memory}"]
    command += [f"--seconds={options.seconds}", *options.flags]
    with subprocess.Popen(command) as load:
        if options.index in range(options.count - 1, 0, -(options.racks or options.count)):
            time.sleep(options.seconds / 3)
            Log(record, clock, None).fault(Fault("kill-node", clock.now(), hosts=[options.index]))
            node.send_signal(signal.SIGSTOP)
            time.sleep(SILENT_S)
            node.kill()
    return load.returncode


def main() -> int:
    formatter = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=formatter)
    add = parser.add_argument
    add("--index", type=int, required=True, help="this machine's number, from 0")
    add("--count", type=int, required=True, help="of the machines")
    add("--address", required=True, help="at which the others reach this machine")
    add("--first", required=True, help="the address of machine 0")
    add("--secret-file", required=True, help="with the same secret on every machine")
    add("--out", type=Path, required=True, help="a new folder for this machine's log and results")
    add("--listen", default="0.0.0.0", help="(0.0.0.0)")
    add("--port", type=int, default=7000, help="(7000)")
    add("--memory", default="2GiB", help="each node's (2GiB)")
    add("--ranks", type=int, default=2, help="workers on each machine (2)")
    add("--racks", type=int, default=0, help="machine i is in rack i mod this (none)")
    add("--seconds", type=float, default=75, help="of load (75)")
    add("--link-mb-s", type=float, default=150, help="what a link is said to carry (150)")
    add("load", choices=["bound", "burst", "check", "counts", "output", "steps"])
    add("flags", nargs="*")
    options = parser.parse_args()
    options.out.mkdir(parents=True)
    team = Team(options.index, options.count, f"{options.first}:{options.port + 1}")
    time_links(options, team)
    with tempfile.TemporaryDirectory() as folder:
        path = f"{folder}/node.sock"
        with running_node(options, team, path) as node:
            load = {"burst": burst, "check": check}.get(options.load, other_load)
            return load(options, path, node)


if __name__ == "__main__":
    sys.exit(main())
