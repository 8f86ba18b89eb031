"""What each fault may cause and must cause. Whatever finds no cause here is a violation."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from math import inf

from . import values
from .history import Failure, History, Ticket, Worker
from .record import Fault

SAFE_PAUSE_S = 29.5  # a pause of 29 s, as late as a busy machine may end it
SAFE_CUT_S = 25.0  # silence outlasts a cut by the time that it takes to connect again
EXPELLED_BY_S = 33.0
RECLAIM_S = 15.0
NEW_BACKUP_S = 15.0  # after an expulsion
SETTLE_S = 5.0  # after a fault ends, calls may begin to fail for this long
NEARBY_S = 60.0  # a host that backs up another shows in some listing within this time
FAMILIAR_S = 10.0  # but the first listings of a new host may lack some of its backups
WAITS = ("Timeout", "Unavailable")


@dataclass(eq=False)
class Trouble:
    """One host being dead, paused, cut off from some or all of the others, or garbled."""

    fault: Fault
    host: int
    start: float
    end: float
    silent_until: float  # its return or its expulsion
    may_expel: bool
    must_expel: bool

    @property
    def fatal(self) -> bool:
        return self.fault.kind in ("kill-node", "stop-node")

    def active(self, began: float, ended: float) -> bool:
        return self.start <= ended and began <= self.end + SETTLE_S

    def silent(self, began: float, ended: float) -> bool:
        return self.start <= ended and began <= self.silent_until + SETTLE_S

    def may_have_expelled(self, at: float) -> bool:
        return self.may_expel and at >= self.start + SAFE_CUT_S * (not self.fatal)

    def hides_from(self, reader: int) -> bool:
        if self.fault.kind == "cut":
            return self.fault.separates(self.host, reader)
        return self.fault.kind != "cut-registry" or self.may_expel


class Causes:
    def __init__(self, history: History):
        self.history = history
        self.outages = [f for f in history.faults if self.is_registry_outage(f)]
        self.troubles = [t for fault in history.faults for t in self.troubles_of(fault)]
        self.on_host: dict[int, list[Trouble]] = defaultdict(list)
        for trouble in self.troubles:
            self.on_host[trouble.host].append(trouble)
        self.in_slot: dict[int, list[Worker]] = defaultdict(list)
        for worker in history.workers.values():
            self.in_slot[worker.slot].append(worker)
        self.slow_calls: dict[Worker | None, list[tuple[float, float]]] = defaultdict(list)
        for odd in history.oddities:
            if odd.kind == "slow":
                self.slow_calls[odd.worker].append((odd.at - odd.details[1], odd.at))
        self.own_faults = {w: self.faults_of(w) for w in history.workers.values()}
        self.blamed: dict[tuple, Failure] = {}  # (sender, receiver, messages sent): the flush

    def is_registry_outage(self, fault: Fault) -> bool:
        """While most hosts can't reach the registry, nobody may be expelled."""
        parted = fault.kind == "cut-registry" or fault.kind == "cut" and fault.registry
        return parted and 2 * len(fault.hosts or range(self.history.hosts)) > self.history.hosts

    def troubles_of(self, fault: Fault) -> Iterator[Trouble]:
        kind = fault.kind
        if kind not in ("kill-node", "stop-node", "pause-host", "cut", "cut-registry", "corrupt"):
            return
        if kind == "cut-registry" and fault in self.outages:
            return
        start, end = fault.start - fault.slack_s, fault.end + fault.slack_s
        expelled_by = fault.start + fault.slack_s + EXPELLED_BY_S
        for outage in self.outages:
            if outage.overlaps(start, expelled_by):
                expelled_by = outage.end + outage.slack_s + EXPELLED_BY_S
        total = kind == "cut" and fault.others is None and fault.registry and not fault.one_way
        certain = kind in ("kill-node", "stop-node", "pause-host") or total
        safe_s = {"pause-host": SAFE_PAUSE_S, "cut": SAFE_CUT_S, "cut-registry": SAFE_CUT_S}
        fatal = kind in ("kill-node", "stop-node")
        may = fatal or end - start >= safe_s.get(kind, inf)
        must = fatal or certain and fault.end - fault.slack_s >= expelled_by
        silent_until = min(end, expelled_by) if certain else end
        for host in fault.hosts + (fault.others or []):
            yield Trouble(fault, host, start, end, silent_until, may, must)

    def faults_of(self, worker: Worker) -> list[Fault]:
        """A fault on a slot hits the worker that had most lately joined there."""
        later = [w.joined for w in self.in_slot[worker.slot] if w.joined > worker.joined]
        until = min(later, default=inf)
        faults = self.history.faults
        return [f for f in faults if f.slot == worker.slot and worker.joined <= f.start < until]

    def threats(self, worker: Worker) -> Iterator[Trouble]:
        for trouble in self.on_host[worker.host]:
            # One that joined while its node was already condemned shares its fate.
            last = trouble.fault.start + trouble.fault.slack_s + 1 if trouble.fatal else trouble.end
            if trouble.may_expel and worker.joined <= last + SETTLE_S * (not trouble.fatal):
                yield trouble

    def dooms(self, worker: Worker) -> list[Trouble]:
        """A threat that the worker was seen to outlive explains nothing later."""
        return [t for t in self.threats(worker) if worker.last_success <= t.end + SETTLE_S]

    def may_be_expelled(self, worker: Worker, at: float) -> bool:
        for fault in self.own_faults[worker]:
            long_enough = min(at, fault.end) - fault.start + 2 * fault.slack_s >= SAFE_PAUSE_S
            outlived = worker.last_success > fault.end + SETTLE_S
            if fault.kind == "pause-worker" and long_enough and not outlived:
                return True
        return any(t.may_have_expelled(at) for t in self.dooms(worker))

    def may_be_gone(self, worker: Worker, at: float) -> bool:
        killed = (f.kind == "kill-worker" and f.start <= at for f in self.own_faults[worker])
        return worker.leaving <= at or any(killed) or self.may_be_expelled(worker, at)

    def must_be_expelled(self, worker: Worker) -> tuple[float, Fault | None]:
        """From when its handles must fail, and why."""
        sentences: list[tuple[float, Fault | None]] = [(inf, None)]
        for fault in self.own_faults[worker]:
            expelled_by = fault.start + fault.slack_s + EXPELLED_BY_S
            paused = fault.kind == "pause-worker" and fault.end - fault.slack_s >= expelled_by
            if paused or fault.kind == "kill-worker":
                sentences.append((expelled_by, fault))
        for trouble in self.threats(worker):
            fault = trouble.fault
            if trouble.must_expel and worker.joined < trouble.start:
                # A host that is cut off can learn its fate only once it is back.
                moment = trouble.end + SETTLE_S if fault.kind == "cut" else trouble.silent_until
                sentences.append((moment, fault))
        return min(sentences, key=lambda sentence: sentence[0])

    def stalled(self, worker: Worker, began: float, ended: float) -> bool:
        pauses = (t for t in self.on_host[worker.host] if t.fault.kind == "pause-host")
        faults = [*self.own_faults[worker], *(trouble.fault for trouble in pauses)]
        return any(fault.overlaps(began, ended) for fault in faults)

    def isolated(self, host: int, began: float, ended: float) -> bool:
        """The host itself is down, or can't count on reaching any other."""
        for trouble in self.on_host[host]:
            fault = trouble.fault
            partial = fault.kind == "cut" and fault.others is not None and not trouble.may_expel
            harmless = partial or not trouble.hides_from(host) and fault.kind == "cut-registry"
            if not harmless and trouble.active(began, ended):
                return True
        return self.under("absent", host, began, ended)

    def under(self, kind: str, host: int, began: float, ended: float) -> bool:
        faults = (f for f in self.history.faults if f.kind == kind and host in f.hosts)
        return any(fault.overlaps(began - SETTLE_S, ended) for fault in faults)

    def hidden(self, reader: int, began: float, ended: float) -> set[int]:
        """The hosts that are silent to this one, and not yet known to be gone."""
        return {t.host for t in self.troubles if t.hides_from(reader) and t.silent(began, ended)}

    def may_have_moved(self, host: int, born: float, until: float) -> bool:
        """Whether another host may have taken over this one's copy of a value."""
        troubles = self.on_host[host]
        expelled = any(t.may_have_expelled(until) and t.active(born, until) for t in troubles)
        return expelled or self.under("drain", host, born, until)

    def backups_of(self, owners: set[int], born: float, until: float) -> set[int]:
        """The hosts that were listed as backups of any of their values at about that time."""
        found: set[int] = set()
        for owner in owners:
            listed = self.history.backups[owner]
            near = {host for at, host in listed if born - NEARBY_S <= at <= until + NEARBY_S}
            familiar = any(born - NEARBY_S <= at <= born - FAMILIAR_S for at, _ in listed)
            found.update(near if familiar else range(self.history.hosts))
        return found

    def possible_keepers(self, key: str, until: float) -> set[int]:
        """Those that were listed, and any that can have had a copy without being listed."""
        value = self.history.values.get(key)
        born, listed = (value.born, value.keepers or []) if value else (-inf, [])
        owner = {values.owner_of(key)}
        hosts = owner.union(*(hosts for _, hosts in listed))
        if not listed or listed[0][0] > until:
            hosts |= self.backups_of(owner, born, until)
        newest = hosts
        while any(self.may_have_moved(host, born, until) for host in newest):
            newest = self.backups_of(hosts, born, until) - hosts
            hosts = hosts | newest
        return hosts

    def both_copies_out(self, key: str, failure: Failure) -> bool:
        """Two hosts failed too close together for a new backup, and no known keeper was spared."""
        value = self.history.values.get(key)
        born = value.born if value else -inf
        lost = failure.error == "ValueLost"
        possible = self.possible_keepers(key, failure.ended)
        out = [
            t
            for t in self.troubles
            if t.host in possible
            and t.active(born if t.fatal else max(born, failure.began), failure.ended)
            and (t.may_have_expelled(failure.ended) if lost else t.hides_from(failure.host))
            and not (t.fault.kind == "stop-node" and self.under("drain", t.host, t.start, t.start))
        ]
        owner = values.owner_of(key)
        listed = [hosts for at, hosts in value and value.keepers or [] if at < failure.began]
        spared = (listed[-1] if listed else {owner}) - {t.host for t in out}
        if not all(self.may_have_moved(host, born, failure.ended) for host in spared):
            return False
        return any(
            first.host != second.host
            and first.start <= second.start <= first.silent_until + NEW_BACKUP_S
            for first in out
            for second in out
        )

    def explains(self, failure: Failure) -> bool:
        worker, error, span = failure.worker, failure.error, (failure.began, failure.ended)
        if error in WAITS and self.registry_silent(failure):
            return True
        if worker is None:
            return self.isolated(failure.host, *span) or self.name_may_be_taken(failure)
        if error == "Expelled":
            return self.may_be_expelled(worker, failure.ended)
        if error == "Timeout" and self.stalled(worker, *span):
            return True
        if error in (*WAITS, "NotSaved") and self.isolated(failure.host, *span):
            return True
        if failure.call == "put":
            return self.explains_put(failure)
        if failure.call == "fetch":
            return error in (*WAITS, "ValueLost") and self.both_copies_out(failure.subject, failure)
        if failure.call == "flush" and error == "PeerGone":
            return self.blame_a_receiver(failure, set())
        if failure.call == "flush":
            return any(self.explains_send(failure, receiver) for receiver, _ in failure.subject)
        if failure.call in ("send", "greet"):
            return any(self.explains_send(failure, receiver) for receiver in failure.subject)
        return failure.call != "recv" and self.explains_ticket(failure)

    def registry_silent(self, failure: Failure) -> bool:
        """A node that hasn't heard the registry for that long can't know that it is a member."""
        grace_s = 0 if failure.call in ("connect", "greet") else SAFE_CUT_S  # these use names
        return any(
            failure.host in (outage.hosts or [failure.host])
            and outage.start - outage.slack_s + grace_s <= min(failure.ended, outage.end)
            and failure.began <= outage.end + outage.slack_s + SETTLE_S
            for outage in self.outages
        )

    def name_may_be_taken(self, failure: Failure) -> bool:
        if failure.error in WAITS:
            return bool(self.hidden(failure.host, failure.began, failure.ended))
        return failure.error == "Refused" and any(
            worker.joined < failure.began
            and failure.began < min(worker.left, self.must_be_expelled(worker)[0]) + SETTLE_S
            for worker in self.in_slot[failure.slot]
        )

    def explains_put(self, failure: Failure) -> bool:
        host, span = failure.host, (failure.began, failure.ended)
        if failure.error == "NotSaved" and self.under("drain", host, *span):
            return True
        # Whether the store was right to be so full is for promise 5 to say.
        samples = self.history.memory[host]
        used = max((n for at, n in samples if span[0] - 1 <= at <= span[1] + 1), default=0)
        if failure.error == "StoreFull":
            return used + values.BALLAST_BYTES > 0.9 * self.history.capacity[host]
        alone = len(self.hidden(host, *span) - {host}) == self.history.hosts - 1
        return failure.error in (*WAITS, "NotSaved") and alone

    def blame_a_receiver(self, flush: Failure, tried: set[tuple]) -> bool:
        """A receiver that has gone explains one `PeerGone`, and another only after a new send.

        The error doesn't say which it was, so an earlier flush may have to blame someone else.
        """
        for receiver, count in flush.subject:
            loss = flush.worker, receiver, count
            if loss not in tried and self.explains_send(flush, receiver):
                tried.add(loss)
                if loss not in self.blamed or self.blame_a_receiver(self.blamed[loss], tried):
                    self.blamed[loss] = flush
                    return True
        return False

    def explains_send(self, failure: Failure, receiver: str | int) -> bool:
        span = failure.began, failure.ended
        if isinstance(receiver, int):  # by name
            named = self.in_slot[receiver]
            known = [w for w in named if w.joined + SETTLE_S < failure.began]
            vacant = all(self.may_be_gone(worker, failure.ended) for worker in known)
            if vacant and (failure.call == "greet" or failure.error == "PeerGone"):
                return failure.error in (*WAITS, "PeerGone")
            if failure.call == "greet":
                return failure.error in WAITS and bool(
                    self.hidden(failure.host, failure.began - SETTLE_S, failure.ended)
                )
            return any(self.explains_send(failure, worker.id) for worker in named)
        peer = self.history.workers[receiver]
        if failure.error == "PeerGone":
            return self.may_be_gone(peer, failure.ended)
        blocked = any(a <= span[1] and span[0] <= b for a, b in self.slow_calls[peer])
        full = failure.call == "send" and (blocked or self.stalled(peer, *span))
        return failure.error in WAITS and (full or peer.host in self.hidden(failure.host, *span))

    def end_unrecorded(self, ticket: Ticket) -> bool:
        """A machine that someone else destroyed may have taken the end of its record with it."""
        if ticket.maker is None:
            return True
        destroyed = any(t.fatal and t.fault.slack_s for t in self.dooms(ticket.maker))
        return destroyed and ticket.kind == "cancelled"

    def ticket_needs(self, failure: Failure) -> set[int]:
        """The hosts that a ticket may wait for: each of its values' two, and its addressees'."""
        key = failure.subject["key"]
        ticket = self.history.tickets[failure.subject["id"]]
        if not ticket.maker or key not in self.history.values:
            return set(range(self.history.hosts))
        hosts = {self.history.workers[id].host for id in ticket.to or []}
        for held in self.history.nest(key):
            hosts |= self.possible_keepers(held, failure.ended)
        if ticket.saved_again:
            hosts |= self.history.backups_at(ticket.maker.host, ticket.made)
        return hosts

    def ticket_held_up(self, failure: Failure) -> bool:
        """A host that it needs was silent early in the wait, and one still was as it ended."""
        needed, hosts, keepers = self.ticket_needs(failure), {failure.host}, []
        for key in self.history.nest(failure.subject["key"]):
            pairs = self.history.keepers_between(key, failure.began, failure.ended)
            keepers += pairs
            # A ticket is saved, so it needs the value's keepers to reach each other too.
            if not pairs or any(owner == values.owner_of(key) for owner, *_ in pairs):
                hosts.add(values.owner_of(key))
        early = failure.began, min(failure.began + SETTLE_S, failure.ended)
        return all(
            any(needed & self.hidden(host, *span) for host in hosts)
            or any(self.parted(pair, *span) for pair in keepers)
            for span in (early, (failure.ended, failure.ended))
        )

    def parted(self, keepers: list[int], began: float, ended: float) -> bool:
        """A cut lay between this owner and a backup."""
        owner, *backups = keepers
        cuts = (t.fault for t in self.troubles if t.fault.kind == "cut" and t.silent(began, ended))
        return any(cut.separates(owner, backup) for cut in cuts for backup in backups)

    def explains_ticket(self, failure: Failure) -> bool:
        subject, error = failure.subject, failure.error
        if error in WAITS and self.ticket_held_up(failure):
            return True
        if error == "BadHandle":
            return subject.get("turn") == "stranger"
        if error == "PeerGone":
            return any(self.explains_send(failure, peer) for peer in subject.get("to") or [])
        if error in (*WAITS, "ValueLost"):
            return self.both_copies_out(subject["key"], failure)
        if error != "HandleExpired" or failure.call != "loads":
            return False
        ticket = self.history.tickets[subject["id"]]
        if subject["kind"] == "reusable":
            over = ticket.maker is None or self.may_be_gone(ticket.maker, failure.ended)
        elif subject["kind"] in ("cancelled", "expiring") and self.end_unrecorded(ticket):
            over = True
        else:
            over = subject["turn"] == "again"
        return over or failure.ended >= min(ticket.cancelling, ticket.made + ticket.ttl_s)
