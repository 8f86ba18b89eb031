"""`bytes` with more live data than memory, on Moorings and on Ray in turn.

Run it with .venv's Python. bench/README.md describes the work.
The disk is the one that $TMPDIR is on.
"""

import argparse
import json
import os
import secrets
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

import numpy as np

from moorings_bench import options, workloads
from moorings_bench.payload import size_name
from moorings_bench.timing import for_json, summarise

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
KEPT = ("exchange_ms", "reread_ms", "errors", "gate", "kept_bytes")


def on_moorings(words: list[str], scratch: str) -> dict:
    command = [sys.executable, "-m", "moorings.bench", *words, "--json"]
    command += ["--set", f"spill_directory={scratch}"]
    result = json.loads(subprocess.run(command, capture_output=True, check=False).stdout)
    return {key: result[key] for key in KEPT}


def on_ray(words: list[str], scratch: str) -> dict:
    given = options.parse(words)
    drawn = workloads.draw(given, given.nodes, np.random.default_rng(given.seed))
    plan = [(e.start, e.size, e.offset, e.producer, e.paths[0][0]) for e in drawn.exchanges]
    work = {"plan": plan, "workers": drawn.workers, "hosts": given.nodes, "seed": given.seed}
    work |= {"memory_bytes": given.memory, "keep_s": given.keep, "duration_s": given.duration}
    (file := Path(scratch, "work.json")).write_text(json.dumps(work))
    paths = os.pathsep.join(map(str, [HERE, ROOT / "bench/workloads/moorings_bench"]))
    command: list[str | Path] = [
        ROOT / ".tools/peers/bin/python",
        HERE / "bytes_ray.py",
        f'{{"file": "{file}"}}',
    ]
    output = subprocess.check_output(command, env=os.environ | {"PYTHONPATH": paths})
    found = json.loads(output.splitlines()[-1])

    def by_size(waits: list) -> dict:
        sizes = sorted({size for size, _ in waits})
        return {size_name(n): summarise(s for size, s in waits if size == n) for n in sizes}

    waits = {"exchange_ms": by_size(found["exchanges"]), "reread_ms": by_size(found["rereads"])}
    return for_json(waits) | {"errors": Counter(found["errors"])}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other flags are those of bytes.")
    parser.add_argument("--times", type=float, default=3, help="live data over memory")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--out", type=Path, default=ROOT / "bench/results/spilling.json")
    own, flags = parser.parse_known_args()
    words = [*"bytes --nodes 3 --memory 256MB --largest 128MB --duration 20".split(), *flags]
    given = options.parse(words)
    words += ["--keep", str(own.times * given.nodes * given.memory / given.bytes_per_s)]
    runs = []
    for _ in range(own.repeats):
        seeded = [*words, "--seed", str(secrets.randbits(32))]
        for system, run in [("moorings", on_moorings), ("ray", on_ray)]:
            load = os.getloadavg()[0]
            with tempfile.TemporaryDirectory() as scratch:
                result = run(seeded, scratch)
            runs.append({"system": system, "words": seeded, "load_before": load, **result})
            print(f"{system}, errors: {dict(result['errors']) or 'none'}")
            for key in ("exchange_ms", "reread_ms"):
                cells = (f"{size} {row['p50']}/{row['p99']}" for size, row in result[key].items())
                print(f"  {key}, p50/p99:", ", ".join(cells), flush=True)
            own.out.write_text(json.dumps(runs, indent=1) + "\n")


if __name__ == "__main__":
    main()
