"""Cuts of the direct path alone: what little they excuse, and how long a message may wait."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import replace
from itertools import product
from math import inf

from .history import History
from .record import Fault

DETOUR_S = 3.0
SILENCES = ("kill-node", "stop-node", "absent", "pause-host", "corrupt", "cut-registry")


def pairs_of(history: History) -> Iterator[Fault]:
    """Each `cut-direct`, as a cut of each of its pairs."""
    for fault in history.faults:
        if fault.kind == "cut-direct":
            for near, far in product(fault.hosts, fault.others or []):
                yield replace(fault, kind="cut", hosts=[near], others=[far])


def beside(history: History, cut: Fault) -> list[Fault]:
    return [f for f in history.faults if f.overlaps(cut.start - cut.slack_s, cut.end + cut.slack_s)]


def is_well(host: int, faults: list[Fault]) -> bool:
    silences = (f for f in faults if f.kind in SILENCES or f.kind == "cut" and f.others is None)
    return not any(host in fault.hosts for fault in silences)


def has_third(history: History, cut: Fault) -> bool:
    """Some host was well throughout, and could reach both."""
    ends, faults = cut.hosts + (cut.others or []), beside(history, cut)
    cuts = [fault for fault in faults if fault.others]
    return any(
        is_well(third, faults) and not any(f.separates(third, end) for f in cuts for end in ends)
        for third in set(range(history.hosts)).difference(ends)
    )


def is_delayed(history: History, hosts: list[int], start: float, end: float) -> bool:
    delays = (fault for fault in history.faults if fault.kind == "delay")
    return any(set(hosts) & set(fault.hosts) and fault.overlaps(start, end) for fault in delays)


def felt_cuts(history: History) -> Iterator[Fault]:
    """What is left of them for the hosts to feel. A detour takes longer over long round trips."""
    for cut in pairs_of(history):
        if not has_third(history, cut):
            yield cut
        elif is_delayed(history, cut.hosts + (cut.others or []), cut.start, cut.start + DETOUR_S):
            yield replace(cut, end=min(cut.end, cut.start + DETOUR_S))


def late_messages(history: History, counts: Counter[str]) -> Iterator[tuple[float, str]]:
    """A receiver may be slow to look. But links keep order, so a message had reached its host
    by the time that any later one from the same host was seen there."""
    between = defaultdict(list)
    for sender, receiver, sent, seen in history.messages():
        between[sender.host, receiver.host].append((sent, seen, receiver))
    for cut in pairs_of(history):
        ends, faults = cut.hosts + (cut.others or []), beside(history, cut)
        if not has_third(history, cut) or not all(is_well(end, faults) for end in ends):
            continue
        for source, target in (ends, ends[::-1]):
            arrived = inf
            for sent, seen, receiver in sorted(between[source, target], key=lambda m: -m[0]):
                arrived = min(arrived, seen)
                own = (f for f in history.faults if f.slot == receiver.slot)
                if not cut.overlaps(sent, sent) or any(f.overlaps(sent, seen) for f in own):
                    continue
                counts["messages round a cut"] += 1
                if arrived - sent > DETOUR_S and not is_delayed(history, ends, sent, arrived):
                    text = f"a message from host {source} to {target} took {arrived - sent:.1f} s"
                    yield sent, f"no detour: {text}"
