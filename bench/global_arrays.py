"""Reads of a global array, beside a loop that fetches each tile's part by itself.

    .venv/bin/python bench/global_arrays.py

The tiles are on four hosts, and the reader is on a fifth, so every byte crosses TCP.
"""

import asyncio
import itertools
import time

import numpy as np

import moorings
import moorings.aio

SHAPE = 32, 1024, 1024
READS = {"a point of each": np.s_[:1, ::64, ::64], "a level": np.s_[3:4], "all": np.s_[:]}


def one_by_one(array, index, out):
    step = 64 if isinstance(index, tuple) else 1
    for (_, row, column), handle in array.tiles:
        part, row, column = handle[index], row // step, column // step
        out[:, row : row + part.shape[1], column : column + part.shape[2]] = part


def compare(loop, reader, array, field):
    async def read(array, index, out):
        await reader.read(array, index, out=out)

    ways = {
        "one by one": one_by_one,
        "read": lambda array, index, out: array.read(index, out=out),
        "asyncio": lambda *arguments: loop.run(read(*arguments)),
    }
    for name, index in READS.items():
        out = np.empty_like(field[index])
        times: dict[str, list[float]] = {way: [] for way in ways}
        for way in [*ways] * 5:
            out[...] = 0
            start = time.perf_counter()
            ways[way](array, index, out)
            times[way].append(time.perf_counter() - start)
            assert np.array_equal(out, field[index])
        medians = "  ".join(f"{way} {np.median(it) * 1e3:7.2f} ms" for way, it in times.items())
        print(f"{len(array.tiles):4} tiles, {name:16}{out.nbytes / 1e6:8.3f} MB  {medians}")


def main():
    field = np.random.default_rng().random(SHAPE)
    with moorings.LocalCluster(4) as cluster, asyncio.Runner() as loop:
        makers, arrays = [moorings.connect(node.address) for node in cluster.nodes], []
        for side in (512, 128, 64):
            corners = itertools.product(range(0, 1024, side), repeat=2)
            tiles = [
                ((0, y, x), maker.put(field[:, y : y + side, x : x + side]))
                for (y, x), maker in zip(corners, itertools.cycle(makers))
            ]
            arrays.append(moorings.GlobalArray(SHAPE, tiles))
        reader = moorings.connect(cluster.add_node().address)
        makers[0].send(reader, arrays)
        on_loop = moorings.aio.Worker(reader)
        for array in reader.recv().body:
            compare(loop, on_loop, array, field)


if __name__ == "__main__":
    main()
