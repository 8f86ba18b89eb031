"""make audit AUDIT='PASS-OR-RUN...', or with tests on PYTHONPATH, python -m audit."""

import argparse
import concurrent.futures
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from . import record
from .judge import Judge
from .plans import PASSES

RUNS = {run.name: run for runs in PASSES.values() for run in runs}
# When the first process in these ends, so do all the others.
NAMESPACES = "unshare --map-root-user --net --mount --pid --kill-child --mount-proc".split()


def perform(run, folder):
    from .stage import Stage

    stage = Stage(folder, run)
    stage.start()
    try:
        for episode in run.episodes:
            time.sleep(run.rest)
            episode(stage)
        time.sleep(run.rest)
        stage.finish()
    finally:
        stage.is_done.set()


def judge(folder):
    verdict = Judge(record.read(folder))
    report = verdict.report()
    (folder / "verdict.txt").write_text(report)
    print(f"{folder}\n{report}", flush=True)
    return not verdict.broken


def perform_and_judge(run, folder):
    folder.mkdir(parents=True)
    words = [sys.executable, "-m", "audit", "--records", folder]
    environment = os.environ | {"PYTHONPATH": str(Path(__file__).parents[1])}
    environment.pop("MOORINGS_NODE", None)
    performed = subprocess.run([*NAMESPACES, *words, "--inside", run.name], env=environment)
    judged = subprocess.run([*words, "--judge"], env=environment)
    return not performed.returncode and not judged.returncode


def main():
    parser = argparse.ArgumentParser(prog="audit", description=__doc__)
    parser.add_argument("names", nargs="*", help=f"passes {[*PASSES]}, or runs {[*RUNS]}")
    parser.add_argument("--records", type=Path, help="where to keep the records and nodes' logs")
    parser.add_argument("--at-once", type=int, default=3, help="runs side by side: 2 cores each")
    parser.add_argument("--judge", action="store_true", help="only judge one run's --records")
    parser.add_argument("--inside", help=argparse.SUPPRESS)
    options = parser.parse_args()
    folder = (options.records or Path(tempfile.mkdtemp(prefix="audit-"))).resolve()
    if options.inside:
        return perform(RUNS[options.inside], folder)
    if options.judge:
        return not judge(folder)
    runs = [run for name in options.names or PASSES for run in PASSES.get(name) or [RUNS[name]]]
    with concurrent.futures.ThreadPoolExecutor(options.at_once) as pool:
        held = list(pool.map(lambda run: perform_and_judge(run, folder / run.name), runs))
    failed = [run.name for run, is_held in zip(runs, held, strict=True) if not is_held]
    print(f"Failed: {', '.join(failed)}" if failed else "Every promise held.")
    return bool(failed)


sys.exit(main())
