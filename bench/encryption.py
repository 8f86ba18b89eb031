"""What `--encrypt-values` adds to one exchange at a time, from 1 MB to 2 GB.

    .venv/bin/python bench/encryption.py [clear] [encrypted] [MB ...]

Each way has a cluster of its own, and they take turns. An exchange is timed from the put until a
worker on another host has summed every byte. That host is never the backup, so the bytes always
travel twice. CPU is the nodes'.
"""

import contextlib
import multiprocessing
import statistics
import sys
import time

import numpy as np

import moorings
from moorings_bench.stage import cpu_seconds

ROUNDS = {1: 1000, 16: 80, 128: 14, 2048: 3}


def consume(address):
    with moorings.connect(address, name="consumer") as worker, contextlib.suppress(moorings.Error):
        while True:
            message = worker.recv()
            with message.body as handle:
                total = int(handle.fetch().sum())
                ended = time.monotonic()
            worker.send(message.sender, (total, ended))


class Way:
    def __init__(self, name, stack):
        encrypts = name == "encrypted"
        cluster = moorings.LocalCluster(2, memory=6 << 30, rack="a", encrypt_values=encrypts)
        self.name, self.nodes = name, stack.enter_context(cluster).nodes
        # Backups go to another rack.
        cluster.add_node(rack="b")
        spawn = multiprocessing.get_context("spawn")
        spawn.Process(target=consume, args=[self.nodes[1].address], daemon=True).start()
        self.worker = stack.enter_context(moorings.connect(self.nodes[0].address))

    def exchange(self, array):
        array[0] += 1
        expected, began = int(array.sum()), time.monotonic()
        with self.worker.put(array) as handle:
            self.worker.send("consumer", handle)
        total, ended = self.worker.recv(timeout=60).body
        assert total == expected
        return ended - began

    def cpu_seconds(self):
        return sum(cpu_seconds(node.pid) for node in self.nodes)


def main(words):
    names = [word for word in words if not word.isdigit()] or ["clear", "encrypted"]
    with contextlib.ExitStack() as stack:
        ways = [Way(name, stack) for name in names]
        time.sleep(2)
        for megabytes in [int(word) for word in words if word.isdigit()] or ROUNDS:
            array = np.random.PCG64().random_raw(megabytes << 17)
            for way in ways * max(1, ROUNDS[megabytes] // 10):
                way.exchange(array)
            before = [way.cpu_seconds() for way in ways]
            rounds = [[way.exchange(array) for way in ways] for _ in range(ROUNDS[megabytes])]
            line = f"{megabytes:5} MB"
            for way, waits, cpu in zip(ways, zip(*rounds, strict=True), before, strict=True):
                line += f" | {way.name} median {1e3 * statistics.median(waits):.2f} ms,"
                line += f" CPU {1e3 * (way.cpu_seconds() - cpu) / len(waits):.2f} ms"
            print(line, flush=True)


if __name__ == "__main__":
    main(sys.argv[1:])
