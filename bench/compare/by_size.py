"""Runs one exchange at a time, from 1 MB to 2 GB, on Moorings, Ray, MPI, SST and a socket, in turn.

`make compare-sizes` runs this in the peers' own environment. bench/README.md describes the work.
"""

import argparse
import json
import os
import shutil
import statistics
import sys
from importlib.metadata import version
from pathlib import Path

from draw import draw_sizes
from launch import ADIOS2_PYTHON, HOSTS, ROOT, network, run_pair

SYSTEMS = ("moorings", "aimed", "ray", "mpi", "sst", "sockets")
KINDS = {
    "back to back": "back to back",
    "rested": "after 6 s of rest",
    "first": "first of a new cluster",
}
DIFFERENCES = (
    "Only Moorings keeps a backup and protects the bytes on the wire, as it does by default. "
    "MPI, SST and the socket reuse one buffer."
)


def run(options: argparse.Namespace, prefix: list[str], system: str, size_mb: int) -> dict:
    work = {"size": size_mb << 20}
    work["consumer_host"] = 0 if options.same_host else HOSTS // 2
    work["store_bytes"] = options.store_mb << 20
    work |= {"back_to_back": min(max(2048 // size_mb, 5), 201), "rested": options.rests}
    python = options.moorings_python if system in ("moorings", "aimed") else sys.executable
    python = ADIOS2_PYTHON if system == "sst" else python
    load = os.getloadavg()[0]
    work, waits = run_pair(prefix, python, system, **work)
    medians = (f"{kind} {statistics.median(waits[kind]):9.2f}" for kind in KINDS)
    print(f"{size_mb:5} MB  {system:9}" + "   ".join(medians), flush=True)
    return {"system": system, "size_mb": size_mb, "work": work, "load_before": load, "ms": waits}


def compare(options: argparse.Namespace) -> dict:
    if "mpi" in options.systems and not shutil.which("mpirun"):
        sys.exit("MPI needs Open MPI's mpirun: install it, or leave mpi out of --systems")
    if "sst" in options.systems and not ADIOS2_PYTHON.exists():
        sys.exit(
            "SST needs ADIOS2 from conda-forge: install micromamba, or leave sst out of --systems"
        )
    prefix, conditions = network()
    print(f"{conditions} {DIFFERENCES}\nEach run's median waits, in ms:")
    turns = [(s, size) for size in options.sizes for s in options.systems] * options.repeats
    return {
        "cores": len(os.sched_getaffinity(0)),
        "versions": {name: version(name) for name in ("ray", "mpi4py")},
        "conditions": f"{conditions} {DIFFERENCES}",
        "runs": [run(options, prefix, *turn) for turn in turns],
    }


def medians_of_runs(results: dict) -> dict[str, dict[int, dict[str, list[float]]]]:
    """By the kind's title, then the size, then the system."""
    found: dict = {title: {} for title in KINDS.values()}
    for each in results["runs"]:
        for kind, title in KINDS.items():
            runs = found[title].setdefault(each["size_mb"], {}).setdefault(each["system"], [])
            runs.append(statistics.median(each["ms"][kind]))
    return found


def print_table(title: str, sizes: dict[int, dict[str, list[float]]]) -> None:
    print(f"\n{title.capitalize()}: median ms, and in brackets Moorings' over it")
    for size_mb, systems in sizes.items():
        medians = {system: statistics.median(runs) for system, runs in systems.items()}
        ours = medians.get("moorings")
        cells = (
            f"{system} {ms:8.2f}"
            + (f" ({ours / ms:5.2f})" if ours and system != "moorings" else "")
            for system, ms in medians.items()
        )
        print(f"{size_mb:5} MB  " + "   ".join(cells))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--moorings-python", default=ROOT / ".venv/bin/python")
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS)
    parser.add_argument("--sizes", nargs="+", type=int, default=[1, 16, 128, 2048], metavar="MB")
    # Gains the figure for a read on the putter's host: 2.7 times Ray's at 1 GB. Off, since the main
    # job crosses hosts. Turn it on to see what the backup costs. See
    # journal/runs/second-round-figures.md.
    parser.add_argument("--same-host", action="store_true", help="for Moorings and Ray")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--rests", type=int, default=3, help="exchanges after a rest, in each run")
    parser.add_argument("--store-mb", type=int, default=8192, help="of each host")
    parser.add_argument("--out", type=Path, default=ROOT / "bench/results/compare-sizes.json")
    # Gains a new chart without a run; the time saved was not measured. Off, since it measures
    # nothing. Turn it on after changing the drawing. No journal entry is about it.
    parser.add_argument("--draw-only", action="store_true", help="draw --out as it stands")
    options = parser.parse_args()
    if min(options.repeats, options.rests, *options.sizes) < 1:
        parser.error("--repeats, --rests and each size must be at least 1")
    if not options.draw_only:
        options.out.write_text(json.dumps(compare(options)) + "\n")
    results, picture = json.loads(options.out.read_text()), options.out.with_suffix(".png")
    medians = medians_of_runs(results)
    for title, sizes in medians.items():
        print_table(title, sizes)
    caption = f"One machine with {results['cores']} cores. Bars are medians and dots are runs."
    draw_sizes(medians, f"{caption}\n{results['conditions']}", picture)
    print(f"\nWrote {options.out} and {picture}")


if __name__ == "__main__":
    main()
