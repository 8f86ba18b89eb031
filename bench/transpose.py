"""An ensemble's transpose, there and back: a plan beside MPI's `Alltoallv` over TCP, in one run.

    .venv/bin/python bench/transpose.py

Each member's field is split over its own ranks. For assimilation, each rank needs all the members
of a small patch. The two ways take turns, on new numbers each time, and every element is checked.
"""

import argparse
import math
import os
import subprocess
import sys
import time
from typing import Any

import numpy as np

import moorings

OVER_TCP = {
    "OMPI_ALLOW_RUN_AS_ROOT": "1",
    "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1",
    "OMPI_MCA_pml": "ob1",
    "OMPI_MCA_btl": "self,tcp",
    "OMPI_MCA_btl_tcp_if_include": "lo",
    "OMPI_MCA_oob_tcp_if_include": "lo",
    "OMPI_MCA_mpi_yield_when_idle": "1",
}


def box(number, count, shape):
    """One of `count` boxes in a grid over the last two axes, as an offset and a shape."""
    rows = max(n for n in range(1, math.isqrt(count) + 1) if count % n == 0)
    cells = zip(divmod(number, count // rows), (rows, count // rows), shape[1:], strict=True)
    ends = [(0, shape[0]), *((n * size // of, (n + 1) * size // of) for n, of, size in cells)]
    return np.array([start for start, _ in ends]), np.array([stop - start for start, stop in ends])


def boxes_of(rank, options):
    """What the rank has in the model, and in the assimilation."""
    each = options.ranks // options.members
    offset, shape = box(rank % each, each, options.field)
    if options.patches == "bands":
        levels, rows, columns = options.field
        start, stop = (n * rows // options.ranks for n in (rank, rank + 1))
        patch = [0, start, 0], [levels, stop - start, columns]
    else:
        patch = box(rank, options.ranks, options.field)
    return (np.r_[rank // each, offset], np.r_[1, shape]), (
        np.r_[0, patch[0]],
        np.r_[options.members, patch[1]],
    )


class Alltoallv:
    """Its buffers and counts are made once. A side that is packed already is not copied."""

    def __init__(self, comm, has, wants):
        self.comm = comm
        self.sides = self.side(has[comm.rank], wants), self.side(wants[comm.rank], has)

    @staticmethod
    def side(own, others):
        offset, shape = own
        ends = [
            (np.clip(at - offset, 0, shape), np.clip(at + size - offset, 0, shape))
            for at, size in others
        ]
        counts = np.array([np.prod(stop - start) for start, stop in ends])
        starts, buffer = np.cumsum(counts) - counts, np.zeros(counts.sum())
        parts = [
            (tuple(map(slice, start, stop)), buffer[at : at + count].reshape(stop - start))
            for (start, stop), at, count in zip(ends, starts, counts, strict=True)
            if count
        ]
        places = np.arange(buffer.size).reshape(shape)
        if np.array_equal(np.concatenate([places[at].ravel() for at, _ in parts]), places.ravel()):
            return None, (counts, starts), []
        return buffer, (counts, starts), parts

    def run(self, tile, out):
        (sent, sent_at, packing), (received, received_at, unpacking) = self.sides
        for index, packed in packing:
            packed[...] = tile[index]
        self.comm.Alltoallv(
            [tile if sent is None else sent, sent_at],
            [out if received is None else received, received_at],
        )
        for index, packed in unpacking:
            out[index] = packed


def rest(comm):
    """A barrier that takes no core from the ranks that are still at work."""
    request = comm.Ibarrier()
    while not request.Test():
        time.sleep(0.02)


def timed(comm, there, back, arrays):
    """From one moment, which all ranks share as they do a machine, until the last has finished."""
    tile, patch, returned = arrays
    rest(comm)
    start = comm.bcast(time.monotonic() + 0.3)
    time.sleep(max(start - time.monotonic(), 0))
    there.run(tile, out=patch)
    back.run(patch, out=returned)
    seconds = time.monotonic() - start
    time.sleep(0.3)
    rest(comm)
    return max(comm.allgather(seconds))


def be_a_rank(options):
    from mpi4py import MPI

    import moorings.mpi

    comm, whole = MPI.COMM_WORLD, (options.members, *options.field)
    model, patches = zip(*(boxes_of(rank, options) for rank in range(comm.size)), strict=True)
    own = model[comm.rank], patches[comm.rank]
    slices = [tuple(map(slice, offset, offset + shape)) for offset, shape in own]
    numbers = [np.ravel_multi_index(np.ogrid[index], whole).astype(float) for index in slices]
    arrays = [np.zeros(own[side][1]) for side in (0, 1, 0)]
    address = options.nodes[comm.rank * len(options.nodes) // comm.size]
    with moorings.mpi.connect(comm, address) as team:
        rest(comm)
        began = time.monotonic()
        plans = [team.plan(own[side][0], own[side][1], slices[1 - side]) for side in (0, 1)]
        ways: dict[str, Any] = {"plan": plans}
        planning = time.monotonic() - began
        ways["Alltoallv"] = Alltoallv(comm, model, patches), Alltoallv(comm, patches, model)
        times: dict[str, list] = {name: [] for name in ways if options.only in (None, name)}
        for turn, name in enumerate([*times] * (options.rounds + 1)):
            np.add(numbers[0], turn, out=arrays[0])
            times[name].append(timed(comm, ways[name][0], ways[name][1], arrays))
            assert np.array_equal(arrays[1], numbers[1] + turn)
            assert np.array_equal(arrays[2], arrays[0])
        rest(comm)
    if comm.rank == 0:
        print(
            f"{options.members} members, {math.prod(whole) * 8 / 1e6:.0f} MB, {comm.size} ranks, "
            f"{len(options.nodes)} hosts, {len(os.sched_getaffinity(0))} cores; "
            f"both plans were made in {planning:.2f} s"
        )
        for name, (first, *later) in times.items():
            spread = f"{min(later):.3f} to {max(later):.3f}; the first took {first:.3f}"
            print(f"{name:10} median {np.median(later):.3f} s  ({spread})")


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--ranks", type=int, default=128)
    parser.add_argument("--members", type=int, default=16)
    parser.add_argument("--hosts", type=int, default=8)
    parser.add_argument("--field", type=int, nargs=3, default=[40, 240, 384], metavar="N")
    parser.add_argument("--patches", choices=["boxes", "bands"], default="boxes")
    parser.add_argument("--rounds", type=int, default=7)
    parser.add_argument("--only", choices=["plan", "Alltoallv"], help="for a profile")
    parser.add_argument("--nodes", nargs="+", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.nodes:
        return be_a_rank(options)
    with moorings.LocalCluster(options.hosts) as cluster:
        words = ["mpirun", "--oversubscribe", "--bind-to", "none", "-n", str(options.ranks)]
        words += [sys.executable, "-m", "mpi4py", __file__, *sys.argv[1:]]
        words += ["--nodes", *(node.address for node in cluster.nodes)]
        return subprocess.call(words, env=os.environ | OVER_TCP | {"OPENBLAS_NUM_THREADS": "1"})


if __name__ == "__main__":
    sys.exit(main())
