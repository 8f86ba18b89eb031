"""The benchmark's `steps` in MPI: each rank sends 1 MB to both neighbours, and one to everybody.

    mpirun -n 30 --mca pml ob1 --mca btl tcp,self .tools/peers/bin/python bench/compare/steps_mpi.py

A step's wait runs from its scheduled start until the slowest rank has checked every byte.
"""

import statistics
import time

import numpy as np
from mpi4py import MPI

WORDS, PERIOD_S, WARM_UPS, STEPS = 1 << 17, 0.5, 3, 20
WORLD = MPI.COMM_WORLD
LEFT, RIGHT = (WORLD.rank - 1) % WORLD.size, (WORLD.rank + 1) % WORLD.size


def main() -> None:
    seed, origin = WORLD.bcast((time.time_ns(), time.monotonic() + 2))
    noise = np.random.default_rng(seed).integers(1 << 63, size=64 * WORDS)
    received, waits = np.ones((3, WORDS), np.int64), []

    def field(step: int, rank: int) -> np.ndarray:
        start = hash((step, rank)) % (63 * WORDS)
        return noise[start : start + WORDS]

    for step in range(WARM_UPS + STEPS):
        start, leader = origin + step * PERIOD_S, step * 7 % WORLD.size
        time.sleep(max(start - time.monotonic(), 0))
        shared = field(step, -1) if WORLD.rank == leader else received[2]
        requests = [WORLD.Irecv(received[0], LEFT), WORLD.Irecv(received[1], RIGHT)]
        requests += [WORLD.Isend(field(step, WORLD.rank), rank) for rank in (LEFT, RIGHT)]
        MPI.Request.Waitall([*requests, WORLD.Ibcast(shared, leader)])
        for array, rank in (received[0], LEFT), (received[1], RIGHT), (shared, -1):
            assert np.array_equal(array, field(step, rank))
        waits.append(time.monotonic() - start)

    if everyone := WORLD.gather(waits[WARM_UPS:]):
        slowest = 1e3 * np.max(everyone, axis=0)
        median = statistics.median(slowest)
        print(f"slowest of a step: median {median:.1f} ms, worst {max(slowest):.1f}")


if __name__ == "__main__":
    main()
