"""Runs `moorings bench stream` with its writers in each language, and the same on SST, in turn.

`make compare-streams` runs this. Any other flags go to the benchmark, and SST gets the same work.
"""

import argparse
import json
import re
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path

import numpy as np
from launch import HERE, ROOT, network

from moorings_bench import options as bench_options
from moorings_bench import streams

SYSTEMS = "python", "asyncio", "c", "fortran", "sst", "sst-preloading"
ADIOS2, FOLDER = ROOT / ".tools/adios2-mpi", ROOT / "build/compare-streams"


def build(system: str) -> Path:
    program, ours = FOLDER / system, ROOT / "target/release"
    words: list[str | Path]
    if system.startswith("sst"):
        words = ["cc", HERE / "stream_sst.c", "-DADIOS2_USE_MPI", f"-I{ADIOS2}/include"]
        words += [
            f"-L{ADIOS2}/lib",
            f"-Wl,-rpath,{ADIOS2}/lib",
            "-ladios2_c_mpi",
            "-ladios2_c",
            "-lmpi",
        ]
    elif system == "c":
        words = ["cc", HERE / "stream_moorings.c", f"-I{ROOT}/crates/c/include"]
    else:
        words = ["gfortran", ROOT / "bindings/fortran/moorings.f90", HERE / "stream_moorings.f90"]
    words += [] if system.startswith("sst") else [ours / "libmoorings.a", "-lm"]
    FOLDER.mkdir(parents=True, exist_ok=True)
    subprocess.run([*words, "-O2", "-o", program], cwd=FOLDER, check=True)
    return program


def output_of(*words: object) -> str:
    done = subprocess.run(
        [*map(str, words)], cwd=FOLDER, capture_output=True, text=True, check=False
    )
    return sys.exit(done.stderr[-4000:]) if done.returncode else done.stdout


def on_moorings(prefix: list[str], ranks_in: object, flags: list[str]) -> dict:
    bench = [ROOT / ".venv/bin/moorings", "bench", "stream", "--json", f"--ranks-in={ranks_in}"]
    return json.loads(output_of(*prefix, *bench, *flags))["cases"]


def on_sst(prefix: list[str], program: Path, flags: list[str]) -> dict:
    work, cases = streams.Work(bench_options.parse(["stream", *flags])), {}
    mpirun = [ADIOS2 / "bin/mpirun", "-prepend-rank", "-n", work.ranks + work.readers]
    preload = "ON" if program.name == "sst-preloading" else "OFF"
    for fields in streams.FIELDS:
        words = work.words(0, fields, time.monotonic() + 0.5)
        printed = defaultdict(list)
        output = output_of(*prefix, *mpirun, program, *words, preload)
        for rank, line in re.findall(r"\[(\d+)\] ([\d. ]+)\n", output):
            printed[int(rank)].append([*map(float, line.split())])
        waits = [printed[rank] for rank in range(work.ranks)]
        ends = [np.ravel(printed[work.ranks + index]) for index in range(work.readers)]
        cases[f"{fields} fields"] = work.figures(fields, waits, ends)
    return cases


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS)
    parser.add_argument("--repeats", type=int, default=3)
    options, flags = parser.parse_known_args()
    FOLDER.mkdir(parents=True, exist_ok=True)
    writers = {it: it if it in SYSTEMS[:2] else build(it) for it in options.systems}
    prefix, conditions = network()
    print(f"{conditions} Only Moorings keeps a backup. Waits are in ms: p50 (p99) / a copy's p50.")
    for system, writer in [*writers.items()] * options.repeats:
        cases = (on_sst if system.startswith("sst") else on_moorings)(prefix, writer, flags)
        cells = (
            f"{name}: {it['write_ms']['p50']:.2f} ({it['write_ms']['p99']:.1f}) / "
            f"{it['copy_ms']['p50']:.2f}, {it['bytes_per_s'] / 1e9:.2f} GB/s"
            for name, it in cases.items()
        )
        print(f"{system:15}", *cells, sep="  ", flush=True)


if __name__ == "__main__":
    main()
