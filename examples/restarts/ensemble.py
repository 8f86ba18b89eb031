"""One process of an ensemble: a member, or the coordinator. It carries on from its last checkpoint.

Each process publishes one array a cycle, as NAME/CYCLE. That is both its checkpoint and its message
to the others, so nothing is lost with a process, and a restarted one needs nobody's help.
"""

import argparse
import os
import signal
import sys

import numpy as np

import moorings

MEMBERS = [f"member-{number}" for number in range(6)]
COORDINATOR = "coordinator"
CYCLES = 8


def name_of(process, cycle):
    return f"{process}/{cycle:04}"


def last_cycle(worker, process):
    """0 if it has published nothing."""
    names = worker.published(f"{process}/")
    return int(names[-1].partition("/")[2]) if names else 0


def await_array(worker, process, cycle):
    with worker.lookup(name_of(process, cycle), timeout=None) as handle:
        return handle.fetch()


def publish_array(worker, cycle, array):
    with worker.put(array) as handle:
        worker.publish(name_of(worker.name, cycle), handle)
    # Whoever needed an older one has finished with it, or this cycle could not have been computed.
    for name in worker.published(f"{worker.name}/")[:-1]:
        worker.unpublish(name)


def forecast(worker, cycle):
    """An eastward current and diffusion, from the last state nudged towards the last analysis."""
    if cycle == 1:
        sst = 15 + np.random.default_rng(MEMBERS.index(worker.name)).normal(size=(240, 320))
    else:
        sst = await_array(worker, worker.name, cycle - 1)
        sst = sst + 0.3 * (await_array(worker, COORDINATOR, cycle - 1) - sst)
    for _ in range(20):
        west, east = np.roll(sst, 1, 1), np.roll(sst, -1, 1)
        south, north = np.roll(sst, 1, 0), np.roll(sst, -1, 0)
        sst = sst + 0.2 * (west - sst) + 0.1 * (west + east + south + north - 4 * sst)
    return sst


def analyse(worker, cycle):
    """The members' mean, drawn towards this cycle's observations where they disagree."""
    states = [await_array(worker, member, cycle) for member in MEMBERS]
    mean, variance = np.mean(states, axis=0), np.var(states, axis=0, ddof=1)
    observed = 15 + np.sin(np.arange(320) / 20 + cycle)
    return mean + variance / (variance + 0.01) * (observed - mean)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", choices=[*MEMBERS, COORDINATOR])
    parser.add_argument("--crash-in", type=int, metavar="CYCLE", help="SIGKILL itself in mid-cycle")
    parser.add_argument("--along-with", type=int, metavar="PID", help="and this process first")
    options = parser.parse_args()

    # If the last holder of this name is only paused, it can publish nothing more.
    worker = moorings.connect(name=options.name, replace=True)
    print(worker.id, flush=True)
    compute = analyse if worker.name == COORDINATOR else forecast
    for cycle in range(last_cycle(worker, worker.name) + 1, CYCLES + 1):
        array = compute(worker, cycle)
        if cycle == options.crash_in:
            for pid in filter(None, [options.along_with, os.getpid()]):
                os.kill(pid, signal.SIGKILL)
        publish_array(worker, cycle, array)


if __name__ == "__main__":
    try:
        main()
    except moorings.Expelled as error:
        sys.exit(f"{sys.argv[1]}: {error}")
