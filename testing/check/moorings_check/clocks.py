"""Puts the machines' records on one clock. Clocks differ by an offset, and drift apart steadily."""

from collections import defaultdict
from math import inf
from statistics import median
from typing import NamedTuple

WINDOW_S = 10  # At 30 parts in a million, clocks drift by 0.3 ms in that time.
STALL_S = 0.05  # A window whose round trip is this much slower than the best one's tells nothing.
SETTLED_S = 0.0001
MOST_SWEEPS = 100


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


def refine(lines: dict[str, Correction], fastest: dict, start: float) -> None:
    """Sets each clock by all the others together, again and again, until none moves.

    Among hundreds of machines a pair exchanges so few messages that its fastest may take seconds.
    """
    windows: dict = defaultdict(lambda: defaultdict(list))
    for (own, other, window), (out, back) in fastest.items():
        if own != other:
            windows[own][(window + 0.5) * WINDOW_S].append((other, out, back))
    for _ in range(MOST_SWEEPS):
        moved_s = 0.0
        for own in sorted(windows):
            seen = []
            for at, pairs in windows[own].items():
                most = [lines[other].at(at + out) + out for other, out, _ in pairs if out < inf]
                least = [lines[other].at(at - by) - by for other, _, by in pairs if by < inf]
                if most and least:
                    seen.append((min(most) - max(least), at, (min(most) + max(least)) / 2))
            if seen:
                limit_s = max(min(seen)[0], 0.0) + STALL_S
                points = [(at, by) for trip_s, at, by in seen if trip_s < limit_s]
                old, lines[own] = lines[own], fit(points)
                moved_s = max(moved_s, *(abs(lines[own].at(at) - old.at(at)) for at, _ in points))
        lines.update(centred(lines, start))
        if moved_s < SETTLED_S:
            return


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
    lines = dict.fromkeys(names, Correction(0.0, 0.0)) | centred(found, start)
    refine(lines, fastest, start)
    return lines


def centred(lines: dict[str, Correction], start: float) -> dict[str, Correction]:
    """The same agreement between the clocks, at the median one's rate and time."""
    rate = Correction(0.0, 1 / (1 + median(c.drift for c in lines.values())) - 1)
    offset_s = median(c.then(rate).at(start) for c in lines.values())
    return {name: c.then(Correction(-offset_s, rate.drift)) for name, c in lines.items()}
