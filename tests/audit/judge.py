"""Checks a record against each promise, by the names of journal/runs/audit-second-round.md."""

import collections
import functools
from bisect import bisect
from math import inf

import numpy as np

from moorings_check.machine import STARVED_SHARE

from . import archive, crowd_checks, lost_names, names, safe_messages
from .history import CARRIED, GRACE, RECLAIM, VOID_GROUP, History, grouped
from .record import Event
from .values import MB, TIMEOUT

WAITS = ("Timeout", "Unavailable", "NotSaved")
TICKET_CALLS = ("dumps", "loads", "cancel")
NAME_CALLS = ("publish", "lookup", "unpublish")
MESSAGE_CALLS = ("send", "recv", "flush", "forward")
CALLS = ("put", "fetch", "smuggle", "workers", *MESSAGE_CALLS, *TICKET_CALLS, *NAME_CALLS)
SAVE_CALLS = ("save", "load", "inspect")
TEAM_CALLS = ("plan", "transpose")
CALLS += ("tile", "read", *SAVE_CALLS, *TEAM_CALLS)
PUT_ERRORS = ("NotSaved", "StoreFull")
# Under a cut between two hosts, no message may wait longer. The client itself takes up to 0.2 s.
DETOUR = 3.2
ROOM = 20
CLOSE = 5


class Judge:
    def __init__(self, events):
        self.history = History(events)
        self.of, self.broken = self.history.of, collections.defaultdict(list)
        self.calls = [event for event in events if event.op in CALLS and event.worker]
        self.checked = collections.Counter()
        for check in (
            self.run,
            self.bytes,
            self.messages,
            self.errors,
            self.expulsions,
            self.freeing,
        ):
            check()
        for check in (names.check_lookups, names.check_take_overs, names.check_news):
            check(self)
        crowd_checks.check_handoffs(self)
        archive.check_loads(self)
        safe_messages.check(self)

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
            if (put := history.puts.get(read.value)) and put.error in PUT_ERRORS:
                self.demand("a failed put fails its handle", not read.digest, read, put)
        for call in filter(self.failed_puts_in, self.calls):
            self.demand("a failed put fails its handle", not call.ok, call)
        for read in self.of["read"] + self.of["transpose"]:
            if read.digest:
                self.demand("exact elements", read.digest == read.wanted, read)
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
        # For each pair, the latest number that was taken with no choice of tag, and with each.
        latest = collections.defaultdict(lambda: -1)
        gone = {}
        for got in self.of["recv"]:
            sender, tag = got.choice.get("sender"), got.choice.get("tag")
            if got.error == "PeerGone" and tag is None:
                gone[sender, got.worker] = got
            if got.error:
                continue
            send, pair = sends.get((got.sender, got.number)), (got.sender, got.worker)
            sent = send and (send.to, send["values"], send.digest, send.tag)
            self.demand(
                "exact bytes", sent == (got.worker, got.got, got.digest, got.tag), got, send
            )
            self.demand("chosen", sender in (None, got.sender) and tag in (None, got.tag), got)
            is_next = got.number > max(latest[pair], latest[pair, got.tag]) and pair not in gone
            self.demand("once and in order", is_next, got, gone.get(pair))
            latest[pair, got.tag] = got.number
            if tag is None:
                latest[pair] = got.number
            near = history.near(send.start, got.end) if send else []
            if [fault.kind for fault in near] == ["pair"]:
                self.demand("detours are prompt", got.end - send.start < DETOUR, got, send.start)
        flushed = {flush.worker: flush.start for flush in self.of["flush"] if flush.ok}
        for key, send in sends.items():
            if send.error == "Cancelled":
                self.demand("a cancelled send sends nothing", key not in history.arrivals, send)
            elif send.ok:
                is_overtaken = latest[send.worker, send.to] > send.number
                is_frail = send.frail or not (
                    is_overtaken or send.end < flushed.get(send.worker, 0)
                )
                is_excused = (history.may_be_gone(send.to) and not is_overtaken) or (
                    is_frail and history.may_be_gone(send.worker) and not history.is_safe(send)
                )
                self.demand("messages arrive", key in history.arrivals or is_excused, send)
            if send.is_voided:
                is_lost = history.may_be_gone(send.worker) and not history.is_safe(send)
                is_flushed = send.end < flushed.get(send.worker, 0)
                self.demand("saved values survive", is_lost and not is_flushed, send)

    def errors(self):
        history = self.history
        for close in (close for close in self.of["close"] if close.error):
            self.demand("errors have causes", self.explains_unsafe_mail(close), close)
        for call in self.calls:
            limit = GRACE if call.op in TICKET_CALLS + NAME_CALLS else TIMEOUT + 1
            if (made := history.tickets.get(call.ticket)) and made.kind == "pickle":
                limit *= len(made["values"])  # Each handle is a ticket of its own.
            if call.end == inf:
                is_cut_short = history.may_be_gone(call.worker) or not self.of["sweep"]
                self.demand("calls end", is_cut_short, call)
            elif call.error:
                promise = (
                    "saved values survive" if call.error == "ValueLost" else "errors have causes"
                )
                self.demand(promise, self.explains(call), call)
            else:
                is_prompt = history.duration(call.start, call.end) < limit
                self.demand("waits have causes", is_prompt or self.explains_wait(call), call)
        lost = collections.defaultdict(lambda: inf)
        for call in (call for call in self.calls if call.error == "ValueLost"):
            if len(values := self.values_of(call)) == 1:
                key = values[0], history.node(call.worker)
                lost[key] = min(lost[key], call.end)
        values = {value for value, _ in lost}
        for fetch in (each for each in self.of["fetch"] if each.value in values):
            is_after = fetch.start > lost[fetch.value, history.node(fetch.worker)]
            if fetch.has_raised or (is_after and not fetch.carried):
                self.demand("lost is final", not fetch.ok, fetch)

    def values_of(self, call):
        made = call if call.op == "read" else self.history.tickets.get(call.ticket)
        return made["values"] if made else [call.value] if call.op == "fetch" else []

    def failed_puts_in(self, call):
        """Those whose handles this call would store."""
        values = {"put": call.inner, "dumps": call.get("values"), "publish": call.get("values")}
        return [self.history.puts[it] for it in values.get(call.op) or () if VOID_GROUP in it]

    def repeats_error(self, call, put):
        """The put's sender may not have lived to hear of the error, which still needs a cause."""
        if call.error not in PUT_ERRORS:
            return False
        is_unheard = put.end == inf or put.error == "Expelled"
        as_put = Event(**put | {"error": call.error, "end": min(put.end, call.end)})
        return self.explains(as_put) if is_unheard else call.error == put.error

    def explains(self, call):
        history, made = self.history, self.history.tickets.get(call.ticket)
        put = history.puts.get(call.value)
        if call.op == "fetch" and call.error in PUT_ERRORS and put and put.is_void:
            return self.repeats_error(call, put)
        if call.error in PUT_ERRORS and "was sent, but its put failed" in (call.why or ""):
            return any(self.repeats_error(call, put) for put in self.failed_puts_in(call))
        match call.error:
            case "Expelled":
                return history.may_be_gone(call.worker, call.end)
            case "Cancelled":
                return True
            case "StoreFull":
                is_prompt = history.duration(call.start, call.end) < ROOM + 1
                near = history.near(call.start, call.end)
                # A node that has been without the log for too long frees nothing meanwhile.
                is_full = any(fault.kind == "disk-full" for fault in near) or (
                    history.lacks_log(call) and history.lacks_room(call)
                )
                return is_full and history.own_trouble(call) and is_prompt
            case "NotFound":
                return call.op in ("lookup", "load")
            case "Refused" if call.op == "transpose":
                # It must name a rank whose put failed, and that error needs a cause too. One that
                # had its own part of that step hears of the team's end in the next.
                return any(
                    each.error in PUT_ERRORS
                    and each.turn == call.turn
                    and call.step - each.step in (0, 1)
                    and each.start < call.end
                    and f"rank {call.team.index(each.worker)} reports: " in call.why
                    for each in self.of[call.op]
                )
            case "Refused":
                is_named = call.op == "publish" and history.workers[call.worker].name
                rivals = names.successors(history, call.worker) if is_named else []
                return any(rival.start < call.end for rival in rivals)
            case "ValueLost" if call.op in NAME_CALLS + SAVE_CALLS:
                return lost_names.explains(history, call)
            case "PeerGone" if call.op == "recv":
                return history.may_be_gone(call.choice["sender"], call.end)
            case "ValueLost" if call.op == "loads" and made.kind == "pickle":
                return False  # A lost value in a pickle fails only its own fetch.
            case "ValueLost":
                return any(history.may_be_lost(value, call.end) for value in self.values_of(call))
            case "PeerGone" if call.op in TEAM_CALLS:
                return any(history.may_be_gone(worker, call.end) for worker in call.team)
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

    def explains_unsafe_mail(self, close):
        history = self.history
        if close.error == "Expelled":
            return history.fate(close.worker, counts_close=False)[0] < close.end
        receivers = {send.to for send in self.of["send"] if send.worker == close.worker}
        is_apart = any(history.is_apart(close, worker) for worker in receivers)
        has_waited = close.error == "Timeout" and close.end - close.start > CLOSE - 0.1
        return has_waited and bool(receivers) and (history.own_trouble(close) or is_apart)

    def has_ended(self, made, load):
        history = self.history
        uses = [each for each in history.loads[made.ticket] if each is not load]
        if made.to or made.kind == "reusable":
            uses = [each for each in uses if each.worker == load.worker and made.to]
        # A load that failed has spent nothing, even if its host was lost. But each handle of a
        # plain pickle is final at once, and a stand-in that is let go of spends its ticket.
        if made.kind != "pickle":
            uses = [use for use in uses if use.error not in (*WAITS, "Cancelled", "Expelled")]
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
        waits_for_keeper = history.repair_may_run(call.end, call.end) or (
            len(near) > 1 and any(fault.kind == "pair" for fault in near)
        )
        match call.op:
            case "put":
                host = history.host(call.worker)
                return any(fault.kind == "drain" and host in fault.hosts for fault in near)
            case "fetch":
                return history.is_out_of_reach(call.value, call)
            case "read":
                return any(history.is_out_of_reach(value, call) for value in call["values"])
            case "save" | "load":
                # Every host does a share.
                is_apart = any(history.is_apart(call, worker) for worker in history.workers)
                return is_apart or history.lacks_log(call) or waits_for_keeper
            case "plan" | "transpose":
                return self.troubles_team(call) or self.awaits_backlog(call)
            case "send":
                return history.is_apart(call, call.to)
            case "forward":
                return call.to and history.is_apart(call, call.to)
            case "flush":
                return any(history.is_apart(call, worker) for worker in history.workers)
            case "dumps" | "loads" | "cancel":
                holders = made.to or [made.worker] * (made.kind == "reusable")
                return (
                    any(history.is_apart(call, worker) for worker in holders)
                    or any(history.is_out_of_reach(v, call) for v in history.nest(made["values"]))
                    or waits_for_keeper
                )
            case "publish" | "lookup" | "unpublish" | "inspect":
                silent = {h for f in near if history.silences_hosts(f) for h in f.hosts}
                is_down = len(silent) >= history.run.copies
                return history.lacks_log(call) or is_down or waits_for_keeper
            case "workers":
                is_apart = any(history.is_apart(call, worker) for worker in history.workers)
                return is_apart or history.lacks_log(call)
        return False

    def troubles_team(self, call):
        history = self.history
        return any(
            history.own_trouble(Event(**call | {"worker": worker}))
            or history.is_apart(call, worker)
            for worker in call.team
        )

    def awaits_backlog(self, call):
        """Until near this call's end, a teammate was in an earlier team that a fault delayed."""
        return any(
            each.start < call.end < end + GRACE and call.start < end
            for each, end in self.backlog
            if each.worker in call.team and each.worker != call.worker and each.turn < call.turn
        )

    @functools.cached_property
    def backlog(self):
        """Each call and its end, if its team met a fault or waited for a rank of such a team."""
        turns = grouped((each for op in TEAM_CALLS for each in self.of[op]), lambda each: each.turn)
        backlog, busy_until = [], collections.defaultdict(float)
        for _, calls in sorted(turns.items()):
            began = min(call.start for call in calls)
            is_late = any(busy_until[worker] > began for worker in calls[0].team)
            if is_late or any(map(self.troubles_team, calls)):
                for call in calls:
                    end = call.end if call.end < inf else self.history.fates[call.worker][0]
                    busy_until[call.worker] = max(busy_until[call.worker], end)
                    backlog.append((call, end))
        return backlog

    def expulsions(self):
        history = self.history
        # A flush and a list of workers use no handle, and a stray load is another worker's.
        for call in (
            call for call in self.calls if call.op not in ("flush", "workers") and not call.is_stray
        ):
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
        for value, span, latest in crowd_checks.holds(history):
            sure[value].append(span)
            deadlines[value] = history.deadline(latest, set(range(history.run.hosts)))
        self.listings(sure, deadlines)
        self.memory(deadlines)

    def listings(self, sure, deadlines):
        history, listings = self.history, self.of["ls"]
        host_faults = [fault for fault in history.faults if not fault.slots]
        calm = [each for each in listings if not history.near(each.start, each.end, host_faults)]
        starts = [each.start for each in calm]
        for value, spans in sure.items():
            if history.puts[value].nbytes > CARRIED:
                held = [
                    ls
                    for a, b in spans
                    for ls in calm[bisect(starts, a) : bisect(starts, b)]
                    if ls.end < b
                ]
                missed = sorted(ls.start for ls in held if value not in ls.keepers)
                is_kept = not missed or history.may_be_lost(value, missed[0])
                self.demand("nothing is freed early", is_kept, history.puts[value], missed[:1])
        last_seen = {value: listing.start for listing in listings for value in listing.keepers}
        for value, seen in last_seen.items():
            if value in deadlines:
                late = f"listed {seen - deadlines[value]:.1f} s late"
                self.demand("freed on time", seen < deadlines[value], history.puts[value], late)
        for listing in listings:
            near = history.near(listing.start, listing.end)
            slow = {host for fault in near if fault.kind == "slow" for host in fault.hosts}
            is_early = history.repair_may_run(listing.start, listing.end)
            short = [
                value
                for value in ([] if is_early else listing.short)
                # A copy from a slow owner takes longer, but a slow backup holds up no repair.
                if not slow.intersection(listing.keepers.get(value, [])[:1])
                and not history.lacks_source(listing.keepers.get(value), listing)
                and not history.is_mended_in_time(value, listing)
                and not (value in history.puts and history.may_be_lost(value, listing.end))
            ]
            shown = {value: listing.keepers.get(value) for value in short[:3]}
            self.demand("repaired on time", not short, listing.start, len(short), shown)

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
        births, deaths, sizes = np.array(spans).T
        for sample in self.of["memory"]:
            most = (2 * sizes + 4096)[(births < sample.end) & (sample.start < deaths)].sum()
            is_bounded = max(sample.used.values(), default=0) <= most + 16 * MB
            self.demand("memory comes back", is_bounded, sample, most)
        if self.of["sweep"]:
            status = self.of["status"][-1].status
            keys = "values", "stored_bytes", "handles", "lost_at_least"
            left = {key: status[key] for key in keys}
            self.demand("memory comes back", not any(left.values()), left)
            # Each machine's last.
            for sample in {min(each.spilled): each for each in self.of["memory"]}.values():
                self.demand("disks are freed", not any(sample.spilled.values()), sample)
                self.demand("memory comes back", max(sample.used.values()) <= 16 * MB, sample)

    def report(self):
        history = self.history
        counts = collections.Counter(call.op for call in self.calls)
        errors = collections.Counter(f"{c.op} {c.error}" for c in self.calls if c.error)
        sizes = [put.size for put in history.puts.values()]
        waits = collections.defaultdict(float)
        for call in (call for call in self.calls if call.ok and call.end - call.start > 0.05):
            if not history.own_trouble(call):
                seconds = round(history.duration(call.start, call.end), 1)
                waits[call.op] = max(seconds, waits[call.op])
        spilled = max((sum(sample.spilled.values()) for sample in self.of["memory"]), default=0)
        late = max((sample.late for sample in self.of["memory"]), default=0)
        lines = [
            f"{history.run.name}: {'BROKEN' if self.broken else 'held'}",
            f"  calls: {dict(counts)}",
            f"  put {sum(sizes) // MB} MB; {sum(size > 64 * MB for size in sizes)} over 64 MB",
            f"  fused sends: {sum(bool(send.pledge) for send in self.of['send'])}",
            f"  most on one machine's disks: {spilled // MB} MB",
            f"  errors: {dict(errors)}",
            f"  longest good call on a sound host: {dict(waits)}; the machine stalled {late:.1f} s",
            f"  checks: {dict(self.checked)}",
        ]
        if self.of["tally"] and history.faults:
            lines.append(crowd_checks.achieved(history))
        if starved := sum((sample.starved or 0) > STARVED_SHARE for sample in self.of["memory"]):
            lines.append(f"  overloaded: for {starved} s, some node mostly waited for a core")
        if history.skew:
            lines.append(f"  each machine's clock was right to {history.skew * 1000:.1f} ms")
        for fault in history.faults if self.broken else []:
            where = fault.hosts or (fault.slots or [])[:4]
            lines.append(f"  {fault.start:.1f} to {fault.end:.1f}: {fault.kind} {where}")
        for promise, cases in self.broken.items():
            lines.append(f"  BROKEN, {len(cases)} times: {promise}")
            lines += [f"    {str(case)[:700]}" for case in cases[:: -(-len(cases) // 4)]]
        return "\n".join(lines) + "\n"
