"""One value fetched by every host at once, over links of a fixed speed.

Each node gets a network namespace, whose link `tc` limits each way. Needs `ip` and `tc`:

    unshare -rnm .venv/bin/python bench/broadcast.py --hosts 24 --mbit 400 [--fault kill|pause]
"""

import argparse
import os
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from namespaces import add_host, limit, shell

import moorings


def start_node(host: int, options: argparse.Namespace, folder: Path) -> subprocess.Popen:
    add_host(host)
    limit(host, options.mbit, queue_ms=20)
    joining = "--join 10.9.0.1:7000" if host else "--found --voters 1"
    command = f"""
        ip netns exec h{host} {options.binary} node --listen 10.9.0.{host + 1}:7000 --memory 2GB
        {joining} --socket {folder}/{host}.sock
        --secret-file {folder}/secret --exit-with-stdin
    """
    pipe = subprocess.PIPE
    node = subprocess.Popen(command.split(), stdin=pipe, stdout=pipe, stderr=subprocess.DEVNULL)
    assert node.stdout
    node.stdout.readline()
    return node


def broadcast(workers: list, options: argparse.Namespace, strike) -> list[float]:
    """Each host's wait, apart from the one in the middle if that is struck."""
    value = np.frombuffer(np.random.default_rng().bytes(options.size_mb << 20), np.uint8)
    with workers[0].put(value) as made:
        for worker in workers[1:]:
            workers[0].send(worker.id, made)
    handles = [worker.recv().body for worker in workers[1:]]
    began = time.monotonic()

    def fetch(handle) -> tuple[float, np.ndarray]:
        with handle:
            array = handle.fetch(timeout=200)
        return time.monotonic() - began, array

    threads = ThreadPoolExecutor(len(handles))
    fetches = {host: threads.submit(fetch, handle) for host, handle in enumerate(handles, 1)}
    if strike:
        del fetches[strike()]
    waits, arrays = zip(*(fetch.result() for fetch in fetches.values()), strict=True)
    assert all(np.array_equal(array, value) for array in arrays)
    return sorted(waits)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, default=24)
    parser.add_argument("--mbit", type=int, default=400)
    parser.add_argument("--size-mb", type=int, default=256)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--fault", choices=("kill", "pause"), help="halfway through the last round")
    parser.add_argument("--binary", default=Path(sys.executable).with_name("moorings"))
    options = parser.parse_args()
    transfer_s = (options.size_mb << 20) * 8 / (options.mbit * 1e6)
    shell("mount -t tmpfs none /run; ip link add switch up type bridge")
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "secret").touch(0o600)
        (folder / "secret").write_text(os.urandom(16).hex())
        nodes = [start_node(host, options, folder) for host in range(options.hosts + 1)]
        workers = [moorings.connect(f"{folder}/{host}.sock") for host in range(len(nodes))]
        time.sleep(3)

        def strike() -> int:
            time.sleep(transfer_s / 2)
            host = len(nodes) // 2
            nodes[host].send_signal(signal.SIGKILL if options.fault == "kill" else signal.SIGSTOP)
            return host

        try:
            for number in range(1, options.rounds + 1):
                is_struck = options.fault and number == options.rounds
                waits = broadcast(workers, options, strike if is_struck else None)
                print(
                    f"median {waits[len(waits) // 2]:.3f} s, slowest {waits[-1]:.3f} s: "
                    f"{waits[-1] / transfer_s:.2f} x one transfer at the link's speed"
                )
        finally:
            for node in nodes:
                node.kill()


if __name__ == "__main__":
    main()
