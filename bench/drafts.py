"""Times `create`, filling and `seal` beside computing the same array and `put`.

.venv/bin/python bench/drafts.py [MEGABYTES ...]
"""

import sys
import time

import numpy as np

import moorings

MB = 1 << 20
ROUNDS = 5


def by_put(worker: moorings.Worker, source: np.ndarray) -> moorings.Handle:
    return worker.put(np.add(source, 1))


def by_draft(worker: moorings.Worker, source: np.ndarray) -> moorings.Handle:
    draft = worker.create(source.shape, source.dtype)
    np.add(source, 1, out=draft.array)
    return draft.seal()


def main(megabytes: list[int]) -> None:
    with moorings.LocalCluster(2, memory=4 * max(megabytes) * MB) as cluster:
        worker, reader = (moorings.connect(node.address) for node in cluster.nodes)
        for size in megabytes:
            source = np.random.default_rng().random(size * MB // 8)
            for make in by_put, by_draft:
                waits = []
                for _ in range(ROUNDS):
                    began = time.monotonic()
                    with make(worker, source) as handle:
                        waits.append(f"{1e3 * (time.monotonic() - began):7.1f}")
                        worker.send(reader.id, handle)
                    with reader.recv().body as handle:
                        assert np.array_equal(handle.fetch(), source + 1)
                    while worker.stats()["used_bytes"]:
                        time.sleep(0.02)
                print(f"{size:5} MB {make.__name__:9} ms:", *waits, flush=True)


if __name__ == "__main__":
    main([int(word) for word in sys.argv[1:]] or [1, 16, 256])
