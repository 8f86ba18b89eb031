"""Checks a record against each promise."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field
from itertools import pairwise, permutations
from math import inf
from statistics import median_low
from typing import Any

from . import probes, values
from .causes import WAITS, Causes
from .client import REPAIR_S, TICKET_CALLS, TIMEOUT_S
from .detours import late_messages
from .history import Failure, History, Oddity, Worker
from .holding import missing_from_listings
from .reclaiming import Reclaiming

PROMISES = {
    "1": "A saved value is lost only if all its keepers die before a repair",
    "2": "A fetch returns the bytes that were written, or an error",
    "3": "Nothing is freed while a worker holds it or a message carries it",
    "4": "A worker that is silent for 30 s is expelled, and its handles never revive",
    "5": "Memory comes back within 15 s",
    "messages": "Messages arrive once and in order, and tickets serve only their addressees",
    "names": "A published name means the latest object that was published under it",
    "cause": "Every error, expulsion and long wait has a fault that explains it",
}
SIGNS_OF_FAULTS = {
    "lossy": ("lost-packets", "connections that lost packets"),
    "disk-full": ("disk-refused", "writes that a full disk refused"),
    "disk-slow": ("disk-delayed", "calls that a slow disk delayed"),
    "disk-damage": ("damage-found", "damaged copies found"),
}
GIVE_UP_S = 45  # a call without a timeout
OVERRUN_S = 5
DELIVERY_S = 20
IN_TURN_S = 15
SHOWN = 5


@dataclass
class Verdict:
    violations: dict[str, list[tuple[float, str]]] = field(
        default_factory=lambda: {promise: [] for promise in PROMISES}
    )
    counts: Counter[str] = field(default_factory=Counter)
    faults: Counter[str] = field(default_factory=Counter)
    explained: Counter[str] = field(default_factory=Counter)
    untested: list[str] = field(default_factory=list)
    figures: probes.Figures = field(default_factory=dict)

    @property
    def clean(self) -> bool:
        return not any(self.violations.values()) and not self.untested

    def __str__(self) -> str:
        lines = [
            f"{title}: "
            + (", ".join(f"{n:,} {what}" for what, n in sorted(tally.items())) or "none")
            for title, tally in [
                ("Checked", self.counts),
                ("Faults", self.faults),
                ("Errors that a fault or the load explains", self.explained),
            ]
        ]
        for what, seconds in self.figures.items():
            lines.append(f"Seconds, {what}: {', '.join(f'{each:.2f}' for each in seconds)}")
        lines.append("")
        for promise, found in self.violations.items():
            label = f"{promise}. " if promise.isdigit() else ""
            result = f"BROKEN {len(found):,} times" if found else "held"
            lines.append(f"{label}{PROMISES[promise]}: {result}")
            shown: Counter[str] = Counter()
            for at, text in sorted(found):
                shown[sort := text.split(":")[0]] += 1
                if shown[sort] <= SHOWN:
                    lines.append(f"    {at:.2f}  {text}")
            lines += [f"    {n - SHOWN:,} more: {sort}" for sort, n in shown.items() if n > SHOWN]
        lines += [f"NOT TESTED: {what}" for what in self.untested]
        return "\n".join(lines)


def has_flushed(sender: Worker, key: str) -> bool:
    """Whether a flush came after a message with this value."""
    sends = [(receiver, number) for _, receiver, number, sent in sender.sends if sent == key]
    flushes = [counts for _, counts, flushed in sender.promised if flushed]
    return any(counts.get(to, 0) >= number for to, number in sends for counts in flushes)


class Judge:
    def __init__(self, history: History):
        self.history, self.causes, self.verdict = history, Causes(history), Verdict()

    def broken(self, promise: str, at: float, text: str) -> None:
        self.verdict.violations[promise].append((round(at, 2), text))

    def judge(self) -> Verdict:
        for failure in self.history.failures:
            self.judge_failure(failure)
        for oddity in self.history.oddities:
            self.judge_oddity(oddity)
        self.judge_expulsions()
        self.judge_deliveries()
        for value in self.history.values.values():
            if value.ended > value.crowd:
                text = f"doubled: {value.ended} handles of {value.key} came of {value.crowd}"
                self.broken("messages", value.born, text)
        for at, text in missing_from_listings(self.history, self.causes, self.verdict.counts):
            self.broken("3", at, text)
        for at, text in late_messages(self.history, self.verdict.counts):
            self.broken("cause", at, text)
        for at, text in self.causes.editions.untruths():
            self.broken("names", at, text)
        for at, text in probes.late_names(self.history, self.verdict.figures):
            self.broken("cause", at, text)
        for at, text in probes.untimely_expulsions(self.history, self.verdict.figures):
            self.broken("4", at, text)
        reclaiming = Reclaiming(self.history, self.causes, self.verdict.counts)
        late = [*reclaiming.late_in_listings(), *reclaiming.revived_tickets()]
        late += reclaiming.late_names()
        for at, text in [*late, *reclaiming.too_much_memory(), *reclaiming.too_much_on_disk()]:
            self.broken("5", at, text)
        if len(self.history.by_id) != sum(bool(v.id) for v in self.history.values.values()):
            self.broken("2", self.history.begin, "two values have the same id")
        self.count_groups_hit()
        self.count()
        return self.verdict

    def judge_failure(self, failure: Failure) -> None:
        if self.causes.explains(failure):
            self.verdict.explained[f"{failure.call} {failure.error}"] += 1
            return
        promise, subject = "cause", failure.subject
        if failure.call in ("fetch", "loads", "dumps") and failure.error != "Expelled":
            key = subject if failure.call == "fetch" else subject["key"]
            value = self.history.values.get(key)
            owners_troubles = self.causes.on_host[values.owner_of(key)]
            born = value.born if value else -inf
            if any(t.may_expel and born <= t.start <= failure.ended for t in owners_troubles):
                promise = "1"
            elif failure.error not in WAITS:
                promise = "3"
            subject = f"{subject} = {value and value.id}"
        who = f"{failure.worker and failure.worker.id} (host {failure.host}, slot {failure.slot})"
        text = f"{failure.call} {failure.error}: {who}, {subject}"
        took_s = failure.ended - failure.began
        self.broken(promise, failure.ended, f"{text}, after {took_s:.1f} s: {failure.message}")

    def judge_oddity(self, odd: Oddity) -> None:
        who = f"{odd.worker and odd.worker.id} (host {odd.host})"
        event: list[Any] = [odd.kind, *odd.details]
        match event:
            case ["misread", key, wrong]:
                self.broken("2", odd.at, f"wrong bytes fetched: {who}, {key}: {wrong}")
            case ["found", key]:
                self.broken("1", odd.at, f"fetched after ValueLost: {who}, {key}")
            case ["changed", key, wrong]:
                self.broken("2", odd.at, f"a kept array changed: {who}, {key}: {wrong}")
            case ["revived", use, key, outcome]:
                self.broken("4", odd.at, f"not Expelled: {who}, {use} of old {key}: {outcome}")
            case ["same-id", id]:
                self.broken("4", odd.at, f"a worker's id was used again: {id}")
            case ["disorder", sender, due, number]:
                text = f"out of order: {who} got {number} from {sender} in place of {due}"
                self.broken("messages", odd.at, text)
            case ["stranger", ticket]:
                self.broken("messages", odd.at, f"loaded by a stranger: {who}, ticket {ticket}")
            case ["void", sender, key, errors] if odd.worker:
                self.judge_void(odd.worker, odd.at, sender, key, set(errors))
            case ["slow", *_] if odd.worker:
                self.judge_slow_call(odd.worker, odd.at, *odd.details)
            case ["hung", slot]:
                self.broken("cause", odd.at, f"hung: the worker in slot {slot} never ended")
            case ["died", slot, status]:
                faults = (f for f in self.history.faults if f.kind == "kill-worker")
                if not any(f.slot == slot and f.overlaps(odd.at - 1, odd.at) for f in faults):
                    self.broken("cause", odd.at, f"died: slot {slot}, with status {status}")
            case ["node-ended", host, status]:
                kills = (t for t in self.causes.on_host[host] if t.fatal)
                if status != -9 or not any(t.start <= odd.at <= t.end for t in kills):
                    self.broken("cause", odd.at, f"a node ended: host {host}, status {status}")
            case ["drained", host, False]:
                self.broken("cause", odd.at, f"drain failed: host {host}")
            case ["warned", host, warning]:
                self.broken("cause", odd.at, f"not ready: host {host}: {warning}")
            case ["not-recovered", why]:
                self.broken("cause", odd.at, f"recover failed: {why}")

    def judge_void(self, receiver: Worker, at: float, id: str, key: str, errors: set[str]) -> None:
        """A sent put's handle is void only if that put failed, and then raises the same error.

        Or else its sender's host was expelled before it had said how the put ended, or had flushed.
        """
        if self.causes.may_be_expelled(receiver, at):
            errors.discard("Expelled")
        value, sender = self.history.values.get(key), self.history.workers.get(id)
        dooms = self.causes.dooms(sender) if sender and not has_flushed(sender, key) else []
        if errors == {"NotSaved"} and any(doom.may_have_expelled(at) for doom in dooms):
            return
        puts = (f for f in self.history.failures if (f.call, f.subject) == ("put", key))
        told = {put.error for put in puts} - {"Expelled"}
        text = f"{receiver.id} got {key} from {id}, and it raises {sorted(errors)}"
        if value and value.id:
            self.broken("messages", at, f"void though saved: {text}")
        elif len(errors) > 1 or not errors <= (told or {"NotSaved", "StoreFull"}):
            self.broken("messages", at, f"not its put's error: {text}")
        elif errors and not told and value and sender:
            # Its sender never heard how it ended, so its cause has yet to be judged.
            where = sender, sender.host, sender.slot
            self.judge_failure(Failure(*where, "put", key, value.born, at, errors.pop(), text))

    def judge_slow_call(
        self, worker: Worker, ended: float, call: str, took_s: float, timeout_s: float, subject=None
    ) -> None:
        began = ended - took_s
        if subject and (not timeout_s or call in TICKET_CALLS and took_s < timeout_s):
            # That it ended well is no excuse for the wait: it needs the cause that a timeout would.
            where = worker, worker.host, worker.slot
            text = f"it did not time out, but took {took_s:.1f} s"
            span_s = min(took_s, TIMEOUT_S)
            for start in (began, ended - span_s):
                wait = Failure(*where, call, subject, start, start + span_s, "Timeout", text)
                if not (self.causes.explains(wait) or self.causes.waited_for_disk(wait)):
                    self.judge_failure(wait)
                    break
        late = took_s > (timeout_s or GIVE_UP_S) + OVERRUN_S
        if call in ("dumps", "loads", "lookup") and not timeout_s:
            # Only fetches and puts promise to give up. These may wait out a partition.
            late = late and not self.causes.isolated(worker.host, ended, ended)
        if late and not self.causes.stalled(worker, began, ended):
            text = f"{worker.id}, {call} with timeout={timeout_s} took {took_s:.1f} s"
            self.broken("cause", ended, f"overran: {text}")

    def judge_expulsions(self) -> None:
        for worker in self.history.workers.values():
            moment, fault = self.causes.must_be_expelled(worker)
            if (
                fault
                and fault.kind != "kill-worker"
                and moment < min(worker.leaving, worker.last_seen)
            ):
                self.verdict.counts["expulsions"] += 1
                if worker.last_success > moment or worker.leaving < worker.told_expelled:
                    text = f"{worker.id} (host {worker.host}, slot {worker.slot}) still worked"
                    after = f"{fault.kind} of {fault.end - fault.start:.1f} s"
                    self.broken("4", moment, f"not expelled: {text} after a {after}")
            elif worker.final and self.causes.stalled(worker, worker.joined, worker.leaving):
                self.verdict.counts["workers that outlived a pause or a busy spell"] += 1

    def judge_deliveries(self) -> None:
        """A message may be lost only with its receiver, or unflushed with its sender's host."""
        missing: dict[tuple, tuple[float, int]] = defaultdict(lambda: (inf, 0))
        for sender, id, count, at, flushed in self.history.promised_counts():
            receiver = self.history.workers[id]
            if not receiver.final or count <= receiver.heard.get(sender.id, 0):
                continue
            # An earlier silence of either host may have held it back until the sender's was lost.
            waits_until = at + DELIVERY_S
            for trouble in self.causes.troubles:
                if trouble.host in (sender.host, receiver.host) and trouble.active(at, waits_until):
                    waits_until = max(waits_until, trouble.silent_until + DELIVERY_S)
            lost = any(t.start <= waits_until for t in self.causes.dooms(sender))
            if waits_until < receiver.leaving and (flushed or not lost):
                missing[sender, receiver] = min(missing[sender, receiver], (at, count))
        for (sender, receiver), (at, count) in missing.items():
            heard = receiver.heard.get(sender.id, 0)
            text = f"lost: {sender.id} had sent {count} to {receiver.id}, which got {heard}"
            self.broken("messages", at, text)

    def count_groups_hit(self) -> None:
        """Faults of two hosts show little if those had no value in common."""
        deaths = [fault for fault in self.history.faults if fault.kind == "kill-node"]
        hit: dict[str, set[str]] = defaultdict(set)
        for fault in deaths + [f for f in self.history.faults if f.kind == "cut" and f.others]:
            soon = (f for f in deaths if fault.start <= f.start <= fault.start + IN_TURN_S)
            dead = {host for death in soon for host in death.hosts}
            for at, group, hosts in self.history.named:
                if abs(at - fault.start) > REPAIR_S:
                    continue
                if fault.others and any(fault.faces(*pair) for pair in permutations(hosts, 2)):
                    hit["groups whose keepers were parted"].add(group)
                elif not fault.others and dead.issuperset(hosts):
                    hit["groups whose keepers died within 15 s"].add(group)
        self.verdict.counts.update({name: len(groups) for name, groups in hit.items()})

    def count(self) -> None:
        history, verdict = self.history, self.verdict
        events = {
            "saved": "puts",
            "read": "fetches",
            "kept": "arrays kept after a drop",
            "loaded": "tickets loaded",
            "landed": "relays",
            "old": "uses of an expelled worker's handles",
            "corrupted": "bits flipped on the wire",
            "join": "workers",
        }
        aimed = {"aim": "aimed puts", "fetch-async": "background fetches", "full": "hosts filled"}
        named = {"change_made": "changes of published names", "looked_up": "lookups"}
        optional = aimed | named | {"broadcast": "broadcasts", "inherited": "heirlooms"}
        optional |= {"fuse": "fused sends", "void": "handles of failed puts"}
        optional["starved"] = "seconds in which a node mostly waited for a core"
        events.update({k: name for k, name in optional.items() if history.counts[k]})
        verdict.counts.update({name: history.counts[kind] for kind, name in events.items()})
        verdict.counts["changes of keepers"] = sum(
            set(one.hosts) != set(next.hosts)
            for listed in history.groups.values()
            for one, next in pairwise(listed)
        )
        verdict.counts["messages"] = sum(sum(w.heard.values()) for w in history.workers.values())
        for name, seconds in [
            ("handles", history.crowd_held),
            ("forwards", history.crowd_handoffs),
        ]:
            if seconds:
                verdict.counts[f"{name} in the median second"] = median_low(seconds.values())
        for fault in history.faults:
            pause = f" {fault.end - fault.start:.0f} s" if "pause" in fault.kind else ""
            verdict.faults[fault.kind + pause + " just after a put" * fault.after_put] += 1
        needed = ["puts", "fetches", "relays", "tickets loaded", "listings judged"]
        needed += ["memory samples under load", "idle memory samples"]
        needed += ["samples of a disk in use"] * bool(history.disk)
        for kind, (sign, name) in SIGNS_OF_FAULTS.items():
            if verdict.faults[kind]:
                verdict.counts[name] = history.counts[sign]
                needed.append(name)
        verdict.untested = [
            f"the record has no {name}" for name in needed if not verdict.counts[name]
        ]
        if (unused := history.counts["heirloom"] - history.counts["inherited"]) > 0:
            verdict.untested.append(f"{unused} heirlooms were never asked for")
        unrecorded = sorted(set(range(history.hosts)) - set(history.capacity))
        verdict.untested += [f"the record has nothing of host {host}" for host in unrecorded]
