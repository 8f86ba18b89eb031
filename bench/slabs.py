"""The time to fetch a halo of a 400 MB array from another host, beside that of a whole fetch.

Each time is of a new value, so the keeper has never read those pages. A build that has no
`handle[index]` is timed on the first axis alone, with `fetch_rows`.
"""

import statistics
import time

import numpy as np

import moorings

SHAPE = (500, 400, 250)
REPEATS = 5


def ways(array):
    yield "whole", ..., lambda handle: handle.fetch()
    yield "rows 0:2", slice(2), lambda handle: handle.fetch_rows(0, 2)
    for axis in range(1, array.ndim) if hasattr(moorings.Handle, "fetch_slab") else ():
        index = (slice(None),) * axis + (slice(2),)
        yield f"axis {axis}, 0:2", index, lambda handle, index=index: handle[index]


with moorings.LocalCluster(2, memory="2GiB", copies=1) as cluster:
    maker, reader = (moorings.connect(node.address) for node in cluster.nodes)
    for order in "C", "F":
        array = np.random.rand(int(np.prod(SHAPE))).reshape(SHAPE, order=order)
        for name, index, fetch in ways(array):
            times_ms = []
            for _ in range(REPEATS):
                array += 1
                with maker.put(array) as own:
                    maker.send(reader, own)
                with reader.recv(timeout=60).body as handle:
                    start = time.perf_counter()
                    part = fetch(handle)
                    times_ms.append(1000 * (time.perf_counter() - start))
                assert np.array_equal(part, array[index])
            times = f"{statistics.median(times_ms):7.1f} ms, at worst {max(times_ms):.1f}"
            print(f"{order} {name:12} {part.nbytes / 1e6:6.1f} MB {times}")
