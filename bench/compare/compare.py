"""Runs the same relay and 1 MB exchange on Moorings, Ray and Dask, in turn, and draws the results.

`make compare-load` runs this in the peers' own environment. bench/README.md describes the work.
"""

import argparse
import json
import os
import secrets
import sys
from importlib.metadata import version
from pathlib import Path

from draw import draw
from launch import HERE, HOSTS, ROOT, last_line_of

SYSTEMS = ("moorings", "ray", "dask")
HELD_BY_EACH = 600  # Beside the exchanges. With fewer, a worker can run out of handles to send.
# The (workers, chains for each) that each system may choose from for its relay.
SHAPES = {
    "moorings": [(24, 16), (24, 256)],
    "ray": [(8, 16), (12, 64), (24, 64), (24, 1000)],
    "dask": [(8, 4), (16, 4)],
}


def run(options: argparse.Namespace, system: str, workers: int, handles: int, **work) -> dict:
    work |= {"hosts": HOSTS, "workers": workers, "handles_per_worker": handles}
    work["seed"] = secrets.randbits(32)
    python = options.moorings_python if system == "moorings" else sys.executable
    load = os.getloadavg()[0]
    result = last_line_of([python, HERE / f"on_{system}.py"], work)
    print(f"{system:9}{workers:3} workers x {handles:<4}{describe(result)}", flush=True)
    return {"system": system, "work": work, "load_before": load, **result}


def describe(result: dict) -> str:
    parts = [f"{result['handoffs_per_s']:10,.0f} handoffs/s"]
    if (waits := result["exchange_ms"])["count"]:
        parts.append(f"p50 {waits['p50']} p99 {waits['p99']} max {waits['max']} ms")
    if unchecked := result["handles_unchecked"]:
        parts.append(f"{unchecked} handles unchecked")
    return "   ".join(parts)


def fastest(runs: list[dict], system: str) -> dict:
    return max((r for r in runs if r["system"] == system), key=lambda r: r["handoffs_per_s"])


def compare(options: argparse.Namespace) -> dict:
    print("Finding each system's best shape for the relay")
    search = [run(options, s, *shape, duration_s=5) for s in SYSTEMS for shape in SHAPES[s]]
    shapes = {system: fastest(search, system)["work"] for system in SYSTEMS}
    turns = SYSTEMS * options.repeats

    print("The relay")
    relay = [
        run(options, s, shapes[s]["workers"], shapes[s]["handles_per_worker"], duration_s=10)
        for s in turns
    ]

    print("The 1 MB exchange, at half of Ray's highest rate (Dask: half of its own)")
    exchange = []
    for system in turns:
        pacer = fastest(search + relay, "dask" if system == "dask" else "ray")
        load = {"handoffs_per_s": pacer["handoffs_per_s"] / 2, "exchanges_per_s": 40}
        workers = pacer["work"]["workers"]
        exchange.append(
            run(options, system, workers, HELD_BY_EACH, duration_s=options.duration, **load)
        )
    return {
        "cores": len(os.sched_getaffinity(0)),
        "versions": {name: version(name) for name in ("ray", "dask")},
        "search": search,
        "relay": relay,
        "exchange": exchange,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--moorings-python", default=ROOT / ".venv/bin/python")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--duration", type=float, default=25, help="seconds of each exchange run")
    parser.add_argument("--out", type=Path, default=ROOT / "bench/results/compare.json")
    # Gains a new chart without a run; the time saved was not measured. Off, since it measures
    # nothing. Turn it on after changing the drawing. No journal entry is about it.
    parser.add_argument("--draw-only", action="store_true", help="draw --out as it stands")
    options = parser.parse_args()
    if not options.draw_only:
        options.out.write_text(json.dumps(compare(options), indent=1) + "\n")
    picture = options.out.with_suffix(".png")
    draw(json.loads(options.out.read_text()), picture)
    print(f"Wrote {options.out} and {picture}")


if __name__ == "__main__":
    main()
