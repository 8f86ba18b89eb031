"""A small ocean model on a local cluster, checked against the same model run serially."""

import argparse
import contextlib
import multiprocessing
import sys
import time

import numpy as np

import moorings

from .._launch._node_command import path_argument
from . import model, picture, strip

HOSTS = 3
STRIPS = 6
BAR_WIDTH = 24


def main():
    parser = argparse.ArgumentParser(prog="moorings demo", description=__doc__)
    parser.add_argument("--days", type=int, default=7, help="how long to simulate (default: 7)")
    parser.add_argument(
        "--picture", type=path_argument, default="moorings-demo.svg", metavar="FILE.svg"
    )
    options = parser.parse_args()
    if options.days < 1:
        parser.error("--days must be at least 1")

    print(f"Eddies in rotating shallow water: {model.NX} x {model.NY} cells, {STRIPS} strips.")
    print(f"Each strip is a process on one of {HOSTS} nodes, and passes its fields on by handle.")
    print("This process runs the whole ocean serially, and compares the two.\n", flush=True)
    with (
        moorings.LocalCluster(HOSTS) as cluster,
        moorings.connect(cluster.nodes[0].address, name="leader") as leader,
    ):
        with strips_running(cluster, options.days):
            state, history = follow(leader, options.days)
        print("\nThe split run matches the serial run bit for bit.")
        edges_km = np.arange(1, STRIPS) * model.NX / STRIPS * model.CELL_M / 1000
        options.picture.write_text(picture.draw(state, options.days, edges_km), encoding="utf-8")
        print(f"Saved a map of the eddies in {options.picture}\n")
        let_go(leader, history)


@contextlib.contextmanager
def strips_running(cluster, days):
    processes = []
    try:
        for rank in range(STRIPS):
            address = cluster.nodes[rank * HOSTS // STRIPS].address
            arguments = (address, rank, STRIPS, days * strip.REPORTS_A_DAY)
            process = multiprocessing.get_context("spawn").Process(target=strip.run, args=arguments)
            process.start()
            processes.append(process)
        yield
        for process in processes:
            process.join(strip.PATIENCE_S)
    finally:
        for process in processes:
            process.kill()


def follow(leader, days):
    """Checks each report against a serial run. Returns the last state, and the reports' handles."""
    geography = model.geography()
    with leader.put(geography, to=[f"strip-{rank}" for rank in range(STRIPS)]) as handle:
        for rank in range(STRIPS):
            leader.send(f"strip-{rank}", ("geography", handle), timeout=strip.PATIENCE_S)

    inbox, history = strip.Inbox(leader), []
    serial = model.first_state(geography)
    for report in range(1, days * strip.REPORTS_A_DAY + 1):
        day = report / strip.REPORTS_A_DAY
        serial = model.advance(serial, geography, strip.STEPS_A_REPORT)
        history += [inbox.take(rank) for rank in range(STRIPS)]
        split = np.concatenate(leader.fetch_many(history[-STRIPS:]))
        if not np.isfinite(serial).all():
            sys.exit(f"\nThe model became unstable on day {day}.")
        if split.tobytes() != serial.tobytes():
            sys.exit(f"\nOn day {day} the split run differs from the serial run. This is a bug.")
        show_progress(day, days, leader.stats())
    return split, history


def show_progress(day, days, stats):
    bar = ("#" * round(BAR_WIDTH * day / days)).ljust(BAR_WIDTH, ".")
    line = f"day {day:5.2f} [{bar}] identical {stats['handoffs']:7,} handoffs {stored(stats)}"
    if sys.stdout.isatty():
        print(f"\r{line}", end="\n" if day == days else "", flush=True)
    elif day.is_integer():
        print(line, flush=True)


def stored(stats):
    return f"{stats['values']:4} values {stats['stored_bytes'] / 1e6:5.1f} MB"


def let_go(leader, history):
    print(f"The strips have exited, and handles keep their history: {stored(leader.stats())}")
    start = time.monotonic()
    history.clear()
    while (stats := leader.stats())["values"] or stats["stored_bytes"]:
        if time.monotonic() - start > strip.PATIENCE_S:
            sys.exit(f"Memory has not returned to zero: {stored(stats)}. This is a bug.")
        time.sleep(0.05)
    after = f"{time.monotonic() - start:.1f} s after the last handle is dropped:"
    print(f"{after:55} {stored(stats)}")


if __name__ == "__main__":
    try:
        main()
    except (moorings.Error, OSError) as error:
        sys.exit(f"moorings demo: {error}")
    except KeyboardInterrupt:
        sys.exit(130)
