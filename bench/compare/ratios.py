"""One exchange at a time, from 4 KB to 128 MB: its median wait over that of one socket.

    .venv/bin/python bench/compare/ratios.py --pythons ../before/.venv/bin/python .venv/bin/python

That runs two builds in turn. The work is that of by_size.py, back to back, and every byte is
compared. The rows for Ray, MPI and SST need the environments that `make compare-sizes` makes.
`polling` is the fused exchange with `--poll`. For a build that has neither: `--rows plain aimed`.
"""

import argparse
import sys
from collections import defaultdict
from statistics import median

from launch import ADIOS2_PYTHON, ROOT, network, run_pair

OURS = {"plain": "moorings", "aimed": "aimed", "fused": "fused", "polling": "polling"}
PEERS = ("ray", "mpi", "sst")
UNITS = {"KB": 10, "MB": 20, "GB": 30}
SOCKET = "one socket"


def size_in_bytes(text: str) -> int:
    number, unit = text[:-2], text[-2:].upper()
    if unit not in UNITS or not number.isdecimal() or int(number) == 0:
        sys.exit(f"{text!r} is not a size such as 4KB, 16MB or 2GB")
    return int(number) << UNITS[unit]


def rows_of(options: argparse.Namespace) -> dict[str, tuple[str, str]]:
    """Each row's interpreter and script, by its title."""
    rows = {SOCKET: (options.pythons[-1], "sockets")}
    for row in options.rows:
        if row in PEERS:
            rows[row] = (ADIOS2_PYTHON if row == "sst" else options.peers_python, row)
            continue
        for number, python in enumerate(options.pythons, 1):
            rows[f"{row} {number}" if len(options.pythons) > 1 else row] = (python, OURS[row])
    return rows


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--pythons", nargs="+", default=[sys.executable], help="one for each build")
    parser.add_argument("--peers-python", default=ROOT / ".tools/peers/bin/python")
    parser.add_argument("--rows", nargs="+", choices=[*OURS, *PEERS], default=list(OURS))
    parser.add_argument("--sizes", nargs="+", default=["4KB", "1MB", "16MB", "128MB"])
    parser.add_argument("--repeats", type=int, default=1)
    options = parser.parse_args()
    sizes = {name: size_in_bytes(name) for name in options.sizes}
    (prefix, conditions), rows = network(), rows_of(options)
    print(f"{conditions} Each run's median wait, in ms:")
    medians = defaultdict(list)
    for name, size in list(sizes.items()) * max(options.repeats, 1):
        work = {"size": size, "store_bytes": 8 << 30, "rested": 0}
        work["back_to_back"] = min(max((2 << 30) // size, 5), 1001)
        for title, (python, system) in rows.items():
            _, waits = run_pair(prefix, python, system, **work)
            medians[title, name].append(median(waits["back to back"]))
        cells = (f"{title} {medians[title, name][-1]:.3f}" for title in rows)
        print(f"{name:>6}", *cells, sep="   ", flush=True)
    print("\nOver one socket's:\n" + " " * 16 + "".join(f"{name:>9}" for name in sizes))
    for title in list(rows)[1:]:
        ratios = (median(medians[title, name]) / median(medians[SOCKET, name]) for name in sizes)
        print(f"{title:16}" + "".join(f"{ratio:9.2f}" for ratio in ratios))


if __name__ == "__main__":
    main()
