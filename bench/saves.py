"""Times a save and a load beside plain processes that write and read the same bytes in parallel.

The plain ones sync what they write, and read into new memory. Their time is the best of 1, 4 and 8
processes a host: once with a file for each value, as a save has, and once with one file each.
Every read starts with nothing in the page cache.
"""

import argparse
import multiprocessing
import os
import shutil
import statistics
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

import moorings

LOADS = {"few": (16, 64 << 20), "middling": (1000, 1 << 20), "many": (10_000, 4096)}


def noise(nbytes: int, seed: int) -> Any:
    return np.random.PCG64(seed).random_raw(nbytes // 8)


def sync(path: Path) -> None:
    """It leaves the page cache too."""
    file = os.open(path, os.O_RDONLY)
    os.fsync(file)
    os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
    os.close(file)


def write_and_read(folder: Path, files: int, nbytes: int, barrier: Any) -> None:
    arrays = {folder / str(at): noise(nbytes, at) for at in range(files)}
    barrier.wait()
    folder.mkdir()
    for path, array in arrays.items():
        path.write_bytes(array)
    for path in *arrays, folder:
        sync(path)
    barrier.wait()
    kept = [np.fromfile(path) for path in arrays]
    barrier.wait()
    assert all(array.nbytes == nbytes for array in kept)


def seconds(call: Callable[..., object], *arguments: object) -> float:
    began = time.perf_counter()
    call(*arguments)
    return time.perf_counter() - began


def plainly(folder: Path, processes: int, count: int, nbytes: int, joined: bool) -> list[float]:
    shares = [len(range(at, count, processes)) for at in range(min(processes, count))]
    barrier, crew = multiprocessing.Barrier(len(shares) + 1), []
    folder.mkdir()
    for at, share in enumerate(shares):
        files = (1, share * nbytes) if joined else (share, nbytes)
        work = folder / str(at), *files, barrier
        crew.append(multiprocessing.Process(target=write_and_read, args=work))
        crew[-1].start()
    times = [seconds(barrier.wait, 300) for _ in range(3)][1:]
    for process in crew:
        process.join()
    shutil.rmtree(folder)
    return times


def by_moorings(folder: Path, hosts: int, count: int, nbytes: int, names: int) -> list[float]:
    seeds = {str(at): range(at, count, names) for at in range(names)}
    with moorings.LocalCluster(hosts) as cluster:
        workers = [moorings.connect(node.address) for node in cluster.nodes]
        for name, its in seeds.items():
            worker = workers[int(name) % hosts]
            worker.publish(name, [worker.put(noise(nbytes, seed)) for seed in its])
        saving = seconds(workers[0].save, folder)
    for path in folder.rglob("*.*"):
        sync(path)
    with moorings.LocalCluster(hosts) as cluster:
        worker = moorings.connect(cluster.nodes[0].address)
        loading = seconds(worker.load, folder)
        for name, its in seeds.items():
            for seed, array in zip(its, worker.fetch_many(worker.lookup(name)), strict=True):
                assert np.array_equal(array, noise(nbytes, seed))
    shutil.rmtree(folder)
    return [saving, loading]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("load", choices=LOADS)
    parser.add_argument("--hosts", type=int, default=4)
    parser.add_argument("--names", type=int, default=16, help="among which the values are dealt")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--directory", help="on the disk to be timed")
    options = parser.parse_args()
    hosts, load, times = options.hosts, LOADS[options.load], defaultdict(list)
    with tempfile.TemporaryDirectory(dir=options.directory) as parent:
        folder = Path(parent, "saves")
        for _ in range(options.repeats):
            times["Moorings"].append(by_moorings(folder, hosts, *load, options.names))
            for way, joined in ("a file a value", False), ("a file a process", True):
                tries = [plainly(folder, hosts * each, *load, joined) for each in (1, 4, 8)]
                times[way].append(list(map(min, zip(*tries, strict=True))))
    print(f"{load[0]} values of {load[1]} bytes under {options.names} names, on {hosts} hosts")
    for step, what in enumerate(["save", "load"]):
        ours = statistics.median(both[step] for both in times["Moorings"])
        for way, runs in times.items():
            each = sorted(both[step] for both in runs)
            listed = ", ".join(f"{1000 * it:.0f}" for it in each)
            print(f"{what}, {way}: {listed} ms; ours is {ours / statistics.median(each):.2f} times")


if __name__ == "__main__":
    main()
