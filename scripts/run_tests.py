"""The order of `make test`. journal/decisions/test-lanes.md has the figures behind it.

A step is a target of the Makefile. Its output is in build/test/STEP.log, and is shown when it ends.
The stages run one after another. A stage's lanes run at once, and a lane's steps in turn.
"""

import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
REPORTS = ROOT / "build" / "test"
# Whatever a run leaves out, for want of a tool, cores or memory, adds a line to this file.
LEFT_OUT = REPORTS / "left-out.txt"
# The tests of the wheel find it here.
DIST = REPORTS / "dist"

GIB = 1 << 30
BUILDS_BYTES = 12 * GIB
SCRATCH_BYTES = 5 * GIB

# Once one of these has failed, no step begins. Any other failure ends nothing.
GATES = {"build", "library", "build-tests", "lint", "test-expected"}

Lane = list[str]


def stages() -> Iterator[list[Lane]]:
    """Work that only computes never runs beside tests with time limits, which it would fail."""
    yield [
        ["build", "library"],
        ["build-tests", "test-seeds"],
        ["lint", "deny", "site", "test-sim"],
        ["tools", f"dist DIST={DIST.relative_to(ROOT)}"],
        ["test-model"],
    ]
    yield lanes_with_time_limits()
    yield [["test-heavy", "test-package"]]


def lanes_with_time_limits() -> list[Lane]:
    # The first stage has installed what this imports, unless it has failed.
    counting = [sys.executable, "-c", "from support import CORES; print(CORES)"]
    cores = int(subprocess.run(counting, cwd=ROOT / "tests", stdout=subprocess.PIPE).stdout or 0)
    if cores < 16:
        return [["test-expected", "test-rust", "test-slow", "test-fast"]]
    # A slow test uses about a sixth of a core, another Python test half of one, and a Rust test
    # one. So half of the cores are left for bursts, and both lanes end at about the same time.
    jobs = min(cores, 32) * 5 // 8
    return [
        [f"test-slow JOBS={jobs}"],
        [
            f"test-expected JOBS={jobs}",
            f"test-rust RUST_TEST_THREADS={jobs // 2}",
            f"test-fast JOBS={jobs}",
        ],
    ]


def check_disk() -> None:
    folders = [ROOT / os.environ.get("CARGO_TARGET_DIR", "target"), ROOT / ".tools"]
    sizes = subprocess.run(["du", "-scD", "-B1", *folders], capture_output=True, text=True).stdout
    to_build = max(BUILDS_BYTES - int(sizes.split()[-2]), 0)
    for folder, needed in (ROOT, to_build + SCRATCH_BYTES), (tempfile.gettempdir(), SCRATCH_BYTES):
        if (free := shutil.disk_usage(folder).free) < needed:
            sys.exit(
                f"The tests need {needed / GIB:.1f} GiB of free disk in {folder}, "
                f"which has {free / GIB:.1f}."
            )


class Run:
    def __init__(self) -> None:
        self.began = time.monotonic()
        self.printing = threading.Lock()
        self.times: list[str] = []
        self.failed: set[str] = set()
        self.not_run: list[str] = []
        self.is_interrupted = False

    def clock(self) -> str:
        minutes, seconds = divmod(round(time.monotonic() - self.began), 60)
        return f"{minutes:2}:{seconds:02}"

    def follow(self, lane: Lane) -> None:
        for target, *variables in map(str.split, lane):
            if self.is_interrupted or self.failed & GATES and not os.environ.get("KEEP_GOING"):
                self.not_run.append(target)
            else:
                self.take(target, variables)

    def take(self, target: str, variables: list[str]) -> None:
        log, began = REPORTS / f"{target}.log", self.clock()
        with self.printing:
            print(f"{began}  {target} has begun", flush=True)
        with log.open("w") as output:
            words = ["make", "--no-print-directory", target, *variables]
            status = subprocess.call(words, cwd=ROOT, stdout=output, stderr=output)
        if status:
            self.failed.add(target)
        line = f"{began} to {self.clock()}  {target} {'FAILED' if status else 'passed'}"
        with self.printing:
            self.times.append(line)
            print(log.read_text(errors="replace") + line, flush=True)

    def report(self) -> None:
        times = "\n".join(sorted(self.times))
        (REPORTS / "times.txt").write_text(times + "\n")
        print(f"\n{times}\nThe logs, and the time of each Python test, are in {REPORTS}.")
        print("The simulator's seeds and the checker's load were sized by the cores.")
        left_out = sorted(set(LEFT_OUT.read_text().splitlines()))
        if self.not_run:
            left_out.append(f"{', '.join(self.not_run)}: KEEP_GOING=1 runs them after a failure")
        print("\n".join(["Left out:", *left_out]) if left_out else "No test was left out.")


def main() -> int:
    check_disk()
    shutil.rmtree(REPORTS, ignore_errors=True)
    REPORTS.mkdir(parents=True)
    LEFT_OUT.touch()
    os.environ["LEFT_OUT"] = str(LEFT_OUT)
    os.environ["MOORINGS_TEST_DIST"] = str(DIST)
    run = Run()
    for lanes in stages():
        with ThreadPoolExecutor(len(lanes)) as pool:
            try:
                list(pool.map(run.follow, lanes))
            except KeyboardInterrupt:
                run.is_interrupted = True
                return 130
    run.report()
    return 1 if run.failed else 0


if __name__ == "__main__":
    sys.exit(main())
