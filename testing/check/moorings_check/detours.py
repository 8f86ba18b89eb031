"""Cuts of the direct path alone: what little they excuse, and how long a message may wait."""

from collections import Counter
from collections.abc import Iterator
from dataclasses import replace
from itertools import product
from math import inf

from .history import History
from .record import Fault

DETOUR_S = 3.0
SILENCES = (
    *("kill-node", "stop-node", "absent", "pause-host", "corrupt"),
    *("cut-arbiter", "pause-arbiter"),
)


def pairs_of(history: History) -> Iterator[Fault]:
    """Each `cut-direct`, as a cut of each of its pairs."""
    for fault in history.faults:
        if fault.kind == "cut-direct":
            for near, far in product(fault.hosts, fault.others or []):
                yield replace(fault, kind="cut", hosts=[near], others=[far])


def ends_of(cut: Fault) -> list[int]:
    return cut.hosts + (cut.others or [])


def beside(history: History, cut: Fault) -> list[Fault]:
    return [f for f in history.faults if f.overlaps(cut.start - cut.slack_s, cut.end + cut.slack_s)]


def is_well(host: int, faults: list[Fault]) -> bool:
    silences = (f for f in faults if f.kind in SILENCES or f.kind == "cut" and f.others is None)
    return not any(host in fault.hosts for fault in silences)


def has_third(history: History, cut: Fault) -> bool:
    """Some host was well throughout, and could reach both."""
    ends, faults = ends_of(cut), beside(history, cut)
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
        elif is_delayed(history, ends_of(cut), cut.start, cut.start + DETOUR_S):
            yield replace(cut, end=min(cut.end, cut.start + DETOUR_S))


def late_messages(history: History, counts: Counter[str]) -> Iterator[tuple[float, str]]:
    """A receiver may be slow to look. But a message was still on its way when its mailbox was last
    empty, and since that keeps order, when every message ahead of it there was sent."""
    cuts = [cut for cut in pairs_of(history) if has_third(history, cut)]
    cuts = [cut for cut in cuts if all(is_well(end, beside(history, cut)) for end in ends_of(cut))]
    for receiver in history.workers.values() if cuts else []:
        latest = -inf
        for sender, sent, empty in history.messages_to(receiver):
            latest, hosts = max(latest, sent, empty), [sender.host, receiver.host]
            if any(cut.separates(*hosts) and cut.overlaps(sent, sent) for cut in cuts):
                counts["messages round a cut"] += 1
                if latest - sent > DETOUR_S and not is_delayed(history, hosts, sent, latest):
                    own = (f for f in history.faults if f.slot in (sender.slot, receiver.slot))
                    if not any(fault.overlaps(sent, latest) for fault in own):
                        text = f"from host {hosts[0]} to {hosts[1]} took {latest - sent:.1f} s"
                        yield sent, f"no detour: a message {text}"
