"""One round of the published figures, a line for each run: python bench/round.py [PART...]

It needs `make build .tools/peers/requirements.txt`. For `baseline`, build that commit in the
directory that $BASELINE names. Any other older build will do there too.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

from brief import brief, rounded

ROOT = Path(__file__).resolve().parent.parent
PYTHON, PEERS_PYTHON = ROOT / ".venv/bin/python", ROOT / ".tools/peers/bin/python"
BENCH = ROOT / "bench/workloads/moorings_bench"
FULL_LOADS = ["counts", "ensemble"]
WAITS = ["gate", "exchange", "handoff", "floor", "idle", "rate", "cores", "errors"]


def cpu_ticks() -> tuple[int, int]:
    """Those that the cores spent waiting for their host, and all."""
    ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
    return ticks[-1], sum(ticks)


def run(command: list, **how) -> tuple[dict, float]:
    before = cpu_ticks()
    # A run that has errors or fails its gate is reported too.
    output = subprocess.run(command, text=True, stdout=subprocess.PIPE, check=False, **how).stdout
    stolen, total = (now - then for now, then in zip(cpu_ticks(), before, strict=True))
    return json.loads(output[output.index("{") :]), stolen / total


def report(name: str, stolen: float, figures: dict) -> None:
    line = rounded({"run": name, "stolen": round(stolen, 4), **figures})
    print(json.dumps(line, separators=(",", ":")), flush=True)


def bench(arguments: str, kept: list[str] | None = None, root: Path = ROOT) -> None:
    command = [root / ".venv/bin/python", ROOT / "bench/any_build.py", *arguments.split(), "--json"]
    result, stolen = run(command, cwd=root)
    figures = {key: value for key, value in brief(result).items() if not kept or key in kept}
    report(arguments if root == ROOT else f"baseline {arguments}", stolen, figures)


def baseline() -> None:
    root = Path(os.environ["BASELINE"]).resolve()
    for load in FULL_LOADS:
        bench(f"{load} --duration 60", [*WAITS, "handle_bytes"], root)


def compared(system: str, name: str, **work) -> float:
    work |= {"hosts": 8, "seed": int.from_bytes(os.urandom(4))}
    python = PYTHON if system == "moorings" else PEERS_PYTHON
    environment = os.environ | {"PYTHONPATH": str(BENCH), "OPENBLAS_NUM_THREADS": "1"}
    script = ROOT / f"bench/compare/on_{system}.py"
    result, stolen = run([python, script, json.dumps(work)], env=environment)
    figures = {"rate": result["handoffs_per_s"], "unchecked": result["handles_unchecked"]}
    if result["exchange_ms"]["count"]:
        figures["exchange"] = [list(result["exchange_ms"].values())]
    report(f"{system} {name}", stolen, figures)
    return result["handoffs_per_s"]


def ray() -> None:
    """Each system has the shape that `make compare` found best for it."""
    compared("moorings", "relay", workers=24, handles_per_worker=256, duration_s=5)
    rate = compared("ray", "relay", workers=12, handles_per_worker=64, duration_s=5)
    load = {"handoffs_per_s": rate / 2, "exchanges_per_s": 40, "duration_s": 20}
    for system in ("moorings", "ray"):
        compared(system, "exchange", workers=12, handles_per_worker=600, **load)


def others() -> None:
    bench("relay --duration 5 --native", ["gate", "rate", "errors"])
    bench("sizes --rounds 1")
    bench("bytes --duration 20", ["gate", "exchange", "free", "put_rate", "cores", "errors"])
    for rate in (250_000, 300_000):
        bench(f"counts --duration 10 --rate {rate}", WAITS)


def headline() -> None:
    for load in FULL_LOADS:
        bench(f"{load} --duration 300 --idle-floor 10 --sample-every 30")


if __name__ == "__main__":
    parts = {part.__name__: part for part in (baseline, ray, others, headline)}
    for name in sys.argv[1:] or parts:
        parts[name]()
