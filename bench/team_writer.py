"""How long a team's writer blocks a model, beside a plain copy of the same tiles in the same loop.

Five ranks on three nodes have the tiles of an ocean, less their halos, and one process reads a band
of every field. Each figure is in ms: the median over the steps, and its ninth decile.
"""

import argparse
import multiprocessing
import os
import time

import numpy as np

import moorings

RANKS, NY, NX = 5, 540, 720
# The levels of each field.
CASES = {
    "3 fields": [10, 10, 1],
    "40 fields": [1] * 40,
    "3 deep fields": [75, 75, 1],
    "1 field": [1],
}


def model(address, rank, levels, steps, pause, is_bound, results):
    if is_bound:
        cores = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, [cores[rank % len(cores)]])
    ny, nx = NY // 2, NX // 3
    offset = 0, rank // 3 * ny, rank % 3 * nx
    arrays = [np.zeros((n, ny + 2, nx + 2), "f4") for n in levels]
    # The plain copy takes turns among a few warm places, as the store does.
    copies = [[np.ones((n, ny, nx), "f4") for n in levels] for _ in range(3)]
    with moorings.connect(address) as worker:
        team, times = moorings.Team.join(worker, "model", rank, RANKS), []

        def write(step):
            fields = {
                f"f{n}": moorings.Tile(a[:, 1:-1, 1:-1], offset, (len(a), NY, NX), fill_value=-1)
                for n, a in enumerate(arrays)
            }
            out.write(fields, step=step)

        def copy(step):
            for array, place in zip(arrays, copies[step % 3], strict=True):
                place[...] = array[:, 1:-1, 1:-1]

        with team.writer("ocean", keep=4, cursors=["out"]) as out:
            for step in range(steps):
                for call in copy, write:
                    for array in arrays:
                        array[...] = step
                    # Each rank has its own moment, so that a few cores are enough.
                    time.sleep((rank * pause / RANKS - time.time()) % pause)
                    began = time.perf_counter()
                    call(step)
                    times.append(time.perf_counter() - began)
    results.put(np.reshape(times, (-1, 2))[4:] * 1e3)


def measure(levels, steps, pause, is_bound):
    context = multiprocessing.get_context("spawn")
    results, reads = context.Queue(), []
    with moorings.LocalCluster(3, memory="1GB") as cluster:
        for rank in range(RANKS):
            given = cluster.nodes[rank % 3].address, rank, levels, steps, pause, is_bound, results
            context.Process(target=model, args=given, daemon=True).start()
        with moorings.connect(cluster.nodes[0].address) as worker:
            for item in worker.reader("ocean", cursor="out"):
                with item:
                    began = time.perf_counter()
                    assert all((it[:, :20] == item.step).all() for it in item.body.values())
                    reads.append((time.perf_counter() - began) * 1e3)
        times = np.concatenate([results.get() for _ in range(RANKS)])
    return {"copy": times[:, 0], "write": times[:, 1], "read": reads}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, default=20)
    parser.add_argument("--pause", type=float, default=0.15, help="seconds between two calls")
    parser.add_argument("--bound", action="store_true", help="bind each rank to one core")
    parser.add_argument("cases", nargs="*", default=CASES)
    options = parser.parse_args()
    for case in options.cases:
        times = measure(CASES[case], options.steps, options.pause, options.bound)
        figures = [
            f"{name} {np.median(it):.2f} ({np.percentile(it, 90):.2f})"
            for name, it in times.items()
        ]
        megabytes = sum(CASES[case]) * NY * NX * 4 / 6e6
        print(f"{case}, {megabytes:.1f} MB a rank:", *figures, sep="  ", flush=True)


if __name__ == "__main__":
    main()
