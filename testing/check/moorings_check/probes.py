"""How soon each host can use names again once the leader is lost, and hears of an expulsion.

A probe takes a name, which writes to the log, and lists the published ones, which reads it. Neither
needs a value's keepers.
"""

import contextlib
import itertools
import os
import time
from collections.abc import Iterator
from concurrent.futures import Future
from math import inf

import moorings

from .client import TIMEOUT_S
from .history import History
from .record import Fault, Log

GAP_S = 0.1
NAMES_BACK_S = 3.0
EXPELLED_FROM_S, EXPELLED_BY_S = 30.0, 37.0  # the latter if the leader changes just then

Figures = dict[str, list[float]]


def probe(host: int, hosts: int, address: str, log: Log) -> None:
    names = (f"probe-{host}-{os.getpid()}-{n}" for n in itertools.count())
    while True:
        with (
            contextlib.suppress(moorings.Error),
            moorings.connect(address, name=f"probe-{host}", timeout=TIMEOUT_S) as worker,
        ):
            watches: dict[int, Future] = {}
            while worker.alive:
                began = log.stamp()
                with contextlib.suppress(moorings.Error):
                    with moorings.connect(address, name=next(names), timeout=TIMEOUT_S):
                        worker.published("probe/", timeout=TIMEOUT_S)
                        log("probed", began)
                    watch_others(worker, set(range(hosts)) - {host}, watches, log)
                time.sleep(max(0, began + GAP_S - log.now()))
        time.sleep(GAP_S)


def watch_others(
    worker: moorings.Worker, others: set[int], watches: dict[int, Future], log: Log
) -> None:
    for other in others:
        if other not in watches or watches[other].done():

            def tell(future: Future, other: int = other) -> None:
                if not future.cancelled() and not future.exception():
                    log("saw-gone", other)

            with contextlib.suppress(moorings.Error):
                watches[other] = worker.watch(f"probe-{other}")
                watches[other].add_done_callback(tell)


def late_names(history: History, figures: Figures) -> Iterator[tuple[float, str]]:
    probes = [
        (odd.host, odd.details[0], odd.at) for odd in history.oddities if odd.kind == "probed"
    ]
    for fault in (fault for fault in history.faults if fault.at_leader and probes):
        back = dict.fromkeys(bystanders(history, fault), inf)
        for host, began, ended in probes:
            if host in back and began > fault.start + GAP_S / 2:
                back[host] = min(back[host], ended - fault.start)
        took_s = max(back.values(), default=inf)
        if back:
            figures.setdefault(f"until names work after the leader's {fault.kind}", []).append(
                took_s
            )
            slowest = figures.setdefault(f"the slowest publish or lookup at that {fault.kind}", [])
            slowest.append(slowest_call(history, fault))
        if back and fault.kind == "kill-node" and took_s > NAMES_BACK_S:
            yield fault.start, f"late: names worked again {took_s:.1f} s after the leader's death"


def bystanders(history: History, fault: Fault) -> set[int]:
    """The hosts that had no fault of their own, and a quorum."""
    faults = (f for f in history.faults if f.slot is None and f.kind != "delay")
    near = (f for f in faults if f.overlaps(fault.start - 1, fault.start + NAMES_BACK_S))
    return set(range(history.hosts)).difference(*(f.hosts for f in near))


def slowest_call(history: History, fault: Fault) -> float:
    """These may wait for a dead keeper's repair too, which is judged as a ticket's wait is."""
    hosts = bystanders(history, fault)
    calls = [(e.began, e.made) for e in history.editions.values() if e.maker.host in hosts]
    calls += ((each.began, each.ended) for each in history.lookups if each.host in hosts)
    near = (b - a for a, b in calls if a < fault.start + NAMES_BACK_S and fault.start < b < inf)
    return max(near, default=0)


def untimely_expulsions(history: History, figures: Figures) -> Iterator[tuple[float, str]]:
    news = [odd for odd in history.oddities if odd.kind == "saw-gone"]
    for fault in history.faults if history.counts["probed"] else []:
        if fault.kind == "pause-host" and fault.end - fault.start > EXPELLED_BY_S:
            heard = (o.at for o in news if o.details == fault.hosts and o.at > fault.start)
            took_s = min(heard, default=inf) - fault.start
            figures.setdefault("until a paused host is expelled", []).append(took_s)
            if not EXPELLED_FROM_S <= took_s <= EXPELLED_BY_S:
                yield fault.start, f"untimely: host {fault.hosts[0]} was expelled in {took_s:.1f} s"
