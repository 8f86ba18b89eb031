"""When should a fetched value travel with its handle? python bench/carrying.py [CARRY_LIMIT]

Chains of sole handles pass between hosts, and some holders read the value. The value's maker
either lets go at once or keeps a handle, so that the owner must keep the value too.
"""

import itertools
import multiprocessing
import random
import sys
import time
from typing import Any

import moorings

HOSTS, CHAINS, HOPS, SECONDS = 8, 4, 40, 1.5
SIZES, READING = (8 << 10, 1 << 20), (1, 0.05)


def play(address, index, size, reading, keeps, ready, results):
    with moorings.connect(address, name=f"player-{index}") as worker:
        others = [f"player-{other}" for other in range(HOSTS) if other != index]
        noise, hops = random.Random(0).randbytes(size + 4096), 0
        kept: list[moorings.Handle] = []

        def start():
            offset = random.randrange(4096)
            handle = worker.put(memoryview(noise)[offset : offset + size])
            worker.send(random.choice(others), (handle, offset, HOPS))
            kept[:] = [*kept[-50:], handle] if keeps else []

        ready.wait()
        ends = time.monotonic() + SECONDS
        for _ in range(CHAINS):
            start()
        while time.monotonic() < ends:
            try:
                handle, offset, left = worker.recv(timeout=0.1).body
            except moorings.Timeout:
                continue
            with handle:
                hops += 1
                if not left or random.random() < reading:
                    assert noise.startswith(handle.fetch(), offset)
                if left:
                    worker.send(random.choice(others), (handle, offset, left - 1))
                else:
                    start()
        results.put(hops)
        ready.wait()


def handoffs_per_s(cluster, *case):
    ready = multiprocessing.Barrier(HOSTS)
    results: multiprocessing.SimpleQueue = multiprocessing.SimpleQueue()
    players = [
        multiprocessing.Process(target=play, args=(node.address, index, *case, ready, results))
        for index, node in enumerate(cluster.nodes)
    ]
    for player in players:
        player.start()
    hops = sum(results.get() for _ in players)
    for player in players:
        player.join()
    return round(hops / SECONDS)


if __name__ == "__main__":
    settings: dict[str, Any] = {"carry_limit": int(sys.argv[1])} if sys.argv[1:] else {}
    with moorings.LocalCluster(hosts=HOSTS, **settings) as cluster:
        for case in itertools.product(SIZES, READING, (False, True)):
            print(
                "size {}, reading {}, maker keeps {}:".format(*case), handoffs_per_s(cluster, *case)
            )
