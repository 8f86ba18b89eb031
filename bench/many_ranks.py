"""What a step costs a reader of two tiles, as the writing ranks grow in number.

The ranks are threads of a few processes on three nodes. They write all their steps first, so that
the reader has the machine to itself. Times are in ms.
"""

import argparse
import multiprocessing
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import moorings

SIDE, RANKS_IN_A_ROW, PROCESSES = 4, 8, 6


def write(address, own_ranks, ranks, fields, steps):
    def write_as(rank):
        offset = rank // RANKS_IN_A_ROW * SIDE, rank % RANKS_IN_A_ROW * SIDE
        shape = (ranks // RANKS_IN_A_ROW + 1) * SIDE, RANKS_IN_A_ROW * SIDE
        with moorings.connect(address) as worker:
            team = moorings.Team.join(worker, "model", rank, ranks)
            with team.writer("ocean", keep=steps, cursors=["out"]) as out:
                for step in range(steps):
                    tile = moorings.Tile(np.full((SIDE, SIDE), step, "f4"), offset, shape)
                    out.write({f"f{n}": tile for n in range(fields)}, step=step)

    with ThreadPoolExecutor(len(own_ranks)) as threads:
        list(threads.map(write_as, own_ranks))


def measure(ranks, fields, steps):
    """For each step, the time and the reader's CPU time."""
    with (
        moorings.LocalCluster(3, memory="1GB") as cluster,
        multiprocessing.get_context("spawn").Pool(PROCESSES) as pool,
    ):
        shares = [
            (cluster.nodes[n % 3].address, range(n, ranks, PROCESSES), ranks, fields, steps)
            for n in range(PROCESSES)
        ]
        pool.starmap(write, shares, chunksize=1)
        with moorings.connect(cluster.nodes[1].address) as worker:
            reader, moments = worker.reader("ocean", cursor="out"), []
            moments.append((time.perf_counter(), time.process_time()))
            for item in reader:
                with item:
                    assert (item.body["f0"][:SIDE, : 2 * SIDE] == item.step).all()
                moments.append((time.perf_counter(), time.process_time()))
    return np.diff(moments, axis=0) * 1e3


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fields", type=int, default=40)
    parser.add_argument("--steps", type=int, default=20)
    parser.add_argument("ranks", nargs="*", type=int, default=[16, 300, 1000])
    options = parser.parse_args()
    for ranks in options.ranks:
        first, *later = measure(ranks, options.fields, options.steps)
        took, cpu = np.median(later, axis=0)
        print(
            f"{ranks} ranks: first step {first[0]:.1f} (CPU {first[1]:.1f}), "
            f"later ones {took:.2f} (CPU {cpu:.2f})",
            flush=True,
        )


if __name__ == "__main__":
    main()
