"""Puts the machines' records on one clock. Clocks differ by an offset, and drift apart steadily."""

from collections import defaultdict
from math import inf
from statistics import median
from typing import NamedTuple

WINDOW_S = 10  # At 30 parts in a million, clocks drift by 0.3 ms in that time.


class Correction(NamedTuple):
    """What to add to a clock's reading."""

    offset_s: float
    drift: float

    def at(self, reading: float) -> float:
        return self.offset_s + self.drift * reading

    def then(self, next: "Correction") -> "Correction":
        drift = self.drift + next.drift * (1 + self.drift)
        return Correction(self.offset_s + next.at(self.offset_s), drift)


def fit(points: list[tuple[float, float]]) -> Correction:
    """A line through (reading, correction), by medians, which a stalled window can't bend."""
    points = sorted(points)
    pairs = zip(points, points[(len(points) + 1) // 2 :], strict=False)
    drift = median([(y2 - y1) / (x2 - x1) for (x1, y1), (x2, y2) in pairs] or [0.0])
    return Correction(median(y - drift * x for x, y in points), drift)


def align(names: list[str], messages: list[tuple]) -> dict[str, Correction]:
    """From (sender's clock, receiver's, sent, received), by each window's fastest message each way.

    The median clock is right, at the time of the first message and in its rate.
    """
    fastest: dict = defaultdict(lambda: [inf, inf])
    for sender, receiver, sent, received in messages:
        for way, key in enumerate([(sender, receiver, sent), (receiver, sender, received)]):
            took = fastest[key[0], key[1], key[2] // WINDOW_S]
            took[way] = min(took[way], received - sent)
    windows = defaultdict(list)
    for (own, other, window), (out, back) in fastest.items():
        if out + back < inf:
            windows[own, other].append((out + back, (window + 0.5) * WINDOW_S, (out - back) / 2))
    trips = {pair: median(trip for trip, _, _ in seen) for pair, seen in windows.items()}
    found = {names[0]: Correction(0.0, 0.0)}
    while links := [(t, *p) for p, t in trips.items() if p[0] not in found and p[1] in found]:
        _, new, known = min(links)
        found[new] = fit([(at, by) for _, at, by in windows[new, known]]).then(found[known])
    start = min((sent for _, _, sent, _ in messages), default=0.0)
    drift = median(c.drift for c in found.values())
    middle = Correction(median(c.at(start) for c in found.values()) - drift * start, drift)
    lines = {name: found.get(name, middle) for name in names}
    return {n: Correction(c.offset_s - middle.offset_s, c.drift - drift) for n, c in lines.items()}
