"""What a record implies: which faults could reach whom, and who held each value when."""

import bisect
import collections
from math import inf

from .record import Event
from .values import KB

# All from docs/reference/promises.md.
GRACE = 5  # Calls may fail for this long after a fault.
RECLAIM = 15
NEVER_EXPELLED, SURELY_EXPELLED, LEASE = 29, 33, 25
REPAIRED = 9.5  # Keepers that fail 10 s apart must lose nothing.
CARRIED = 16 * KB
VOID_GROUP = "v16777215."


def grouped(events, key):
    groups = collections.defaultdict(list)
    for event in events:
        groups[key(event)].append(event)
    return groups


class History:
    def __init__(self, events):
        self.events, self.of = events, grouped(events, lambda event: event.op)
        self.run, self.faults = self.of["run"][0], self.of["fault"]
        self.workers = {event.worker: event for event in self.of["connect"] if event.worker}
        self.arrivals = grouped(self.of["recv"], lambda event: (event.sender, event.number))
        self.name_fused_values()
        self.puts = {event.value: event for event in self.of["put"] if event.value}
        self.tickets = {event.ticket: event for event in self.of["dumps"]}
        self.loads = grouped(self.of["loads"], lambda event: event.ticket)
        self.cancels = grouped(self.of["cancel"], lambda event: event.ticket)
        self.writes = grouped(self.of["publish"] + self.of["unpublish"], lambda event: event.name)
        for load in self.of["load"]:
            for name in load.names:
                self.writes[name].append(load)
        self.claims = grouped(self.of["connect"], lambda event: event.name)
        self.last = events[-1].start
        self.skew = max((clock.skew for clock in self.of["clock"]), default=0)
        self.closes = {event.worker: event for event in self.of["close"]}
        self.silences = [fault for fault in self.faults if self.silences_hosts(fault)]
        self.sightings = collections.defaultdict(list)
        for listing in self.of["ls"]:
            for value, keepers in listing.keepers.items():
                self.sightings[value].append((listing.end, keepers))
        self.repair_times = {fault.start: self.repair_seconds(fault) for fault in self.faults}
        self.told = {}
        for call in (event for event in events if event.error == "Expelled"):
            self.told[call.worker] = min(call.end, self.told.get(call.worker, inf))
        self.fates = {worker: self.fate(worker) for worker in self.workers}

    def name_fused_values(self):
        """A future has no id when it is sent. If its put gave none, the receiver's handle does."""
        puts = {put.pledge: put for put in self.of["put"] if put.pledge}
        fetched = {fetch.value for fetch in self.of["fetch"] if fetch.ok}
        for send in (send for send in self.of["send"] if send.pledge):
            put, arrival = puts[send.pledge], self.arrivals.get((send.worker, send.number))
            if arrival and not put.value:
                (value,) = arrival[0].got
                is_void = value not in fetched
                put.update(value=value, is_void=is_void, nbytes=0 if is_void else put.size)
            elif arrival and VOID_GROUP in (value := arrival[0].got[0]):
                # Its host must have been lost before word of the put's end had left it.
                void = {"value": value, "is_void": True, "nbytes": 0, "error": "NotSaved"}
                self.of["put"].append(put := Event(**put | void))
                send["is_voided"] = True
            send["values"] = [put.value] if put.value else []

    def host(self, worker):
        return self.workers[worker].host

    def node(self, worker):
        """Its host, and how often that had been restarted."""
        born = self.workers[worker]
        deaths = (f for f in self.faults if f.kind == "dead" and born.host in f.hosts)
        return born.host, sum((death.known or inf) < born.end for death in deaths)

    def nest(self, values):
        found, todo = set(), list(values)
        while todo:
            if (value := todo.pop()) not in found:
                found.add(value)
                todo += self.puts[value].inner
        return found

    # Faults

    @staticmethod
    def silences_hosts(fault):
        return fault.kind in ("dead", "frozen", "cut")

    def near(self, start, end, faults=None):
        faults = self.faults if faults is None else faults
        return [fault for fault in faults if fault.overlaps(start - GRACE, end)]

    def stops_repair(self, start, end):
        """The log is stopped, or too few hosts answer."""
        silent = {host for fault in self.near(start, end, self.silences) for host in fault.hosts}
        answering = self.run.hosts - len(silent)
        is_down = any(fault.kind == "log-down" for fault in self.near(start, end))
        return is_down or answering <= len(silent) or answering < self.run.copies

    def fate(self, worker, counts_close=True):
        """When the worker may first be gone, and when it must be. Either can be never."""
        born = self.workers[worker]
        close, node = self.closes.get(worker), worker.split(".")[0] + "."
        fates = [(close.start, close.end) if close and counts_close else (inf, inf)]
        for fault in self.faults:
            is_hit = born.host in fault.hosts or born.slot in (fault.slots or ())
            # Whoever connects while a fault lasts has met the restarted node, or been let back in.
            is_later = born.end > fault.known if fault.known else born.start > fault.end
            if fault.kind == "killed-worker":
                # Its slot's next worker starts at once, sooner than the clocks' error may be.
                is_later = fault.end < born.end < inf
            # Unless it met the node in the moment before that learned of its own expulsion.
            is_away = is_hit and fault.kind in ("frozen", "cut")
            if is_away and any(
                id.startswith(node) and c.end < fault.start + LEASE
                for id, c in self.workers.items()
            ):
                is_later &= self.told.get(worker, inf) > fault.end + GRACE
            if not is_hit or is_later:
                continue
            start, length = fault.start, fault.end - fault.start
            is_cut_off = fault.kind == "cut"
            limit = LEASE if is_cut_off else NEVER_EXPELLED
            if fault.kind in ("dead", "killed-worker"):
                fates.append((start, start + SURELY_EXPELLED))
            elif (is_cut_off or fault.kind.startswith("frozen")) and length > limit:
                # A host that still has an arbiter must first be found stranded, and then be told.
                is_stranded = fault.kind == "cut" and not fault.arbiters
                sure = SURELY_EXPELLED + (GRACE if is_stranded else 0.5)
                is_sure = (
                    born.end < start
                    and length > sure
                    and not self.stops_repair(start, fault.end)
                    and not (is_stranded and len(self.near(start, fault.end)) > 1)
                )
                fates.append((start + limit, start + sure if is_sure else inf))
        return min(may for may, _ in fates), min(must for _, must in fates)

    def may_be_gone(self, worker, by=inf):
        return self.fates[worker][0] < by

    def own_trouble(self, call):
        born = self.workers[call.worker]
        for fault in self.near(call.start, call.end):
            is_long = min(call.end, fault.end) - fault.start > LEASE
            if fault.kind == "log-down" and is_long:
                return True
            if (
                fault.kind in ("dead", "frozen", "cut", "slow", "disk-full")
                and born.host in fault.hosts
            ):
                return True
            if fault.kind == "frozen-workers" and born.slot in fault.slots:
                return True
        silent = {
            h for fault in self.near(call.start, call.end, self.silences) for h in fault.hosts
        }
        return self.run.hosts - len(silent) < self.run.copies

    def is_apart(self, call, worker):
        """That worker's host is silent or slow, or a detour to it may have failed."""
        here, there = self.host(call.worker), self.host(worker)
        near = self.near(call.start, call.end)
        return any(
            {here, there} <= {*fault.hosts, *fault.others} and len(near) > 1
            if fault.kind == "pair"
            else fault.kind not in ("drain", "damage") and there in fault.hosts
            for fault in near
        )

    def lacks_log(self, call):
        """A host that has lost only the arbiters has no excuse, since other hosts relay for it."""
        return any(fault.kind == "log-down" for fault in self.near(call.start, call.end))

    def duration(self, start, end):
        """No time counts while the whole job is suspended."""
        breaks = [fault for fault in self.faults if fault.kind == "suspended"]
        return end - start - sum(max(0, min(end, b.end) - max(start, b.start)) for b in breaks)

    # Keepers

    def keepers(self, value, time):
        """As last listed. None if it never was, or if a fault since may have moved it."""
        seen = self.sightings[value]
        at = bisect.bisect_left(seen, time, key=lambda sighting: sighting[0])
        if not at or self.puts[value].nbytes <= CARRIED:
            return None
        when, keepers = seen[at - 1]
        is_stale = any(fault.start < time for fault in self.near(when - 3, time) if fault.hosts)
        return None if is_stale else set(keepers)

    def stranders(self, value, faults):
        """The sets of hosts, with all its copies, that those faults took before a repair."""
        put = self.puts[value]
        for first in faults:
            hosts = {
                host
                for fault in faults
                if first.start <= fault.start <= first.end + REPAIRED
                and (
                    fault.start < first.start + REPAIRED
                    or self.stops_repair(first.start, fault.start - 0.01)
                )
                for host in fault.hosts
            }
            keepers = self.keepers(value, first.start)
            is_new = put.end > first.start - 4 and put.nbytes > CARRIED
            least = keepers or ({self.host(put.worker)} if is_new else set())
            if len(hosts) >= self.run.copies and least <= hosts and put.start < first.end:
                yield keepers or hosts

    def is_out_of_reach(self, value, call):
        return any(self.stranders(value, self.near(call.start, call.end, self.silences)))

    def may_be_lost(self, value, by):
        """All its keepers' disks were damaged, or they all died and that was made known."""
        damaged = {h for f in self.faults if f.kind == "damage" and f.start < by for h in f.hosts}
        if any(set(keepers) <= damaged for _, keepers in self.sightings[value]):
            return True
        deaths = [f for f in self.faults if f.kind == "dead" and (f.known or inf) < by]
        return any(self.stranders(value, deaths))

    def repair_seconds(self, fault):
        """5 s, and the time to copy the largest group on its hosts at 20 MB/s.

        But keepers may fail 10 s apart at any load that is tried here, so it is never longer.
        """
        groups = collections.Counter()
        for listing in [each for each in self.of["ls"] if each.end < fault.start][-1:]:
            for value, keepers in listing.keepers.items():
                if value in self.puts and set(keepers) & set(fault.hosts):
                    groups[tuple(keepers)] += self.puts[value].nbytes
        return min(GRACE + max(groups.values(), default=0) / 20e6, REPAIRED)

    def repair_may_run(self, start, end):
        """A fault has begun or ended too recently for its repair to be due, or none can start."""
        for fault in (fault for fault in self.faults if fault.hosts and fault.start < end):
            due = self.repair_times[fault.start]
            for time in (fault.start, fault.end):
                if time < end and start < time + due:
                    return True
            is_hindered = fault.kind == "disk-full" and fault.overlaps(start, end)
            if is_hindered or (fault.overlaps(start, end) and self.stops_repair(start - due, end)):
                return True
        return False

    def lacks_source(self, keepers, listing):
        """Every keeper is silent, or was too recently for a repair from it to be due."""
        silent = {
            host
            for fault in self.silences
            if fault.overlaps(listing.start - self.repair_times[fault.start], listing.end)
            for host in fault.hosts
        }
        return bool(keepers) and set(keepers) <= silent

    def is_mended_in_time(self, value, listing):
        """Damage is found only when it is read, and its repair is due 5 s after that."""
        keepers = set(listing.keepers.get(value, ()))
        later = [each for each in self.of["ls"] if each.start > listing.end + GRACE][:1]
        return any(
            fault.kind == "damage" and fault.start < listing.end and keepers & set(fault.hosts)
            for fault in self.faults
        ) and any(value not in each.short for each in later)

    def lacks_room(self, call):
        """Its node was into the eighth of its memory that spilling keeps free."""
        host = str(self.host(call.worker))
        memory = min(each["memory_bytes"] for each in self.of["status"][0].status["hosts"].values())
        samples = [each for each in self.of["memory"] if each.overlaps(call.start, call.end)]
        return any(each.used.get(host, 0) > memory * 7 / 8 for each in samples)

    # Holds

    def holds(self):
        """Gives each hold's value and workers, the span when it surely held, and its latest end."""
        drops = grouped(self.of["drop"], lambda event: (event.worker, event.value))
        for event in sorted((each for each in self.events if each.got), key=lambda each: each.end):
            for value in event.got:
                mine = drops[event.worker, value]
                dropped = mine.pop(0).start if mine else inf
                sure = event.end, min(dropped, self.fates[event.worker][0])
                yield value, [event.worker], sure, min(dropped, self.gone(event.worker))
        for send in self.of["send"]:
            ends = [send.worker, send.to]
            if arrival := self.arrivals.get((send.worker, send.number)):
                saved = self.puts[send["values"][0]].end if send.pledge else 0
                sure, latest = (max(send.end, saved), arrival[0].start), arrival[0].end
            else:
                gone = min(map(self.gone, [send.to] if self.is_safe(send) else ends))
                sure, latest = (inf, inf), send.start if send.error else max(gone, send.start)
            yield from ((value, ends, sure, latest) for value in send["values"])
        posted = {event.ticket for event in self.of["posted"]}
        for made in self.of["dumps"]:
            users = [made, *self.loads[made.ticket], *self.cancels[made.ticket]]
            workers = [call.worker for call in users] + (made.to or [])
            first_use = min([call.start for call in users[1:]], default=made.end)
            sure = made.end, min(first_use, self.ticket_may_end(made))
            latest = self.ticket_end(made, made.ticket in posted)
            for value in made["values"]:
                yield value, workers, sure if made.ok else (inf, inf), latest

        everyone = list({self.host(worker): worker for worker in self.workers}.values())
        saves = {save.round: save for save in self.of["save"]}
        for write in (write for write in self.of["publish"] if write["values"]):
            if save := saves.get(write.version.split()[0]):
                done = min(self.settled(save), self.gone(save.worker))
                yield write["values"][0], everyone, (inf, inf), done
            others = [each for each in self.writes[write.name] if each is not write]
            over = min(self.settled(write), self.gone(write.worker))
            first = min((each.start for each in others if each.end > write.start), default=inf)
            latest = min(
                (each.end for each in others if each.ok and each.start > over), default=inf
            )
            for value in write["values"]:
                yield value, everyone, (write.end if write.ok else inf, first), latest

    def settled(self, write):
        """A call about a name that has failed may take effect while its node is held up."""
        held_up = [] if write.ok else self.near(write.start, write.end)
        return max([write.end, *(fault.end + GRACE for fault in held_up)])

    def is_safe(self, send):
        """Its sender's host was not lost around then."""
        host = self.host(send.worker)
        return not any(
            host in f.hosts for f in self.near(send.start, send.start + 60, self.silences)
        )

    def gone(self, worker):
        """When it must be gone, or was told that it is, if that is sooner."""
        return min(self.fates[worker][1], self.told.get(worker, inf))

    def ticket_may_end(self, made):
        """When it may first end without anybody's call."""
        times = [made.start + made.ttl if made.ttl else inf]
        times += [self.fates[worker][0] for worker in made.to or ()]
        return min(*times, self.fates[made.worker][0] if made.kind == "reusable" else inf)

    def withdrawal(self, made):
        """When a `dumps` that raised must have been undone. Never, if it may be in force."""
        born = self.workers[made.worker]
        # The node may still be at it after a call that was cancelled.
        withdrawn, busy_until = made.end, max(made.end, made.start + GRACE)
        for fault in self.faults:
            is_hit = born.host in fault.hosts or born.slot in (fault.slots or ())
            if not is_hit or not fault.overlaps(made.start, busy_until):
                continue
            is_expelled = self.may_be_gone(made.worker, fault.end)
            is_answer_unread = fault.kind.startswith("frozen") and fault.start < made.end
            if fault.kind == "dead" or (is_expelled and is_answer_unread):
                return inf
            if self.silences_hosts(fault):
                busy_until = max(busy_until, fault.end + GRACE)
                withdrawn = busy_until if is_expelled else withdrawn
        return withdrawn

    def settlement(self, load):
        """From when the open ticket that this load has spent may hold nothing.

        If the loader's host is expelled before its cancel has reached the keepers, they have the
        ticket until it is back. If it dies, that is for good.
        """
        born, heard_by, was_away = self.workers[load.worker], load.end + GRACE, False
        for fault in self.faults:
            if fault.slots or not fault.overlaps(load.start - GRACE, heard_by):
                continue
            if born.host in fault.hosts and self.silences_hosts(fault):
                if fault.kind == "dead" and born.start < (fault.known or inf):
                    return inf
                if fault.kind != "dead" and fault.end - fault.start > LEASE:
                    heard_by, was_away = max(heard_by, fault.end + RECLAIM), True
            heard_by = max(heard_by, fault.end + GRACE)
        return heard_by if was_away else load.end

    def ticket_end(self, made, was_posted):
        gone = self.gone
        loads, swept = self.loads[made.ticket], self.of["sweep"][0].end if self.of["sweep"] else inf
        last_tries = {call.worker: call for call in [made, *loads]}.values()
        is_in_parts = made.kind == "pickle" and len(made["values"]) > 1
        if is_in_parts and not all(call.ok for call in last_tries):
            return swept
        if made.error and (withdrawn := self.withdrawal(made)) < inf:
            return withdrawn
        ends = [call.end for call in self.cancels[made.ticket] if call.ok]
        if made.ttl:
            # A stopped node counts no time.
            due = made.end + made.ttl
            for stop in (fault for fault in self.faults if fault.kind in ("frozen", "suspended")):
                due += (stop.end - stop.start) * stop.overlaps(made.start, due)
            ends.append(due)
        if made.kind == "reusable":
            ends.append(gone(made.worker))
        elif made.to:
            done = [
                [c.end for c in loads if c.worker == to and c.ok] + [gone(to)] for to in made.to
            ]
            ends.append(max(map(min, done)))
        else:
            ends += [c.end for c in loads if c.error == "HandleExpired"]
            spending = (c for c in loads if c.ok or c.error == "ValueLost")
            ends += [min(self.settlement(c), max(c.end, swept)) for c in spending]
        end = min(ends, default=inf)
        # An addressee that gave a load up may have its share again. No other such load holds on.
        for call in (call for call in loads if not made.to or call.worker in made.to):
            # But one whose worker was paused in it may, until that is expelled.
            was_in_standing = call.start < min(min(ends, default=inf), self.fates[call.worker][0])
            is_cut_short = call.end == inf or (call.error == "Expelled" and was_in_standing)
            is_given_up = call.error in ("Timeout", "Unavailable", "Cancelled")
            if is_given_up and not made.to:
                end = max(end, call.end)
            elif is_given_up or is_cut_short:
                retried = [c.end for c in loads if c.worker == call.worker and c.start > call.start]
                end = max(end, min(max(retried, default=inf), gone(call.worker)))
        if not was_posted:
            end = min(end, swept)
        return max(end, made.start)

    def deadline(self, released, hosts):
        """When a value that those hosts had to do with must be gone."""
        deadline = released + RECLAIM
        for fault in self.faults:
            if not fault.overlaps(released - 2, deadline):
                continue
            others = [f for f in self.near(fault.start - RECLAIM, fault.end) if f is not fault]
            is_involved = hosts & set(fault.hosts) and fault.kind != "pair"
            if fault.kind == "suspended":
                deadline += fault.end - fault.start
            elif fault.kind == "log-down" or (fault.hosts and (is_involved or others)):
                can_expel = fault.arbiters or fault.kind in ("dead", "frozen")
                is_expelled = can_expel and not self.stops_repair(fault.start, fault.end)
                over = min(fault.end, fault.start + SURELY_EXPELLED if is_expelled else inf)
                deadline = max(deadline, over + RECLAIM)
        return deadline
