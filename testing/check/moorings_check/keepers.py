"""Which hosts may have kept a value during a call, and what their troubles then excuse.

The last listing before the call names the keepers. One that has had trouble since may have been
replaced, by any host. And it must have been, once a repair has had its time: from then on it
excuses nothing.
"""

import bisect
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property
from itertools import product
from math import inf

from . import values
from .client import REPAIR_S
from .history import Edition, History, Listed, Value, group_of
from .proxy import DELAY_S
from .record import Fault
from .trouble import SETTLE_S, Trouble

COPY_BYTES_PER_S = 20 << 20  # for one group, while its host's other groups are copied too
VALUES_PER_ROUND_TRIP = 6  # a repair pulls no more at once
NOTICE_S = 2.0  # a host that has been silent for longer is not chosen as a new keeper
KILL_WITHIN_S = 0.5  # of being recorded
UNKNOWN = -1  # a keeper that no listing named, and that had no trouble

Span = tuple[float, float]


class Keepers:
    def __init__(self, history: History, troubles: list[Trouble], outages: list[Fault]):
        self.history, self.troubles = history, troubles
        self.drains = [fault for fault in history.faults if fault.kind == "drain"]
        self.delays = [fault for fault in history.faults if fault.kind == "delay"]
        self.listed = {
            group: [each for each in listed if self.is_believed(each.asker, each.began, each.ended)]
            for group, listed in history.groups.items()
        }
        self.puts: dict[str, list[Value]] = defaultdict(list)
        for id, value in sorted(history.by_id.items(), key=lambda item: item[1].born):
            self.puts[group_of(id)].append(value)
        self.standstills = [
            *((fault.start - fault.slack_s, fault.end + fault.slack_s) for fault in outages),
            *self.when_outnumbered(),
        ]

    def is_believed(self, asker: int, began: float, ended: float) -> bool:
        """A host that is away lists what it last knew."""
        away = (t for t in self.troubles if t.host == asker and not t.partial)
        return not any(t.active(began, ended) for t in away)

    def when_outnumbered(self) -> Iterator[Span]:
        """Most hosts are silent, or too few are left to hold all the copies."""
        silences = [t for t in self.troubles if not t.partial]
        most = min(self.history.hosts // 2, self.history.hosts - self.history.copies)
        for latest in silences:
            ends = {t.host: t.end for t in silences if t.start <= latest.start < t.end}
            if len(ends) > most:
                yield latest.start, sorted(ends.values())[-1 - most]

    def of_value(self, key: str, began: float, ended: float) -> "Group":
        value = self.history.values.get(key)
        group = group_of(value.id) if value and value.id else ""
        return self.group(group, values.owner_of(key), value.born if value else -inf, began, ended)

    def of_object(self, edition: Edition, began: float, ended: float) -> "Group":
        group = group_of(edition.object_id)
        return self.group(group, edition.maker.host, edition.began, began, ended)

    def last_listed(self, group: str, before: float) -> Listed | None:
        listings = self.listed.get(group, [])
        begun = bisect.bisect(listings, before, key=lambda listed: listed.began)
        return next((listed for listed in listings[:begun][::-1] if listed.ended < before), None)

    def group(self, id: str, first_owner: int, born: float, began: float, ended: float) -> "Group":
        unlisted = [first_owner] + [UNKNOWN] * (self.history.copies - 1)
        listed = self.last_listed(id, began) or Listed(born, born, first_owner, unlisted, [])

        def matters(trouble: Trouble) -> bool:
            """A value that was saved, or listed in full, had no dead keeper then."""
            if trouble.fatal:
                died_by = trouble.fault.start + trouble.fault.slack_s + KILL_WITHIN_S
                drained = trouble.fault.kind == "stop-node" and is_draining(trouble.host, died_by)
                return trouble.start <= ended and died_by >= max(born, listed.began) and not drained
            return trouble.active(listed.began, ended)

        def is_draining(host: int, until: float) -> bool:
            return any(host in f.hosts and f.overlaps(listed.began, until) for f in self.drains)

        return Group(
            listed.hosts,
            {host for host in listed.hosts if is_draining(host, ended)},
            list(filter(matters, self.troubles)),
            self.standstills,
            REPAIR_S + self.copy_s(id, listed, ended),
            self.history.racks,
        )

    def copy_s(self, group: str, listed: Listed, ended: float) -> float:
        """The time to copy all that it has had since that listing."""
        puts = self.puts.get(group, [])
        first, last = (bisect.bisect_left(puts, at, key=born_at) for at in (listed.began, ended))
        sizes = listed.sizes + [value.nbytes for value in puts[first:last]]
        later = [each.hosts for each in self.listed.get(group, []) if each.began > listed.began]
        copying = {*listed.hosts, *next((hosts for hosts in later if hosts != listed.hosts), [])}
        delays = (fault for fault in self.delays if copying.intersection(fault.hosts))
        # A delay can cost no more time than it lasted.
        delayed_s = sum(
            min(fault.end, ended) - max(fault.start, listed.began) + 2 * fault.slack_s
            for fault in delays
            if fault.overlaps(listed.began, ended)
        )
        round_trips_s = len(sizes) / VALUES_PER_ROUND_TRIP * 2 * DELAY_S
        return sum(sizes) / COPY_BYTES_PER_S + min(round_trips_s, delayed_s)


def born_at(value: Value) -> float:
    return value.born


@dataclass
class Group:
    """One group, from a listing until the end of a call."""

    listed: list[int]  # the owner first
    draining: set[int]
    troubles: list[Trouble]  # of every host, in that time
    standstills: list[Span]  # when no group can be repaired
    repair_s: float
    racks: dict[int, int]

    @cached_property
    def lapsed(self) -> set[int]:
        """The listed keepers that nobody could count on."""
        silent = (t.host for t in self.troubles if not t.partial)
        return {UNKNOWN, *self.draining, *silent}.intersection(self.listed)

    @cached_property
    def replaceable(self) -> set[int]:
        """Those too that were cut off from a fellow, which may be one that no listing named."""
        own = (t for t in self.troubles if t.host in self.listed)
        return self.lapsed | {t.host for t in own if self.lapsed or self.silences(t, self.listed)}

    @cached_property
    def possible(self) -> list[tuple[int, ...]]:
        """Each set of keepers that it may have had."""
        anyone = {UNKNOWN, *(t.host for t in self.troubles)}
        choices = (anyone | {h} if h in self.replaceable else {h} for h in self.listed)
        distinct = (s for s in product(*choices) if all(h == UNKNOWN or s.count(h) == 1 for h in s))
        return list(distinct)

    @cached_property
    def owners(self) -> set[int]:
        """An owner is succeeded by another keeper, and never because of a partial cut."""
        if self.listed[0] not in self.lapsed:
            return {self.listed[0]}
        unlisted = {t.host for t in self.troubles} if self.lapsed == set(self.listed) else set()
        return {*self.listed, *unlisted}

    def on(self, host: int) -> list[Trouble]:
        return [trouble for trouble in self.troubles if trouble.host == host]

    @staticmethod
    def silences(trouble: Trouble, keepers: list[int] | tuple[int, ...]) -> bool:
        """Whether it stops this keeper from answering its fellows, so that it must be replaced."""
        if trouble.partial:
            return any(trouble.fault.separates(trouble.host, fellow) for fellow in keepers)
        return trouble.fault.kind != "corrupt"

    def repaired_by(self, trouble: Trouble, keepers: tuple[int, ...]) -> float:
        """A repair needs `repair_s` in which nothing is in its way."""
        if len(keepers) == 1 or not self.silences(trouble, keepers):
            return inf
        obstacles = [(start, end + SETTLE_S) for start, end in self.standstills]
        # The host that was chosen to take its place may be the next to fall silent.
        others = (t for t in self.troubles if t.host != trouble.host and t.fault != trouble.fault)
        obstacles += ((t.start, t.start + NOTICE_S) for t in others)
        fellows = [host for host in keepers if host != trouble.host]
        for troubles in product(*map(self.on, fellows)):
            earlier = [t for t in troubles if t.start < trouble.start]
            is_replaced = any(self.repaired_by(t, keepers) < trouble.start for t in earlier)
            if not is_replaced and not any(t.partial for t in troubles):
                end = min(inf if t.fatal else t.end + SETTLE_S for t in troubles)
                obstacles.append((max(t.start for t in troubles), end))
        due = trouble.start + 2 * trouble.fault.slack_s + self.repair_s
        for start, end in sorted(obstacles):
            if start <= due and trouble.start <= end:
                due = max(due, end + self.repair_s)
        return due

    def spared_by(self, trouble: Trouble, keepers: tuple[int, ...]) -> float:
        """From when the group can lose another keeper. In a rolling restart, the line says so."""
        return min(
            self.repaired_by(trouble, keepers), trouble.end if trouble.fault.in_turn else inf
        )

    def share_a_rack(self, keepers: tuple[int, ...]) -> bool:
        racks = {self.racks.get(host) for host in keepers}
        return len(keepers) > 1 and len(racks) == 1 and None not in racks

    def all_troubled(self) -> Iterator[tuple[tuple[Trouble, ...], float]]:
        """A trouble for each keeper, and by when one of those keepers had to be replaced."""
        for keepers in (each for each in self.possible if not self.share_a_rack(each)):
            for troubles in product(*map(self.on, keepers)):
                # One that only some callers can't reach is no reason for a repair.
                due = (self.spared_by(t, keepers) for t in troubles if not t.partial)
                yield troubles, min(due, default=inf)

    def may_be_lost(self) -> bool:
        """All its keepers died, too close together for a repair."""
        return any(
            all(t.fatal and t.start <= due for t in troubles)
            for troubles, due in self.all_troubled()
        )

    def out_of_reach(self, caller: int | None, member_at: float = -inf) -> list[Span]:
        """When this host, or with None every host, may have been unable to reach any keeper.

        Only those times count in which some keeper can still have been a member at `member_at`.
        """
        spans = []
        for troubles, due in self.all_troubled():
            if all(t.is_expelled(member_at) for t in troubles):
                continue
            if all(not t.partial if caller is None else t.hides_from(caller) for t in troubles):
                # Once the dead have all been restarted, it is known to be lost.
                returns = [t.end for t in troubles if not t.fatal]
                back = min(returns) if returns else max(t.end for t in troubles)
                spans.append((max(t.start for t in troubles), min(due, back + SETTLE_S)))
        return [(start, end) for start, end in spans if start <= end]

    def holding_up(self, caller: int) -> list[Span]:
        """When this host's calls about tickets may have waited, since those need every keeper."""
        spans = []
        for trouble in self.troubles:
            if trouble.partial and trouble.host in self.owners and trouble.hides_from(caller):
                spans.append((trouble.start, trouble.end + SETTLE_S))
        for keepers in self.possible:
            for trouble in (t for host in keepers for t in self.on(host)):
                if (
                    self.silences(trouble, keepers)
                    or not trouble.partial
                    and trouble.hides_from(caller)
                ):
                    due = self.repaired_by(trouble, keepers)
                    spans.append((trouble.start, min(due, trouble.end + SETTLE_S)))
        return spans
