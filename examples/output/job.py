"""One job: the model under mpirun, and beside it the output ranks, which start again if killed.

moorings run --checkpoint saves -- python job.py build/output/model ocean.zarr --until 365
"""

import argparse
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

import zarr
from ocean import NX, NY, NZ, OUTPUT_RANKS


def prepare(store: str, days: int) -> None:
    """Each chunk is one output rank's alone."""
    group, rows = zarr.open_group(store), NY // OUTPUT_RANKS
    arrays: dict[str, tuple[Any, ...]] = {
        "temp": ("f8", (days, NZ, NY, NX), (1, NZ, rows, NX), ("day", "z", "y", "x")),
        "sst": ("f4", (days, NY, NX), (1, rows, NX), ("day", "y", "x")),
        "mean": ("f8", (NZ, NY, NX), (NZ, rows, NX), ("z", "y", "x")),
    }
    for name, (dtype, shape, chunks, axes) in arrays.items():
        if name not in group:
            group.create_array(name, dtype=dtype, shape=shape, chunks=chunks, dimension_names=axes)
        zarr.open_array(store, path=name).resize(shape)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", help="the program built from model.f90")
    parser.add_argument("store", help="the Zarr directory")
    parser.add_argument("--until", type=int, required=True, metavar="DAY")
    parser.add_argument("--ranks", type=int, default=4, help="of the model")
    options = parser.parse_args()
    prepare(options.store, options.until)

    def output(rank: int) -> subprocess.Popen[bytes]:
        program = Path(__file__).with_name("output.py")
        return subprocess.Popen([sys.executable, program, options.store, str(rank)])

    # A batch system's warning needs no more than this. `moorings run` then saves the streams.
    warnings: list[int] = []
    signal.signal(signal.SIGUSR1, lambda number, _: warnings.append(number))
    words = ["mpirun", "--oversubscribe", "-n", options.ranks, options.model, options.until]
    model, outputs = subprocess.Popen([*map(str, words)]), [*map(output, range(OUTPUT_RANKS))]
    try:
        while not warnings:
            for rank, process in enumerate(outputs):
                if process.poll() == -signal.SIGKILL:
                    outputs[rank] = output(rank)
            codes = [model.poll(), *(process.returncode for process in outputs)]
            if not warnings and (any(codes) or None not in codes):
                return int(any(codes))
            time.sleep(0.05)
        return 0
    finally:
        for process in *outputs, model:
            process.terminate()
            process.wait()


if __name__ == "__main__":
    sys.exit(main())
