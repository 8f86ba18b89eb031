"""What each fault may cause and must cause. Whatever finds no cause here is a violation."""

from collections import defaultdict
from collections.abc import Iterator
from math import inf

from . import values
from .client import NAME_CALLS, TIMEOUT_S
from .detours import beside, felt_cuts, is_well
from .editions import Editions
from .history import HELD_KINDS, Failure, History, Ticket, Worker
from .keepers import Group, Keepers, Span
from .record import Fault
from .trouble import SAFE_CUT_S, SETTLE_S, Trouble

SAFE_PAUSE_S = 29.5  # a pause of 29 s, as late as a busy machine may end it
FATAL_PAUSE_S = 30.1  # a pause of 30 s, and the time to send the signals
EXPELLED_BY_S = 33.0
RECLAIM_S = 15.0
WAITS = ("Timeout", "Unavailable")


def covers(spans: list[Span], began: float, ended: float) -> bool:
    """One began early in the wait, and they last to its end without a break."""
    reached = -inf
    for start, end in sorted(spans):
        if start <= max(reached, min(began + SETTLE_S, ended)):
            reached = max(reached, end)
    return reached >= ended


def asks_keepers(call: Failure) -> bool:
    """An addressed or reusable ticket is held by a worker's node, so only some loads ask them."""
    kind = call.subject["kind"]
    is_addressees_own = kind == "addressed" and call.subject.get("turn") == "first"
    return kind not in HELD_KINDS or call.call == "loads" and not is_addressees_own


class Causes:
    def __init__(self, history: History):
        self.history = history
        self.outages = [f for f in history.faults if self.is_outage(f)]
        faults = sorted([*history.faults, *felt_cuts(history)], key=lambda fault: fault.start)
        self.troubles = [t for fault in faults for t in self.troubles_of(fault)]
        self.on_host: dict[int, list[Trouble]] = defaultdict(list)
        for trouble in self.troubles:
            self.on_host[trouble.host].append(trouble)
        self.keepers = Keepers(history, self.troubles, self.outages)
        self.editions = Editions(history)
        self.in_slot: dict[int, list[Worker]] = defaultdict(list)
        for worker in history.workers.values():
            self.in_slot[worker.slot].append(worker)
        self.slow_calls: dict[Worker | None, list[tuple[float, float]]] = defaultdict(list)
        for odd in history.oddities:
            if odd.kind == "slow" and odd.details[1] > TIMEOUT_S:
                self.slow_calls[odd.worker].append((odd.at - odd.details[1], odd.at))
        self.own_faults = {w: self.faults_of(w) for w in history.workers.values()}
        self.blamed: dict[tuple, Failure] = {}  # (sender, receiver, messages sent): the flush

    def is_outage(self, fault: Fault) -> bool:
        """The log stands still, so nobody may be expelled.

        One host that is well and reaches the arbiter relays for all the rest.
        """
        everyone = range(self.history.hosts)
        if fault.kind == "cut-arbiter":
            relays = set(everyone).difference(fault.hosts or everyone)
            return not any(is_well(host, beside(self.history, fault)) for host in relays)
        if fault.kind == "cut" and fault.arbiter:
            return 2 * len(fault.hosts or everyone) > self.history.hosts
        return fault.kind == "pause-arbiter"

    def troubles_of(self, fault: Fault) -> Iterator[Trouble]:
        kind = fault.kind
        if kind not in ("kill-node", "stop-node", "pause-host", "cut", "corrupt"):
            return
        start, end = fault.start - fault.slack_s, fault.end + fault.slack_s
        expelled_by = fault.start + fault.slack_s + EXPELLED_BY_S
        for outage in self.outages:
            if outage.overlaps(start, expelled_by):
                expelled_by = outage.end + outage.slack_s + EXPELLED_BY_S
        is_minority = 2 * len(fault.hosts) < self.history.hosts
        stranded = kind == "cut" and fault.others is None and is_minority
        total = kind == "cut" and fault.others is None and not fault.one_way
        total = total and (fault.arbiter or stranded and self.is_alone_in(fault))
        certain = kind in ("kill-node", "stop-node", "pause-host") or total
        # A host is expelled if it is cut off from the arbiter, or from all of a majority.
        silent = fault.arbiter or stranded
        safe_s = SAFE_PAUSE_S if kind == "pause-host" else SAFE_CUT_S if silent else inf
        fatal = kind in ("kill-node", "stop-node")
        may = fatal or end - start >= safe_s
        must = fatal or certain and fault.end - fault.slack_s >= expelled_by
        if kind == "pause-host" and not any(outage.overlaps(start, end) for outage in self.outages):
            must |= fault.end - fault.start - 2 * fault.slack_s >= FATAL_PAUSE_S
        silent_until = min(end, expelled_by) if certain else end
        for host in fault.hosts + (fault.others or []):
            yield Trouble(fault, host, start, end, silent_until, may, must)

    def is_alone_in(self, cut: Fault) -> bool:
        """Every other host was there to agree that it had gone silent."""
        faults = beside(self.history, cut)
        others = set(range(self.history.hosts)).difference(cut.hosts)
        return all(is_well(host, faults) for host in others)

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
                # A host that is cut off from the arbiter can learn its fate only once it is back.
                moment = trouble.end + SETTLE_S if fault.arbiter else trouble.silent_until
                sentences.append((moment, fault))
        return min(sentences, key=lambda sentence: sentence[0])

    def cancel_heard_by(self, loader: Worker, returned: float) -> tuple[float, bool]:
        """When the cancel that ends a load has reached the keepers, and if its host had been away.

        An expelled host sends it when it is back. One that dies never does.
        """
        dooms = self.dooms(loader)
        spans = [(t.start, t.silent_until if t.fatal else t.end, t) for t in self.troubles]
        outages = [(f.start - f.slack_s, f.end + f.slack_s, None) for f in self.outages]
        heard_by, was_away = returned + SETTLE_S, False
        for start, end, trouble in sorted([*spans, *outages], key=lambda span: span[0]):
            if start > heard_by:
                break
            if trouble and trouble in dooms:
                if trouble.fatal:
                    return inf, True
                heard_by, was_away = max(heard_by, end + RECLAIM_S), True
            heard_by = max(heard_by, end + SETTLE_S)
        return heard_by, was_away

    def may_hold_up_cancel(self, loader: Worker, returned: float) -> bool:
        """A host that had long been silent is neither the loader's nor the owner that answered."""
        return any(
            t.active(returned, returned + 1)
            and (t.start > returned - SETTLE_S or t.partial or t in self.on_host[loader.host])
            for t in self.troubles
        )

    def stalled(self, worker: Worker, began: float, ended: float) -> bool:
        pauses = (t for t in self.on_host[worker.host] if t.fault.kind == "pause-host")
        faults = [*self.own_faults[worker], *(trouble.fault for trouble in pauses)]
        return any(fault.overlaps(began, ended) for fault in faults)

    def isolated(self, host: int, began: float, ended: float) -> bool:
        """The host itself is down, or can't count on reaching any other."""
        for trouble in self.on_host[host]:
            harmless = trouble.fault.others is not None
            if (trouble.may_expel or not harmless) and trouble.active(began, ended):
                return True
        return self.under("absent", host, began, ended)

    def under(self, kind: str, host: int, began: float, ended: float) -> bool:
        faults = (f for f in self.history.faults if f.kind == kind and host in f.hosts)
        return any(fault.overlaps(began - SETTLE_S, ended) for fault in faults)

    def hidden(self, reader: int, began: float, ended: float) -> set[int]:
        """The hosts that are silent to this one, and not yet known to be gone."""
        return {t.host for t in self.troubles if t.hides_from(reader) and t.silent(began, ended)}

    def explains(self, failure: Failure) -> bool:
        worker, error, span = failure.worker, failure.error, (failure.began, failure.ended)
        if error in WAITS and self.log_silent(failure):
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
        if failure.call in NAME_CALLS:
            return self.explains_name_call(failure)
        if failure.call == "fetch":
            return self.explains_fetch(failure)
        if failure.call == "flush" and error == "PeerGone":
            return self.blame_a_receiver(failure, set())
        if failure.call == "flush" or (failure.call, error) == ("close", "Timeout"):
            return any(self.explains_send(failure, receiver) for receiver, _ in failure.subject)
        if failure.call in ("send", "greet"):
            return any(self.explains_send(failure, receiver) for receiver in failure.subject)
        return failure.call not in ("recv", "close") and self.explains_ticket(failure)

    def log_silent(self, failure: Failure) -> bool:
        """A node that hasn't heard the log for that long can't know that it is a member."""
        grace_s = 0 if failure.call in ("connect", "greet", *NAME_CALLS) else SAFE_CUT_S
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
        alone = len(self.hidden(host, *span) - {host}) > self.history.hosts - max(
            2, self.history.copies
        )
        return failure.error in (*WAITS, "NotSaved") and alone

    def waited_for_disk(self, wait: Failure) -> bool:
        """A put that waits for room would time out as `StoreFull`, so it needs that cause too."""
        faults = (f for f in self.history.faults if f.kind in ("disk-full", "disk-slow"))
        spans = [(f.start, f.end + SETTLE_S) for f in faults if wait.host in f.hosts]
        is_covered = wait.call == "put" and covers(spans, wait.began, wait.ended)
        return is_covered and self.explains_put(wait._replace(error="StoreFull"))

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

    def groups_for(self, failure: Failure, nested: bool) -> list[Group]:
        """Those that a call may need: its value's, and if `nested`, those of all inside it."""
        key = failure.subject if failure.call == "fetch" else failure.subject["key"]
        keys = self.history.nest(key) if nested else [key]
        return [self.keepers.of_value(each, failure.began, failure.ended) for each in keys]

    def explains_fetch(self, failure: Failure) -> bool:
        (group,) = self.groups_for(failure, nested=False)
        if failure.error == "ValueLost":
            return group.may_be_lost()
        # Once its keepers are all expelled, a fetch must say so at once.
        spans = group.out_of_reach(
            failure.host, failure.began if failure.error == "Timeout" else -inf
        )
        return failure.error in WAITS and covers(spans, failure.began, failure.ended)

    def explains_name_call(self, failure: Failure) -> bool:
        """It may need the object of any edition that was current, and the values of one of them."""
        call, error, span = failure.call, failure.error, (failure.began, failure.ended)
        if call == "publish" and self.explains_put(failure):
            return True
        own = self.history.editions.get(failure.subject.get("id"))
        editions = [e for e in self.editions.possible(failure.subject["name"], *span) if e.keys]
        bodies = [self.keepers.of_object(edition, *span) for edition in editions]
        if error == "ValueLost":
            named = [self.keepers.of_value(key, *span) for key in own.keys] if own else bodies
            return any(group.may_be_lost() for group in named)
        keys = own.keys if own else [key for edition in editions for key in edition.keys]
        nests = (each for key in keys for each in self.history.nest(key))
        groups = bodies + [self.keepers.of_value(key, *span) for key in nests]
        spans = [span for group in groups for span in group.out_of_reach(failure.host)]
        if error == "Timeout" or failure.ended - failure.began > TIMEOUT_S:
            spans += (span for group in groups for span in group.holding_up(failure.host))
        return error in WAITS and covers(spans, *span)

    def explains_ticket_wait(self, failure: Failure) -> bool:
        groups = self.groups_for(failure, nested=asks_keepers(failure))
        spans = [span for group in groups for span in group.out_of_reach(failure.host)]
        # Without a wait, only a group with no keeper left is a reason to give up.
        if failure.error == "Timeout" or failure.ended - failure.began > TIMEOUT_S:
            spans += (span for group in groups for span in group.holding_up(failure.host))
            # An addressed ticket is made once its addressees have it, and its owners know that.
            hosts = {failure.host}.union(*(group.owners for group in groups))
            for id in failure.subject.get("to") or []:
                troubles = self.on_host[self.history.workers[id].host]
                hiding = (t for t in troubles if any(map(t.hides_from, hosts)))
                spans += ((t.start, t.silent_until + SETTLE_S) for t in hiding)
        return covers(spans, failure.began, failure.ended)

    def is_in_doubt(self, failure: Failure) -> bool:
        """Until a recovery is accepted, a load says this of a ticket that seems to have ended."""
        spans = [(f.recovered_at, f.end + SETTLE_S) for f in self.outages if f.recovered_at]
        says_so = failure.error == "Unavailable" and "is in doubt" in failure.message
        return says_so and any(a <= failure.ended and failure.began <= b for a, b in spans)

    def explains_ticket(self, failure: Failure) -> bool:
        subject, error = failure.subject, failure.error
        if self.is_in_doubt(failure):
            error = "HandleExpired"
        if error in WAITS:
            return self.explains_ticket_wait(failure)
        if error == "BadHandle":
            return subject.get("turn") == "stranger"
        if error == "PeerGone":
            return any(self.explains_send(failure, peer) for peer in subject.get("to") or [])
        if error == "ValueLost" and (failure.call, subject["kind"]) == ("loads", "pickled"):
            return False
        if error == "ValueLost":  # a lost value inside it fails only its own fetch
            return any(group.may_be_lost() for group in self.groups_for(failure, nested=False))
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
