"""What each published name may have meant at each moment, and whether readers were told the truth.

Each edition is unique, so no search is needed. It took effect by its `seen`, and was still current
at its `last_seen`. One edition is **followed** by another that was current after it took effect.
The record is linearizable unless two editions each follow the other.
"""

import bisect
from collections import defaultdict
from collections.abc import Iterator
from math import inf

from .history import Edition, History, Lookup

STAMP_DOUBT_S = 0.001
CLOCK_DOUBT_S = 0.1  # between machines, once their clocks are aligned


class Editions:
    def __init__(self, history: History):
        self.history = history
        self.doubt_s = CLOCK_DOUBT_S if len(history.corrections) > 1 else STAMP_DOUBT_S
        self.of: dict[str, list[Edition]] = defaultdict(list)
        for edition in history.editions.values():
            edition.seen, edition.last_seen = edition.made, edition.began
            self.of[edition.name].append(edition)
        for lookup in history.lookups:
            if read := history.editions.get(lookup.edition or ""):
                read.seen = min(read.seen, lookup.ended)
                read.last_seen = max(read.last_seen, lookup.began)
        # For each place in that order, the two editions from there on that took effect first.
        self.firsts: dict[str, list[list[Edition]]] = defaultdict(lambda: [[]])
        for name, editions in self.of.items():
            editions.sort(key=lambda edition: edition.last_seen)
            firsts = self.firsts[name]
            for edition in reversed(editions):
                firsts.append(sorted([edition, *firsts[-1]], key=lambda each: each.seen)[:2])
            firsts.reverse()

    def replaced_by(self, name: str, since: float, but: Edition | None = None) -> float:
        """When whatever the name meant at that time had for certain been replaced."""
        later = bisect.bisect(self.of[name], since + self.doubt_s, key=lambda e: e.last_seen)
        others = (edition.seen for edition in self.firsts[name][later] if edition is not but)
        return min(others, default=inf) + self.doubt_s

    def possible(self, name: str, began: float, ended: float) -> list[Edition]:
        """Those that the name may have meant at some moment of a call."""
        return [
            edition
            for edition in self.of[name]
            if edition.began <= ended + self.doubt_s
            and not edition.refused
            and began <= self.replaced_by(name, edition.seen, edition)
        ]

    def untruths(self) -> Iterator[tuple[float, str]]:
        for lookup in self.history.lookups:
            if not self.may_be_true(lookup):
                found = lookup.edition or ("it" if lookup.is_found else "nothing")
                yield lookup.ended, f"wrong answer: a reader of {lookup.name} found {found}"
        for id, edition in self.history.editions.items():
            replaced = self.replaced_by(edition.name, edition.seen, edition)
            if replaced < edition.last_seen:
                text = (
                    f"{edition.name} meant {id} {edition.last_seen - replaced:.3f} s after another"
                )
                yield edition.last_seen, f"stale: {text}"

    def may_be_true(self, lookup: Lookup) -> bool:
        """Whether an edition was read too late is for the order of them all to say."""
        name, began, ended, is_found, id, _ = lookup
        if id and id not in self.history.editions:
            # A machine that someone else destroyed may have taken the end of its record with it.
            return any(f.kind == "kill-node" and f.slack_s for f in self.history.faults)
        if id:
            edition = self.history.editions[id]
            is_begun = edition.began <= ended + self.doubt_s
            return edition.name == name and is_begun and not edition.refused
        if not is_found and began <= self.replaced_by(name, -inf):
            return True
        return any(bool(edition.keys) == is_found for edition in self.possible(name, began, ended))
