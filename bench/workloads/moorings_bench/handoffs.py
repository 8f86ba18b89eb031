"""Times a random sample of a load's handoffs from `send` to `recv`, so that none can hide."""

import math
from collections.abc import Iterable

from .plan import common_time

Stamp = tuple[int, float]  # The sender, and when it called `send`, in seconds since the origin.


class HandoffLog:
    """One worker's part of the sample. Both ends keep a record, so that a lost message shows."""

    def __init__(self, worker: int, duration_s: float) -> None:
        self._worker, self._duration_s = worker, duration_s
        self._sent: list[Stamp] = []
        self._received: list[tuple[int, float, float]] = []

    def stamp(self, to: int, now_s: float) -> Stamp | None:
        """What to put in a message that is about to be sent. Nothing outside the timed part."""
        if not 0 <= now_s < self._duration_s:
            return None
        self._sent.append((to, now_s))
        return self._worker, now_s

    def note_arrival(self, stamp: Stamp, now_s: float) -> None:
        self._received.append((*stamp, now_s))

    def findings(self) -> dict:
        return {"timed_sends": self._sent, "timed_arrivals": self._received}


def waits(
    players: Iterable[tuple[int, dict]], drift_of_host: list[dict], victims: set[int]
) -> list[float]:
    """Seconds for each timed handoff between hosts other than `victims`. A lost one is infinite."""
    findings, hosts = dict(players), len(drift_of_host)
    arrived = {
        (sender, receiver, sent_s): common_time(drift_of_host, receiver, received_s)
        for receiver, found in findings.items()
        for sender, sent_s, received_s in found.get("timed_arrivals", ())
    }
    return [
        arrived.get((sender, to, sent_s), math.inf) - common_time(drift_of_host, sender, sent_s)
        for sender, found in findings.items()
        for to, sent_s in found.get("timed_sends", ())
        if not victims & {sender % hosts, to % hosts}
    ]
