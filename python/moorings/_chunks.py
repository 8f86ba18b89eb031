"""A global array as a Dask array. Each task holds only the tiles that it reads."""

from __future__ import annotations

import hashlib
import itertools
import math
import weakref
from typing import Any

import dask.array
import numpy
from dask.task_spec import Task

from ._compat import _xarray_errors
from ._global_array import GlobalArray, assemble

# Those in this process. While there are none, no scheduler need look for them in its tasks.
live: weakref.WeakSet[Chunk] = weakref.WeakSet()


class Chunk:
    def __init__(self, array: GlobalArray, index: tuple[slice, ...], hosts: list[str]) -> None:
        self.array, self.index, self.hosts = array, index, hosts
        live.add(self)
        _xarray_errors.guard()

    def __reduce__(self) -> tuple[Any, ...]:
        return Chunk, (self.array, self.index, self.hosts)

    def read(self) -> Any:
        return self.array[(*self.index, ...)]


def to_dask(array: GlobalArray) -> dask.array.Array:
    tiling, tiles, dtype, fill_value = array._tiling, array._held(), array.dtype, array.fill_value
    boxes, ids = tiling.tiles, " ".join(handle.id for handle in tiles)
    name = f"moorings-{hashlib.sha256(tiling.text + ids.encode()).hexdigest()[:32]}"
    pairs = [[*itertools.pairwise(axis)] or [(0, 0)] for axis in edges(array.shape, boxes)]
    hosts = [handle.hosts for handle in tiles]
    graph = {}
    for cell in itertools.product(*map(enumerate, pairs)):
        key, ranges = (name, *(number for number, _ in cell)), [range(*ends) for _, ends in cell]
        touched = tiling.tiles_of(ranges)
        shares = [shared(ranges, *boxes[tile]) for tile in touched]
        index = tuple(slice(*ends) for _, ends in cell)
        if touched or fill_value is None:
            # A gap raises when it is read, and not before: a selection may leave it out.
            some = touched or [0][: len(tiles)]
            best = hosts[touched[shares.index(max(shares))]] if touched else []
            part = assemble(tiling.with_only(some), [tiles[tile] for tile in some])
            chunk = Chunk(part, index, best)
            graph[key] = Task(key, Chunk.read, chunk)
        else:
            graph[key] = Task(key, numpy.full, tuple(map(len, ranges)), fill_value, dtype)
    chunks = tuple(tuple(stop - start for start, stop in axis) for axis in pairs)
    return dask.array.Array(graph, name, chunks, meta=numpy.empty((0,) * array.ndim, dtype))


def shared(ranges: list[range], offset: tuple[int, ...], shape: tuple[int, ...]) -> int:
    axes = zip(ranges, offset, shape, strict=True)
    return math.prod(
        min(it.stop, start + length) - max(it.start, start) for it, start, length in axes
    )


def edges(shape: tuple[int, ...], boxes: list[list[tuple[int, ...]]]) -> list[list[int]]:
    """Those of the tiles, if they form a grid. Otherwise every chunk is like the largest tile."""
    boxes = [box for box in boxes if all(box[1])]
    grid = []
    for axis, length in enumerate(shape):
        sides = {(offset[axis], offset[axis] + size[axis]) for offset, size in boxes}
        grid.append(sorted({0, length, *itertools.chain.from_iterable(sides)}))
        if not sides <= set(itertools.pairwise(grid[axis])):
            largest = max((size for _, size in boxes), key=math.prod)
            grid[axis] = [*range(0, length, largest[axis]), length]
    return grid
