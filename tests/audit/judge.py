"""Checks a record against each promise. journal/audit-second-round.md lists them by these names."""

import collections
from math import inf

from .client import TIMEOUT
from .history import CARRIED, GRACE, RECLAIM, History, grouped
from .values import MB

WAITS = ("Timeout", "Unavailable", "NotSaved")
TICKET_CALLS = ("dumps", "loads", "cancel")
CALLS = ("put", "fetch", "send", "recv", "flush", "smuggle", *TICKET_CALLS)


class Judge:
    def __init__(self, events):
        self.history = History(events)
        self.of, self.broken = self.history.of, collections.defaultdict(list)
        self.calls = [event for event in events if event.op in CALLS]
        self.checked = collections.Counter()
        for check in self.checks():
            check()

    def checks(self):
        return [self.run, self.bytes, self.messages, self.errors, self.expulsions, self.freeing]

    def demand(self, promise, holds, *evidence):
        self.checked[promise] += 1
        if not holds:
            self.broken[promise].append(evidence)

    def run(self):
        for event in self.of["crash"] + self.of["fault"] + self.of["ending"]:
            self.demand("the run ends", event.op != "crash" and event.ok, event)
        self.demand("the run ends", self.of["sweep"] and self.of["fetch"], "it did not")

    def bytes(self):
        history = self.history
        for read in self.of["fetch"] + self.of["reread"]:
            if read.digest:
                wanted = read.wanted or history.puts[read.value].digest
                self.demand("exact bytes", read.digest == wanted, read, wanted)
        for load in self.of["loads"]:
            made = history.tickets[load.ticket]
            if load.got:
                self.demand("exact bytes", load.got == made["values"], load, made)
                self.demand("only addressees load", load.worker in (made.to or [load.worker]), load)
        for puts in grouped(self.of["put"], lambda put: put.value).values():
            self.demand("ids are not reused", not puts[0].value or len(puts) == 1, *puts)

    def messages(self):
        history = self.history
        sends = {(send.worker, send.number): send for send in self.of["send"]}
        latest = collections.defaultdict(lambda: -1)
        for got in (event for event in self.of["recv"] if event.ok):
            send, pair = sends.get((got.sender, got.number)), (got.sender, got.worker)
            sent = send and (send.to, send["values"], send.digest)
            self.demand("exact bytes", sent == (got.worker, got.got, got.digest), got, send)
            self.demand("once and in order", got.number > latest[pair], got)
            latest[pair] = got.number
        flushed = {flush.worker: flush.start for flush in self.of["flush"] if flush.ok}
        for key, send in sends.items():
            if send.ok:
                is_overtaken = latest[send.worker, send.to] > send.number
                is_frail = send.frail or not (
                    is_overtaken or send.end < flushed.get(send.worker, 0)
                )
                is_excused = (history.may_be_gone(send.to) and not is_overtaken) or (
                    is_frail and history.may_be_gone(send.worker) and not history.is_safe(send)
                )
                self.demand("messages arrive", key in history.arrivals or is_excused, send)

    def errors(self):
        history = self.history
        for call in self.calls:
            limit = GRACE if call.op in TICKET_CALLS else TIMEOUT + 1
            if call.end == inf:
                is_cut_short = history.may_be_gone(call.worker) or not self.of["sweep"]
                self.demand("calls end", is_cut_short, call)
            elif call.error:
                promise = (
                    "saved values survive" if call.error == "ValueLost" else "errors have causes"
                )
                self.demand(promise, self.explains(call), call)
            else:
                is_prompt = call.end - call.start < limit
                self.demand("waits have causes", is_prompt or self.explains_wait(call), call)
        lost = {}
        for fetch in self.of["fetch"]:
            if fetch.error == "ValueLost":
                lost.setdefault((fetch.value, fetch.worker), fetch.end)
            elif fetch.start > lost.get((fetch.value, fetch.worker), inf):
                self.demand("lost is final", not fetch.ok, fetch)

    def values_of(self, call):
        made = self.history.tickets.get(call.ticket)
        return made["values"] if made else [call.value] if call.op == "fetch" else []

    def explains(self, call):
        history, made = self.history, self.history.tickets.get(call.ticket)
        match call.error:
            case "Expelled":
                return history.may_be_gone(call.worker, call.end)
            case "ValueLost":
                return any(history.may_be_lost(value, call.end) for value in self.values_of(call))
            case "PeerGone" if call.op == "flush":
                return any(history.may_be_gone(worker, call.end) for worker in history.workers)
            case "PeerGone":
                named = [call.to] if call.op == "send" else call.to or []
                return any(history.may_be_gone(worker, call.end) for worker in named)
            case "BadHandle":
                return call.op == "loads" and made.to and call.worker not in made.to
            case "HandleExpired":
                return call.op == "loads" and self.has_ended(made, call)
        return call.error in WAITS and self.explains_wait(call)

    def has_ended(self, made, load):
        history = self.history
        uses = [each for each in history.loads[made.ticket] if each is not load]
        if made.to or made.kind == "reusable":
            uses = [each for each in uses if each.worker == load.worker and made.to]
        # A worker's own load that failed has lost nothing.
        uses = [u for u in uses if u.worker != load.worker or u.error not in WAITS]
        return (
            any(use.start < load.end for use in uses + history.cancels[made.ticket])
            or (made.ttl and made.start + made.ttl < load.end)
            or (made.kind == "reusable" and history.may_be_gone(made.worker, load.end))
        )

    def explains_wait(self, call):
        history, made = self.history, self.history.tickets.get(call.ticket)
        if history.own_trouble(call) or history.may_be_gone(call.worker, call.end):
            return True
        near = history.near(call.start, call.end)
        match call.op:
            case "put":
                host = history.host(call.worker)
                return any(fault.kind == "drain" and host in fault.hosts for fault in near)
            case "fetch":
                return history.is_out_of_reach(call.value, call)
            case "send":
                return history.is_apart(call, call.to)
            case "flush":
                return any(history.is_apart(call, worker) for worker in history.workers)
            case "dumps" | "loads" | "cancel":
                holders = made.to or [made.worker] * (made.kind == "reusable")
                host = history.host(call.worker)
                return (
                    any(history.is_apart(call, worker) for worker in holders)
                    or any(history.is_out_of_reach(v, call) for v in history.nest(made["values"]))
                    or any(f.kind == "pair" and host in f.hosts + f.others for f in near)
                    or history.repair_may_run(call.end - GRACE, call.end)
                )
        return False

    def expulsions(self):
        history = self.history
        # A flush with nothing to wait for uses no handle, and a stray load is another worker's.
        for call in (call for call in self.calls if call.op != "flush" and not call.is_stray):
            if call.start > history.told.get(call.worker, inf):
                self.demand("no revival", not call.ok, call)
            if call.start > history.fates[call.worker][1]:
                self.demand("the silent are expelled", not call.ok, call)

    def freeing(self):
        history = self.history
        sure, released = collections.defaultdict(list), collections.defaultdict(float)
        hosts, nests = collections.defaultdict(set), {}
        for outer, workers, span, latest in history.holds():
            if outer not in nests:
                nests[outer] = history.nest([outer])
            for value in nests[outer]:
                released[value] = max(released[value], latest)
                hosts[value].update(map(history.host, workers))
                if span[1] - span[0] > 0.5:
                    sure[value].append(span)
        for outer, nest in nests.items():
            around = {host for value in nest for _, ks in history.sightings[value] for host in ks}
            around.update(map(history.host, history.puts[outer].aim))
            for value in nest:
                hosts[value] |= around
        deadlines = {value: history.deadline(released[value], hosts[value]) for value in released}
        self.listings(sure, deadlines)
        self.memory(deadlines)

    def listings(self, sure, deadlines):
        history, listings = self.history, self.of["ls"]
        host_faults = [fault for fault in history.faults if not fault.slots]
        calm = [each for each in listings if not history.near(each.start, each.end, host_faults)]
        for value, spans in sure.items():
            if history.puts[value].nbytes > CARRIED:
                held = [ls for ls in calm for a, b in spans if a < ls.start and ls.end < b]
                missed = [ls.start for ls in held if value not in ls.keepers]
                is_kept = not missed or history.may_be_lost(value, missed[0])
                self.demand("nothing is freed early", is_kept, history.puts[value], missed[:1])
        last_seen = {value: listing.start for listing in listings for value in listing.keepers}
        for value, seen in last_seen.items():
            if value in deadlines:
                late = f"listed {seen - deadlines[value]:.1f} s late"
                self.demand("freed on time", seen < deadlines[value], history.puts[value], late)
        for listing in listings:
            is_whole = not listing.short or history.repair_may_run(listing.start, listing.end)
            self.demand("repaired on time", is_whole, listing.start, listing.short[:3])

    def memory(self, deadlines):
        """By the end nothing may be left. Until then, no host has more than all that may exist."""
        history = self.history
        ends = dict(deadlines)
        for reread in self.of["reread"]:
            ends[reread.value] = max(ends[reread.value], reread.end + RECLAIM)
        spans = [
            (put.start, ends.get(put.value) or history.deadline(put.end, set()), put.size)
            for put in self.of["put"]
        ]
        for sample in self.of["memory"]:
            most = sum(
                2 * size + 4096 for a, b, size in spans if a < sample.end and sample.start < b
            )
            is_bounded = max(sample.used.values(), default=0) <= most + 16 * MB
            self.demand("memory comes back", is_bounded, sample, most)
        if self.of["sweep"]:
            status, sample = self.of["status"][-1].status, self.of["memory"][-1]
            left = {key: status[key] for key in ("values", "stored_bytes", "handles", "lost")}
            self.demand("memory comes back", not any(left.values()), left)
            self.demand("memory comes back", max(sample.used.values()) <= 16 * MB, sample)

    def report(self):
        history = self.history
        counts = collections.Counter(call.op for call in self.calls)
        errors = collections.Counter(f"{c.op} {c.error}" for c in self.calls if c.error)
        sizes = [put.size for put in history.puts.values()]
        waits = collections.defaultdict(float)
        for call in self.calls:
            if call.ok and call.end - call.start > waits[call.op] and not history.own_trouble(call):
                waits[call.op] = round(call.end - call.start, 1)
        late = max((sample.late for sample in self.of["memory"]), default=0)
        lines = [
            f"{history.run.name}: {'BROKEN' if self.broken else 'held'}",
            f"  calls: {dict(counts)}",
            f"  put {sum(sizes) // MB} MB; {sum(size > 64 * MB for size in sizes)} over 64 MB",
            f"  errors: {dict(errors)}",
            f"  longest good call on a sound host: {dict(waits)}; the machine stalled {late:.1f} s",
            f"  checks: {dict(self.checked)}",
        ]
        for fault in history.faults if self.broken else []:
            where = fault.hosts or fault.slots
            lines.append(f"  {fault.start:.1f} to {fault.end:.1f}: {fault.kind} {where}")
        for promise, cases in self.broken.items():
            lines.append(f"  BROKEN, {len(cases)} times: {promise}")
            lines += [f"    {str(case)[:700]}" for case in cases[:: -(-len(cases) // 4)]]
        return "\n".join(lines) + "\n"
