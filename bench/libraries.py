"""Times a put of PyTorch's and JAX's arrays beside NumPy's, and a fetch on the same host.

make .tools/libraries/requirements.txt
.tools/libraries/bin/python bench/libraries.py [MEGABYTES ...]

Each array is put at once after it is computed, and at rest: PyTorch's threads may spin on every
core for 200 ms after any work. It exits with 1 if a put of 128 MB or more, at rest, takes over
1.2 times as long as NumPy's.
"""

import itertools
import sys
import time

import jax.numpy as jnp
import numpy as np
import torch

import moorings

MB = 1 << 20
ROUNDS = 21
MOST_RATIO = 1.2
PAUSES = {"at once": 0.0, "at rest": 0.25}
# Each copies, so that the array is in its library's own memory.
LIBRARIES = {
    "NumPy": np.array,
    "PyTorch": torch.tensor,
    "JAX": lambda source: (jnp.asarray(source) * 1).block_until_ready(),
}


def one_round(worker: moorings.Worker, array: object, source: np.ndarray) -> np.ndarray:
    """The milliseconds to put it, to fetch it, and to read all that was fetched."""
    moments = [time.perf_counter()]
    with worker.put(array) as handle:
        moments.append(time.perf_counter())
        fetched = handle.fetch()
        moments.append(time.perf_counter())
        np.asarray(fetched).max()
        moments.append(time.perf_counter())
    assert type(fetched) is type(array) and np.array_equal(np.asarray(fetched), source)
    return np.diff(moments) * 1e3


def main(megabytes: list[float]) -> bool:
    is_met = True
    with moorings.LocalCluster(2, memory=int(max(*megabytes, 16) * 8 * MB)) as cluster:
        worker = moorings.connect(cluster.nodes[0].address)
        for size, (when, pause) in itertools.product(megabytes, PAUSES.items()):
            rounds: dict[str, list] = {name: [] for name in LIBRARIES}
            for _ in range(ROUNDS):
                source = np.random.default_rng().random(int(size * MB / 4), np.float32)
                for name in np.random.permutation(list(LIBRARIES)):
                    array = LIBRARIES[name](source)
                    time.sleep(pause)
                    rounds[name].append(one_round(worker, array, source))
            medians = {name: np.median(times, axis=0) for name, times in rounds.items()}
            for name, (put, fetch, read) in medians.items():
                ratio = put / medians["NumPy"][0]
                is_met &= size < 128 or not pause or ratio <= MOST_RATIO
                print(
                    f"{size:6g} MB {when} {name:8} put {put:8.3f} ms ({ratio:4.2f} of NumPy's), "
                    f"fetch {fetch:7.3f} ms, first read {read:7.3f} ms"
                )
    return is_met


if __name__ == "__main__":
    sys.exit(0 if main([float(word) for word in sys.argv[1:]] or [0.01, 1, 128]) else 1)
