"""make audit AUDIT='PASS-OR-RUN...', or with tests on PYTHONPATH, python -m audit."""

import argparse
import gc
import os
import resource
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import record
from .judge import Judge
from .plans import PASSES, crowded_passes
from .scenes import SCENES, check_options

# When the first process in these ends, so do all the others.
NAMESPACES = "unshare --mount --pid --kill-child --mount-proc".split()
OWN_NETWORK = "--map-root-user --net".split()
ENVIRONMENT = os.environ | {"PYTHONPATH": str(Path(__file__).parents[1])}
ENVIRONMENT.pop("MOORINGS_NODE", None)
AUDIT = [sys.executable, "-m", "audit"]


def perform(run, folder, options):
    from .machines import Machine
    from .stage import Stage

    resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
    if options.machines:
        secret = options.secret_file.read_bytes()
        stage = Machine(folder, run, options.rank, options.machines, secret)
    else:
        stage = Stage(folder, run)
    os.environ["XDG_STATE_HOME"] = str(stage.folder / "state")  # The nodes' notes end with the run.
    try:
        stage.start()
        for episode in run.episodes:
            time.sleep(run.rest)
            episode(stage)
        time.sleep(run.rest)
        stage.finish()
    except BaseException:
        traceback.print_exc()
        stage.close()
        os._exit(1)
    stage.close()
    # Waiting for paused or busy workers would never end, and the namespace takes them with it.
    os._exit(0)


def judge(folder):
    gc.disable()  # A full load's record is millions of objects, and none is garbage.
    verdict = Judge(record.read(folder))
    report = verdict.report()
    (folder / "verdict.txt").write_text(report)
    print(f"{folder}\n{report}", flush=True)
    os._exit(bool(verdict.broken))  # Freeing them one by one would take long too.


def perform_all(runs, folder, options):
    """Gives the names of those that failed. Of several machines, the first judges."""

    def succeeds(run, *words):
        words = [*words, "--records", folder / run.name]
        return subprocess.run(words, env=ENVIRONMENT).returncode == 0

    def perform_one(run):
        (folder / run.name).mkdir(parents=True)
        namespaces = NAMESPACES + ([] if options.machines else OWN_NETWORK)
        performed = succeeds(run, *namespaces, *AUDIT, *sys.argv[1:], "--inside", run.name)
        return performed, options.rank == 0 and judges.submit(succeeds, run, *AUDIT, "--judge")

    at_once = 1 if any(run.crowd for run in runs) else options.at_once
    with ThreadPoolExecutor(at_once) as judges, ThreadPoolExecutor(at_once) as stages:
        results = list(stages.map(perform_one, runs))
    return [
        run.name
        for run, (performed, verdict) in zip(runs, results, strict=True)
        if not performed or (verdict and not verdict.result())
    ]


def check_all(names, folder, options):
    """Gives the names of those that failed."""

    def holds(name):
        words = [sys.executable, "-m", "moorings.check", *check_options(name)]
        done = subprocess.run([*words, f"--record={folder / name}"], stdout=subprocess.PIPE)
        (folder / name / "verdict.txt").write_bytes(done.stdout)
        print(
            f"{name}: {'BROKEN' if done.returncode else 'held'}\n{done.stdout.decode()}", flush=True
        )
        return done.returncode == 0

    with ThreadPoolExecutor(options.at_once) as pool:
        return [name for name, held in zip(names, pool.map(holds, names), strict=True) if not held]


def main():
    passes = PASSES | crowded_passes()
    known = [run.name for runs in passes.values() for run in runs]
    parser = argparse.ArgumentParser(prog="audit", description=__doc__)
    add = parser.add_argument
    add("names", nargs="*", help=f"passes {[*passes, 'log']}, or runs {[*known, *SCENES]}")
    add("--records", type=Path, help="where to keep the records and nodes' logs")
    add("--at-once", type=int, default=3, help="runs side by side: 4 cores each")
    # Gains a verdict without a new run; the time saved was not measured. Off, since it needs an
    # earlier record. Turn it on after a change to the judge.
    # See journal/runs/audit-second-round.md.
    add("--judge", action="store_true", help="only judge one run's --records")
    add("--inside", help=argparse.SUPPRESS)
    add = parser.add_argument_group("the pass `full`, which needs 32 cores in all").add_argument
    add("--share", type=float, default=1.0, help="of the full load")
    add("--machines", nargs="+", metavar="IP", help="four or more: run this as root on each")
    add("--rank", type=int, default=0, help="this machine's place among them; 0 gives the verdict")
    add("--secret-file", type=Path, help="the same on each")
    options = parser.parse_args()
    if options.machines and (len(options.machines) < 4 or not options.secret_file):
        parser.error("--machines needs four addresses or more, and --secret-file")
    passes = {} if options.machines else dict(PASSES)
    names = options.names or ([*passes, "log"] if passes else ["full"])
    if unknown := set(names) - {*PASSES, *crowded_passes(), "log", *known, *SCENES}:
        parser.error(f"no pass or run is called {', '.join(unknown)}")
    scenes = [name for name in SCENES if {name, "log"} & set(names)]
    names = [name for name in names if name not in ("log", *SCENES)]
    passes |= crowded_passes(len(options.machines or range(8)), options.share)
    by_name = {run.name: run for runs in passes.values() for run in runs}
    folder = (options.records or Path(tempfile.mkdtemp(prefix="audit-"))).resolve()
    if options.inside:
        return perform(by_name[options.inside], folder, options)
    if options.judge:
        return judge(folder)
    runs = [run for name in names for run in passes.get(name) or [by_name[name]]]
    failed = perform_all(runs, folder, options) + check_all(scenes, folder, options)
    success = "The first machine has the verdict." if options.rank else "Every promise held."
    print(f"Failed: {', '.join(failed)}" if failed else success)
    return bool(failed)


sys.exit(main())
