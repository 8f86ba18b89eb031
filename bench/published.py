"""What published names cost, in milliseconds: published.py [VOTERS]"""

import sys
import threading
import time

import numpy as np

import moorings

CALLS = 300


def report(what, call, count=CALLS):
    times = []
    for number in range(count):
        began = time.perf_counter()
        call(number)
        times.append(1e3 * (time.perf_counter() - began))
    print(f"{what}: p50 {np.median(times):.1f}, p99 {np.quantile(times, 0.99):.1f}", flush=True)


def main(voters=None):
    with moorings.LocalCluster(4, voters=voters) as cluster:
        a = moorings.connect(cluster.nodes[0].address, name="publisher")
        b = moorings.connect(cluster.nodes[2].address)

        def publish(number, width=1):
            a.publish("state", (number, [a.put(b"%d" % number) for _ in range(width)]))

        def look_up(_):
            number, handles = b.lookup("state")
            assert handles[-1].fetch() == b"%d" % number

        report("put and publish", publish)
        report("lookup and fetch", look_up)
        wide = [a.put(b"0") for _ in range(1000)]
        report("publish 1,000 handles", lambda _: a.publish("state", (0, wide)), 50)
        report("look up 1,000 handles", look_up, 50)
        racing = threading.Thread(
            target=report, args=("put and publish, racing", publish, 3 * CALLS)
        )
        racing.start()
        report("lookup and fetch, racing", look_up)
        racing.join()
        report("publish a new name", lambda number: a.publish(f"name/{number}", None), 2000)
        report("list 2,000 names", lambda _: b.published("name/"), 20)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
