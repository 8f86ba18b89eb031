"""Promise 5: by when each value had to be freed, and whether the nodes and the system agree."""

import bisect
import itertools
from collections import Counter
from collections.abc import Iterator
from math import inf

import numpy

from . import values
from .causes import EXPELLED_BY_S, RECLAIM_S, WAITS, Causes
from .crowd import LIFE_S
from .editions import CLOCK_DOUBT_S
from .history import Edition, History, Ticket, Value, Worker
from .load import RELAY_NOTE_S
from .plan import FILL_S
from .trouble import SETTLE_S
from .worker import DRAFT_BYTES

POOL_SHARE = 0.1
IDLE_POOL_BYTES = 16 << 20
IDLE_AFTER_S = 10
PAGE_BYTES = 4096
FILE_MAP_BYTES = 1 << 20  # what a file system needs to know where the holes are
RELAY_STUCK_S = 90  # the longest that a relay can wait for a worker that then turns out to be gone
BACKLOG_S = 10  # for a worker to catch up with its messages

Finding = tuple[float, str]


def footprint(key: str) -> int:
    """Whole pages, and one more for whatever describes the value."""
    return (values.words_in(key) * values.WORD_BYTES // PAGE_BYTES + 2) * PAGE_BYTES


def megabytes(nbytes: float) -> str:
    return f"{nbytes / (1 << 20):.1f} MB"


class Timeline:
    """A sum of bytes for each second of the run."""

    def __init__(self, begin: float, end: float):
        self.begin, self.steps = begin - 2, [0] * (int(end - begin) + 6)

    def second(self, at: float) -> int:
        return int(max(0, min(at - self.begin, len(self.steps) - 2)))

    def add(self, start: float, end: float, nbytes: int) -> None:
        self.steps[self.second(start)] += nbytes
        self.steps[self.second(max(start, end)) + 1] -= nbytes

    def sums(self) -> numpy.ndarray:
        return numpy.cumsum(self.steps)


class Reclaiming:
    def __init__(self, history: History, causes: Causes, counts: Counter[str]):
        self.history, self.causes, self.counts = history, causes, counts
        self.drained = {h for f in history.faults if f.kind == "drain" for h in f.hosts}
        self.gone = self.when_gone()
        self.released = self.when_released()
        self.deadline = {value: self.deadline_of(value) for value in history.values.values()}
        # Outermost first, to pass a deadline all the way down. Two clocks can't tell that order.
        for outer in sorted((v for v in self.deadline if v.inner), key=self.depth, reverse=True):
            for key in outer.inner or []:
                inner = history.values[key]
                self.released[inner] = max(self.released[inner], self.released[outer])
                # Whoever held the container held this too.
                inner.hosts |= outer.hosts
                self.deadline[inner] = max(self.deadline_of(inner), self.deadline[outer])

    def depth(self, value: Value) -> int:
        inner = (self.history.values[key] for key in value.inner or [])
        return 1 + max(map(self.depth, inner), default=0)

    def when_gone(self) -> dict[str, float]:
        """By when each worker had left or been expelled. A host's silence is allowed for later."""
        gone = {}
        for worker in self.history.workers.values():
            threats = self.causes.threats(worker)
            expelled = [t.silent_until for t in threats if t.must_expel and worker.joined < t.start]
            sentence = self.causes.must_be_expelled(worker)[0]
            gone[worker.id] = min(worker.left, worker.told_expelled, sentence, *expelled)
        for failure in self.history.failures:
            if failure.call == "send" and failure.error == "PeerGone":
                gone[failure.subject[0]] = min(gone[failure.subject[0]], failure.ended)
        return gone

    def when_released(self) -> dict[Value, float]:
        history = self.history
        released = {value: value.last_used for value in history.values.values()}

        def held(key: str, until: float, by: Worker | None) -> None:
            value = history.values[key]
            released[value] = max(released[value], until)
            if by:
                value.hosts.add(by.host)

        for worker in history.workers.values():
            for key in worker.holds:
                held(key, self.gone[worker.id], worker)
            for _, id, number, key in worker.sends:
                receiver = history.workers[id]
                if number > receiver.heard.get(worker.id, 0):
                    # If the receiver outlived the run, the message went down with its sender.
                    held(key, self.gone[worker.id if receiver.final else id], receiver)
        for ticket in history.tickets.values():
            if ticket.maker:
                held(ticket.key, self.ticket_end(ticket, ticket.maker), None)
                for id in ticket.to or []:
                    held(ticket.key, -inf, history.workers[id])
        for worker, value, began, ended in self.unfinished_loads():
            if began <= released[value] + RECLAIM_S:
                held(value.key, min(ended, self.gone[worker.id]), worker)
        for edition in history.editions.values():
            for key in edition.keys:
                held(key, self.edition_end(edition), None)
        for worker, key, until in self.unfinished_lookups():
            held(key, until, worker)
        departures = sorted(self.gone.values())
        died_busy = [w for w in history.workers.values() if w.busy_since == w.last_seen]
        for value in history.values.values():
            if value.last_hop and not value.landed:
                # Its last hops weren't recorded, so whoever went soon after may have had it.
                latest = value.last_hop + RELAY_NOTE_S + RELAY_STUCK_S
                count = bisect.bisect(departures, latest)
                held(value.key, departures[count - 1] if count else latest, None)
                for worker in died_busy:  # it may have lain unread in that one's mailbox
                    if worker.busy_since - RELAY_NOTE_S <= value.last_hop <= self.gone[worker.id]:
                        held(value.key, self.gone[worker.id], None)
        for value, until in self.lost_from_crowds():
            held(value.key, until, None)
        return released

    def unfinished_loads(self) -> Iterator[tuple[Worker, Value, float, float]]:
        """A worker that is paused, cut off or loses its node in a load may be a listed holder."""
        for worker, host, _, call, subject, began, ended, error, _ in self.history.failures:
            if worker and call == "loads" and subject["turn"] != "stranger":
                value = self.history.values.get(subject["key"])
                # A node that refuses a load lets go at once, unless it is paused itself.
                listed = error in (*WAITS, "Expelled") or self.causes.isolated(host, began, ended)
                cut_short = error == "Expelled" and self.died_between(host, began, ended)
                cut_short |= error in WAITS and self.cut_off_between(host, began, ended)
                if value and (cut_short or listed and self.causes.stalled(worker, began, ended)):
                    yield worker, value, began, ended

    def edition_end(self, edition: Edition) -> float:
        """Until a later one has taken effect, and the log can show that to its publisher."""
        settled = edition.seen
        if settled == inf:
            # A call that failed can take effect for as long as its node is held up.
            settled = min(edition.failed, self.gone[edition.maker.id]) + SETTLE_S
            faults = [t.fault for t in self.causes.on_host[edition.maker.host]]
            for fault in sorted(faults + self.causes.outages, key=lambda fault: fault.start):
                if fault.overlaps(edition.began, settled):
                    settled = max(settled, fault.end + fault.slack_s + SETTLE_S)
        if not edition.refused:
            settled = max(settled, self.causes.editions.replaced_by(edition.name, settled, edition))
        outages = (f for f in self.causes.outages if f.overlaps(settled, settled + RECLAIM_S))
        return max([settled, *(outage.end + outage.slack_s for outage in outages)])

    def unfinished_lookups(self) -> Iterator[tuple[Worker, str, float]]:
        """A worker that is paused in a lookup may hold what it was about to be given."""
        for worker, _, _, call, subject, began, ended, _, _ in self.history.failures:
            if worker and call == "lookup" and self.causes.stalled(worker, began, ended):
                for edition in self.causes.editions.possible(subject["name"], began, began + 1):
                    yield from ((worker, k, min(ended, self.gone[worker.id])) for k in edition.keys)

    def died_between(self, host: int, began: float, ended: float) -> bool:
        deaths = (trouble.fault for trouble in self.causes.on_host[host] if trouble.fatal)
        return any(began - f.slack_s <= f.start <= ended + f.slack_s for f in deaths)

    def cut_off_between(self, host: int, began: float, ended: float) -> bool:
        """Its add may have got out just before, and its delete then can't."""
        troubles = self.causes.on_host[host]
        cuts = (t.fault for t in troubles if t.fault.kind == "cut" and not t.partial)
        return any(began - f.slack_s <= f.start <= ended + f.slack_s for f in cuts)

    def lost_from_crowds(self) -> Iterator[tuple[Value, float]]:
        """A handle that was never seen to end went with a worker that stopped in its lifetime."""
        lost = sorted(
            (self.last_up_to_date(worker), self.gone[worker.id])
            for worker in self.history.workers.values()
            if not worker.final and self.gone[worker.id] < inf
        )
        gone_by = list(itertools.accumulate((gone for _, gone in lost), max, initial=-inf))
        offsets = [clock.at(self.history.begin) for clock in self.history.corrections.values()]
        life_s = LIFE_S + SETTLE_S + max(offsets) - min(offsets)
        for value in self.history.values.values():
            if value.ended < value.crowd:
                latest = value.born + life_s
                for trouble in self.causes.troubles:  # it may have been held up on its way
                    if trouble.active(latest, latest):
                        latest = trouble.end + SETTLE_S
                yield value, gone_by[bisect.bisect(lost, (latest + BACKLOG_S, inf))]

    def last_up_to_date(self, worker: Worker) -> float:
        """After a stall it may have been lost before it had read all that was waiting."""
        at = worker.last_success
        stalls = [f for f in self.causes.own_faults[worker] if f.overlaps(at - BACKLOG_S, at)]
        return min([at, *(fault.start for fault in stalls)])

    def ticket_end(self, ticket: Ticket, maker: Worker) -> float:
        if ticket.kind == "reusable":
            spent = self.gone[maker.id]
        elif ticket.to:
            spent = max(ticket.loaded.get(id, self.gone[id]) for id in ticket.to)
        else:
            spent = self.spent_by(ticket)
        issued = min(ticket.issued, self.gone[maker.id])
        return min(spent, ticket.cancelled, issued + ticket.ttl_s)

    def spent_by(self, ticket: Ticket, is_for_listing: bool = False) -> float:
        """It may be listed until its cancel arrives, but the value's 15 s begin with the load."""
        ends = []
        for id, at in [*ticket.loaded.items(), *ticket.found_lost.items()]:
            loader = self.history.workers[id]
            heard_by, was_away = self.causes.cancel_heard_by(loader, at)
            if was_away or is_for_listing and self.causes.may_hold_up_cancel(loader, at):
                ends.append(heard_by)
            else:
                ends.append(at + SETTLE_S * is_for_listing)
        return min(ends, default=inf)

    def places(self, value: Value) -> set[int] | None:
        """The hosts that own it, back it up or may have fetched it. None if that could be any."""
        if value.relayed or value.published or not value.keepers:
            return None
        hosts = value.hosts | value.keepers
        until = self.released[value] + RECLAIM_S
        for host in hosts:
            # A new backup may never have been listed, and the clean-up waits for any silent host.
            if any(t.start <= until and value.born <= t.end for t in self.causes.on_host[host]):
                return None
            if host in self.drained and self.causes.under("drain", host, value.born, until):
                return None
        return hosts

    def deadline_of(self, value: Value, since: float = -inf) -> float:
        released = max(since, self.released[value])
        deadline = released + RECLAIM_S
        for trouble in self.causes.troubles if value.crowd or self.places(value) is None else []:
            if trouble.start >= deadline:
                break
            if trouble.silent_until > released:
                deadline = max(deadline, trouble.silent_until + RECLAIM_S)
        return deadline

    def deadline_if_down(self, value: Value) -> float:
        """With no keeper there to free it, its 15 s begin when one is back."""
        released, deadline = self.released[value], self.deadline[value]
        group = self.causes.keepers.of_value(value.key, released, self.history.stop)
        for start, end in sorted(group.out_of_reach(None)):
            if start < deadline:
                deadline = max(deadline, self.deadline_of(value, end - SETTLE_S))
        return deadline

    def recovering(self, host: int, at: float) -> bool:
        """A host that was away has its own 15 s, from when it is back."""
        return any(t.start <= at <= t.end + RECLAIM_S for t in self.causes.on_host[host])

    def late_in_listings(self) -> Iterator[Finding]:
        late: dict[Value, float] = {}
        for at, _, host, by_keepers in self.history.listings:
            if self.recovering(host, at):
                continue
            self.counts["listings judged"] += 1
            for ids in by_keepers.values():
                for id in ids:
                    if (value := self.history.by_id.get(id)) and at > self.deadline[value]:
                        late[value] = max(at, late.get(value, at))
        for value, at in late.items():
            released, deadline = self.released[value], self.deadline_if_down(value)
            if at > deadline:
                text = f"{at - released:.1f} s after its last holder let go"
                text += f", and {at - deadline:.1f} s past its deadline"
                yield deadline, f"still listed: {value.id} ({value.key}), {text}"

    def late_names(self) -> Iterator[Finding]:
        """The object is a value that the record has no id for, so its ticket is judged instead."""
        for began, ended, names in self.history.kept_names:
            if any(self.recovering(host, began) for host in range(self.history.hosts)):
                continue
            for name in set(names):
                editions = (e for e in self.causes.editions.of[name] if e.began <= ended)
                firsts = (
                    self.history.values[edition.keys[0]] for edition in editions if edition.keys
                )
                allowed = sum(self.deadline[value] >= began for value in firsts)
                if names.count(name) > allowed:
                    yield began, f"name still kept: {name} has {names.count(name)} tickets"

    def revived_tickets(self) -> Iterator[Finding]:
        """Only a cancel that has yet to arrive excuses one. A value has at most one ticket."""
        ended = {
            key: min(ticket.cancelled, self.spent_by(ticket, is_for_listing=True))
            for ticket in self.history.tickets.values()
            for key in self.history.nest(ticket.key)
        }
        doubt_s = CLOCK_DOUBT_S * (len(self.history.corrections) > 1)
        for at, host, ids in sorted(self.history.open_tickets):
            if self.recovering(host, at):
                continue  # it may not know that others have taken its place
            self.counts["open tickets listed"] += len(ids)
            for value in filter(None, map(self.history.by_id.get, ids)):
                if at > ended.get(value.key, inf) + doubt_s:
                    since_s = at - ended.pop(value.key)
                    yield at, f"ticket back: it held {value.id} {since_s:.1f} s after it had ended"

    def allowances(self, end: float) -> tuple[Timeline, dict[int, Timeline], dict[int, Timeline]]:
        """The bytes of values in the whole cluster and on each host, and the programs' own."""
        history = self.history
        in_all, anywhere = Timeline(history.begin, end), Timeline(history.begin, end)
        stored = {host: Timeline(history.begin, end) for host in range(history.hosts)}
        private = {host: Timeline(history.begin, end) for host in range(history.hosts)}
        for value, deadline in self.deadline.items():
            nbytes, places = footprint(value.key), self.places(value)
            in_all.add(value.born, deadline, nbytes * self.copies(value, deadline))
            places = places and places | self.aimed_hosts(value)
            for timeline in [anywhere] if places is None else [stored[host] for host in places]:
                timeline.add(value.born, deadline, nbytes)
        for timeline in stored.values():
            timeline.steps = [a + b for a, b in zip(timeline.steps, anywhere.steps, strict=True)]
        for host, key, since, until, worker in history.kept:
            until = until or max(self.gone[worker.id], worker.last_seen)
            private[host].add(since - 1, until + RECLAIM_S, footprint(key))
        for host, since in history.fills:
            private[host].add(since, since + FILL_S + RECLAIM_S, history.capacity[host])
        for worker in history.workers.values():
            until = min(worker.replaced + 10, worker.last_seen + EXPELLED_BY_S) + RECLAIM_S
            private[worker.host].add(worker.joined, until, DRAFT_BYTES + PAGE_BYTES)
        return in_all, stored, private

    def too_much_memory(self) -> Iterator[Finding]:
        """Compares the operating system's count with all that the record allows to be there."""
        history = self.history
        end = max((at for samples in history.memory.values() for at, _ in samples), default=0)
        in_all, stored, private = self.allowances(max(end, history.begin))
        idle_from = max(value.last_used for value in self.deadline) + RECLAIM_S + IDLE_AFTER_S
        total = numpy.zeros(len(in_all.steps))
        for host, samples in history.memory.items():
            may_store, own = stored[host].sums(), private[host].sums()
            beyond_pool = numpy.zeros(len(total))
            for at, nbytes in samples:
                if self.recovering(host, at):
                    continue
                second, idle = in_all.second(at), at > idle_from
                self.counts["idle memory samples" if idle else "memory samples under load"] += 1
                pool = IDLE_POOL_BYTES if idle else POOL_SHARE * history.capacity[host]
                # What was freed in the last 10 s has woken the node, and may be in its pool.
                recent = may_store[max(0, second - IDLE_AFTER_S * idle) : second + 1].max()
                beyond_pool[second] = max(0, nbytes - pool - own[second])
                if beyond_pool[second] > recent:
                    has, allowed = megabytes(nbytes), megabytes(pool + own[second] + recent)
                    yield at, f"too much memory: host {host} has {has}, and may have {allowed}"
            total += beyond_pool
        allowed_in_all = in_all.sums()
        for late in numpy.flatnonzero(total > allowed_in_all):
            if (at := in_all.begin + late) < idle_from:
                has, allowed = megabytes(total[late]), megabytes(allowed_in_all[late])
                yield at, f"too much memory in all: {has} beyond the pools, and may have {allowed}"

    def too_much_on_disk(self) -> Iterator[Finding]:
        """The same for spilled copies. There is no pool, but a slow disk is slow to free them."""
        history = self.history
        for host, samples in history.disk.items():
            stored = self.allowances(samples[-1][0])[1][host]
            may_store = stored.sums()
            for at, nbytes in samples:
                if self.recovering(host, at) or self.causes.under("disk-slow", host, at, at):
                    continue
                self.counts["samples of a disk in use"] += nbytes > 0
                allowed = may_store[stored.second(at)]
                if nbytes > allowed + FILE_MAP_BYTES * bool(allowed):
                    has, allowed = megabytes(nbytes), megabytes(allowed)
                    yield at, f"too much on disk: host {host} has {has}, and may have {allowed}"

    def aimed_hosts(self, value: Value) -> set[int]:
        """Each may have a copy. One that never held it is no excuse for a later deadline."""
        return {slot % self.history.hosts for slot in value.consumers}

    def copies(self, value: Value, deadline: float) -> int:
        """The backups, one for each host that held or expected it, and another after each fault."""
        faults = sum(t.start <= deadline and value.born <= t.end for t in self.causes.troubles)
        hosts = value.hosts | self.aimed_hosts(value)
        return min(self.history.hosts, self.history.copies - 1 + len(hosts) + faults)
