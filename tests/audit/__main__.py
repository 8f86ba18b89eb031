"""make audit AUDIT='PASS-OR-RUN...', or with tests on PYTHONPATH, python -m audit."""

import argparse
import contextlib
import gc
import math
import os
import resource
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from . import record
from .judge import Judge
from .plans import PASSES, crowded_passes
from .scenes import SCENES, check_options
from .streams.runs import STREAMS, streams_options

# When the first process in these ends, so do all the others.
NAMESPACES = "unshare --mount --pid --kill-child --mount-proc".split()
OWN_NETWORK = "--map-root-user --net".split()
ENVIRONMENT = os.environ | {"PYTHONPATH": str(Path(__file__).parents[1])}
ENVIRONMENT.pop("MOORINGS_NODE", None)
AUDIT = [sys.executable, "-m", "audit"]
OTHER_PASSES = {"log": list(SCENES), "streams": list(STREAMS)}
# The cores of a run with seven hosts, one with fewer or with streams, and a scene.
LARGE, SMALL, SCENE = 4, 3, 2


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


def perform_and_judge(run, folder, options, cores):
    """The next run need not wait for the verdict. Of several machines, the first judges."""

    def succeeds(*words):
        return subprocess.run([*words, "--records", folder], env=ENVIRONMENT).returncode == 0

    with cores:
        folder.mkdir(parents=True)
        namespaces = NAMESPACES + ([] if options.machines else OWN_NETWORK)
        is_performed = succeeds(*namespaces, *AUDIT, *sys.argv[1:], "--inside", run.name)
    return (options.rank > 0 or succeeds(*AUDIT, "--judge")) and is_performed


def holds(words, folder, cores):
    """For a program that makes its own record, and judges it."""
    with cores:
        done = subprocess.run(words, stdout=subprocess.PIPE, env=ENVIRONMENT)
    (folder / "verdict.txt").write_bytes(done.stdout)
    verdict = "BROKEN" if done.returncode else "held"
    print(f"{folder.name}: {verdict}\n{done.stdout.decode()}", flush=True)
    return done.returncode == 0


def job_for(name, runs, folder, options):
    """Gives the cores that it takes, and a function that says whether it has held."""
    if name in SCENES:
        words = [sys.executable, "-m", "moorings.check", *check_options(name), f"--record={folder}"]
        return SCENE, partial(holds, words, folder)
    if name in STREAMS:
        words = [*NAMESPACES, *OWN_NETWORK, sys.executable, "-m", "audit.streams", folder]
        return SMALL, partial(holds, [*words, *streams_options(name)], folder)
    cores = math.inf if runs[name].crowd else SMALL if runs[name].hosts < 7 else LARGE
    return cores, partial(perform_and_judge, runs[name], folder, options)


def failures(jobs, all_cores):
    """Starts each in turn, once it has its cores. Gives the names of those that failed."""
    free, verdicts = threading.Semaphore(all_cores), {}
    with ThreadPoolExecutor(len(jobs)) as pool:
        for name, (cores, job) in jobs.items():
            taken = contextlib.ExitStack()
            for _ in range(min(cores, all_cores)):
                taken.enter_context(free)
            verdicts[name] = pool.submit(job, taken)
    return [name for name, verdict in verdicts.items() if not verdict.result()]


def names_by_pass(passes):
    return {name: [run.name for run in runs] for name, runs in passes.items()}


def main():
    passes = names_by_pass(PASSES | crowded_passes()) | OTHER_PASSES
    known = [name for names in passes.values() for name in names]
    parser = argparse.ArgumentParser(prog="audit", description=__doc__)
    add = parser.add_argument
    add("names", nargs="*", help=f"passes {[*passes]}, or runs {known}")
    add("--records", type=Path, help="where to keep the records and nodes' logs")
    add("--at-once", type=int, default=3, help="runs side by side: 4 cores each; more small ones")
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
    names = options.names or (["full"] if options.machines else [*PASSES, *OTHER_PASSES])
    if unknown := set(names) - {*passes, *known}:
        parser.error(f"no pass or run is called {', '.join(unknown)}")
    crowded = crowded_passes(len(options.machines or range(8)), options.share)
    by_name = {run.name: run for runs in (PASSES | crowded).values() for run in runs}
    folder = (options.records or Path(tempfile.mkdtemp(prefix="audit-"))).resolve()
    if options.inside:
        return perform(by_name[options.inside], folder, options)
    if options.judge:
        return judge(folder)
    names = [each for name in names for each in passes.get(name, [name])]
    jobs = {name: job_for(name, by_name, folder / name, options) for name in names}
    failed = failures(jobs, LARGE * options.at_once)
    success = "The first machine has the verdict." if options.rank else "Every promise held."
    print(f"Failed: {', '.join(failed)}" if failed else success)
    return bool(failed)


sys.exit(main())
