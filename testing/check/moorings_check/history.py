"""Reads a record into one account of each worker, value and ticket, on one clock."""

import json
from array import array
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from math import inf
from pathlib import Path
from typing import Any, NamedTuple

import numpy

from . import values
from .clocks import Correction, align
from .record import Fault

CARRY_LIMIT_BYTES = 16 << 10  # the nodes' default
HELD_KINDS = ("addressed", "reusable")  # of ticket; the others are open


@dataclass(eq=False)
class Worker:
    id: str
    host: int
    slot: int
    joined: float
    last_seen: float = -inf  # the last event of its process
    replaced: float = inf  # when its process connected again
    leaving: float = inf
    left: float = inf
    told_expelled: float = inf
    busy_since: float = inf  # when it last began to hold the GIL
    final: bool = False  # it was there until the end of the run
    last_success: float = -inf  # when its last successful put or fetch began
    holds: Counter[str] = field(default_factory=Counter)
    heard: dict[str, int] = field(default_factory=dict)
    # Each message's sender, when it was sent by that clock, and when the mailbox was last empty.
    got: list[tuple[str, float, float]] = field(default_factory=list)
    correction: Correction | None = None  # of its clock, unless its record went with its machine
    sends: list[tuple[float, str, int, str]] = field(default_factory=list)
    promised: list[tuple[float, dict[str, int], bool]] = field(default_factory=list)


@dataclass(slots=True, eq=False)
class Value:
    key: str
    born: float
    last_used: float
    hosts: set[int]  # where it was held
    id: str | None = None
    saved: float = inf
    inner: list[str] | None = None
    relayed: bool = False
    last_hop: float | None = None
    landed: bool = False
    crowd: int = 0  # how many handles wandered
    ended: int = 0  # and how many of those were seen to end
    keepers: set[int] | None = None  # all that were ever listed
    published: bool = False
    consumers: frozenset[int] = frozenset()  # the slots that its put was aimed at

    @property
    def nbytes(self) -> int:
        return values.words_in(self.key) * values.WORD_BYTES


@dataclass(eq=False)
class Ticket:
    key: str = ""
    kind: str = ""
    maker: Worker | None = None
    to: list[str] | None = None
    made: float = inf
    issued: float = inf
    ttl_s: float = inf
    refused: bool = False
    cancelling: float = inf
    cancelled: float = inf
    loaded_again: bool = False
    loaded: dict[str, float] = field(default_factory=dict)
    found_lost: dict[str, float] = field(default_factory=dict)  # a load that ends it all the same


@dataclass(eq=False)
class Edition:
    """One call of `publish`, or with no keys, of `unpublish`."""

    name: str
    keys: list[str]
    maker: Worker
    began: float
    made: float = inf  # when it returned
    failed: float = inf
    refused: bool = False  # with an error which says that nothing has changed
    object_id: str = ""  # of the value that has the object, if a listing has told it
    seen: float = inf  # editions.py works these two out
    last_seen: float = -inf


class Lookup(NamedTuple):
    name: str
    began: float
    ended: float
    is_found: bool
    edition: str | None  # a list of names doesn't say
    host: int


class Listed(NamedTuple):
    """A group, in a listing that said that it had all its keepers and that they answered."""

    began: float
    ended: float
    asker: int
    hosts: list[int]  # the owner first
    sizes: list[int]


class Failure(NamedTuple):
    worker: Worker | None  # None for a `connect`
    host: int
    slot: int
    call: str
    subject: Any
    began: float
    ended: float
    error: str
    message: str


class Oddity(NamedTuple):
    """Something that a process itself saw to be wrong, or that may be."""

    kind: str
    at: float
    host: int
    worker: Worker | None
    details: list


def group_of(id: str) -> str:
    """A value's id names its group, whose values all have the same keepers."""
    return id.rpartition(".")[0] or id


def is_small(key: str) -> bool:
    return values.words_in(key) * values.WORD_BYTES <= CARRY_LIMIT_BYTES


def read_events(path: Path) -> list[list]:
    text = path.read_text()
    whole_lines = text[: max(0, text.rfind("\n"))]  # a power cut may tear the last one
    return json.loads("[" + whole_lines.replace("\n", ",") + "]")


def clock_name(path: Path) -> str | None:
    with path.open() as file:
        line = file.readline()
    return json.loads(line)[2] if line.endswith("\n") else None


def clock_corrections(clocks: dict[Path, str]) -> dict[str, Correction]:
    names = sorted(set(clocks.values()))
    if len(names) < 2:
        return dict.fromkeys(names, Correction(0.0, 0.0))
    clock_of, arrivals = {}, []
    for path, clock in clocks.items():
        for at, kind, *details in read_events(path):
            if kind == "join":
                clock_of[details[0]] = clock
            elif kind == "got":
                arrivals.append((details[0], clock, details[2], at))
    return align(names, [(clock_of[id], *rest) for id, *rest in arrivals if id in clock_of])


def find_tags(tags: numpy.ndarray, wanted: numpy.ndarray) -> numpy.ndarray:
    """Places in the sorted `tags`. Their first 22 bits of 48 find most without a search."""
    places = numpy.searchsorted(tags[:-1], numpy.arange(1 << 22) << 26)[wanted >> 26]
    missed = tags[places] != wanted
    places[missed] = numpy.searchsorted(tags[:-1], wanted[missed])
    return places


class History:
    def __init__(self, folders: list[Path], faults: list[Fault]):
        self.faults = list(faults)
        self.workers: dict[str, Worker] = {}
        self.values: dict[str, Value] = {}
        self.tickets: dict[str, Ticket] = defaultdict(Ticket)
        self.last_read: dict[str, float] = defaultdict(lambda: -inf)  # when that fetch began
        self.editions: dict[str, Edition] = {}
        self.lookups: list[Lookup] = []
        self.kept_names: list[tuple[float, float, list[str]]] = []  # in listings: began, ended
        self.objects: dict[str, str] = {}  # by the id of a value that is published in each
        self.failures: list[Failure] = []
        self.oddities: list[Oddity] = []
        self.kept: list[tuple[int, str, float, float | None, Worker]] = []
        self.fills: list[tuple[int, float]] = []
        self.memory: dict[int, list[tuple[float, int]]] = defaultdict(list)
        self.disk: dict[int, list[tuple[float, int]]] = defaultdict(list)
        self.listings: list[tuple[float, float, int, dict[str, list[str]]]] = []  # began, ended
        self.groups: dict[str, list[Listed]] = defaultdict(list)
        self.named: list[tuple[float, str, list[int]]] = []  # groups' keepers, answering or not
        self.open_tickets: list[tuple[float, int, list[str]]] = []  # the values that they held
        self.capacity: dict[int, int] = {}
        self.counts: Counter[str] = Counter()
        self.hosts, self.copies, self.begin, self.stop = 0, 0, inf, -inf
        self.racks: dict[int, int] = {}  # by host, if the nodes were given any
        self.crowd_held: Counter[int] = Counter()  # for each second
        self.crowd_handoffs: Counter[int] = Counter()
        self._ended_tags, self._ended_at = array("q"), array("d")
        self._ups: list[tuple[float, int]] = []
        self._workers_of_nodes: set[tuple[str, str]] = set()
        self._nodes_named: list[tuple[float, str, str]] = []
        self._known_of: dict[str, tuple[int, float]] = {}
        paths = [path for folder in folders for path in sorted(folder.rglob("*.jsonl"))]
        clocks = {path: name for path in paths if (name := clock_name(path))}
        self.corrections = clock_corrections(clocks)
        for path, name in clocks.items():
            Reader(self, self.corrections[name]).read(read_events(path))
        self._tie_up()
        self._count_ends()
        self.by_id = {value.id: value for value in self.values.values() if value.id}
        self._find_keepers()

    def _tie_up(self) -> None:
        self.faults.sort(key=lambda fault: fault.start)
        for fault in reversed(self.faults):  # a drain ends with the stop that follows it
            if fault.end == inf and fault.kind in ("kill-node", "stop-node", "absent", "drain"):
                fault.end = min(self._returns_after(fault), default=inf)
        for id, (slot, at) in self._known_of.items():
            if id not in self.workers:  # its record went with its machine
                self.workers[id] = Worker(id, slot % self.hosts, slot, at - 1, last_seen=at)

    def _returns_after(self, fault: Fault) -> Iterator[float]:
        """A node that somebody else started is known to be back once a worker has connected."""
        yield from (at for at, host in self._ups if host in fault.hosts and at > fault.start)
        if fault.kind == "drain":
            for stop in self.faults:
                fatal = stop.kind in ("kill-node", "stop-node") and fault.hosts[0] in stop.hosts
                if fatal and stop.start + stop.slack_s > fault.start:
                    yield stop.end
        elif fault.slack_s:
            since = fault.start + fault.slack_s
            joins = [w for w in self.workers.values() if w.joined > since]
            yield max(
                (min((w.joined for w in joins if w.host == h), default=inf) for h in fault.hosts),
                default=inf,
            )

    def _count_ends(self) -> None:
        crowd = sorted((v for v in self.values.values() if v.crowd), key=lambda v: v.key[-12:])
        if not crowd:
            return
        tags = numpy.array([values.tag_of(value.key) for value in crowd])
        ended = numpy.asarray(self._ended_tags)
        places = find_tags(tags, ended)
        known = tags[places] == ended  # a destroyed machine may take a value's start with it
        latest = numpy.full(len(tags), -inf)
        numpy.maximum.at(latest, places[known], numpy.asarray(self._ended_at)[known])
        counts = numpy.bincount(places[known], minlength=len(tags))
        for value, count, at in zip(crowd, counts.tolist(), latest.tolist(), strict=True):
            value.ended, value.last_used = count, max(at, value.last_used)

    def _find_objects(self) -> dict[str, float]:
        """Returns when each was published, by its id."""
        for edition in self.editions.values():
            ids = (self.values[key].id for key in edition.keys if key in self.values)
            edition.object_id = next((self.objects[id] for id in ids if id in self.objects), "")
        return {edition.object_id: edition.made for edition in self.editions.values()}

    def _find_keepers(self) -> None:
        pairs = self._workers_of_nodes
        host_of = {node: self.workers[id].host for node, id in pairs if id in self.workers}
        for at, group, nodes in self._nodes_named:
            if all(node in host_of for node in nodes.split()):
                self.named.append((at, group, [host_of[node] for node in nodes.split()]))
        published_at = self._find_objects()
        self.listings.sort(key=lambda listing: listing[0])
        for began, ended, asker, by_keepers in self.listings:
            for nodes, ids in by_keepers.items():
                if not nodes or any(node not in host_of for node in nodes.split()):
                    continue
                hosts = [host_of[node] for node in nodes.split()]
                in_group: dict[str, list[Value]] = defaultdict(list)
                for value in filter(None, map(self.by_id.get, ids)):
                    value.keepers = (value.keepers or set()).union(hosts)
                    in_group[group_of(value.id or "")].append(value)
                published = {group_of(id) for id in ids if published_at.get(id, inf) < began}
                for group in {*in_group, *published}:
                    found = in_group[group]
                    # One that is still being put is never called short of a copy.
                    if group in published or any(value.saved < began for value in found):
                        sizes = [value.nbytes for value in found]
                        self.groups[group].append(Listed(began, ended, asker, hosts, sizes))

    def nest(self, key: str) -> list[str]:
        """A value, and all that can be reached from it."""
        inner = self.values[key].inner if key in self.values else None
        return [key, *(deeper for each in inner or [] for deeper in self.nest(each))]

    def messages_to(self, receiver: Worker) -> Iterator[tuple[Worker, float, float]]:
        """Those in `got`, in the order of their arrival and by the common clock."""
        for id, sent, empty in receiver.got:
            if (sender := self.workers.get(id)) and sender.correction:
                yield sender, sent + sender.correction.at(sent), empty

    def promised_counts(self) -> Iterator[tuple[Worker, str, int, float, bool]]:
        """Sender, receiver, how many messages had been sent, when, and whether it had flushed."""
        for worker in self.workers.values():
            for at, counts, flushed in worker.promised:
                for receiver, count in counts.items():
                    yield worker, receiver, count, at, flushed
            for at, receiver, number, _ in worker.sends:
                yield worker, receiver, number - 1, at, False


class Reader:
    """One process's file. Each kind of event is a method."""

    def __init__(self, history: History, correction: Correction):
        self.history, self.correction = history, correction
        self.worker: Any = None
        self.last_second = 0
        self.told_lost: set[str] = set()
        self.lives: list[Worker] = []
        self.keeping: dict[tuple[int, str], tuple[float, Worker]] = {}

    def read(self, events: list[list]) -> None:
        methods = {name[3:]: getattr(self, name) for name in dir(self) if name.startswith("on_")}
        self.history.counts.update(event[1] for event in events)
        for at, kind, *details in events:
            self.correction_s = self.correction.at(at)
            at += self.correction_s
            if method := methods.get(kind):
                method(at, *details)
            else:
                self.odd(kind, at, *details)
        for worker in self.lives:
            worker.last_seen = at
        for (_, key), (since, worker) in self.keeping.items():
            self.history.kept.append((self.host, key, since, None, worker))

    def odd(self, kind: str, at: float, *details: object) -> None:
        self.history.oddities.append(Oddity(kind, at, self.host, self.worker, list(details)))

    def use(self, at: float, key: str) -> Value:
        if (value := self.history.values.get(key)) is None:
            value = self.history.values[key] = Value(key, at, at, set())
        if at > value.last_used:
            value.last_used = at
        elif at < value.born:
            value.born = at
        value.hosts.add(self.host)
        return value

    def on_process(self, at: float, clock: str, host: int, slot: int) -> None:
        self.host, self.slot = host, slot
        self.history.begin = min(self.history.begin, at)

    def on_host(self, at: float, hosts: int, memory_bytes: int, stop: float, copies: int) -> None:
        self.history.hosts, self.history.copies = hosts, copies
        self.history.capacity[self.host] = memory_bytes
        self.history.stop = max(self.history.stop, stop + self.correction_s)

    def on_fault(self, at: float, fields: dict) -> None:
        fault = Fault(**fields)
        fault.start += self.correction_s
        fault.end += self.correction_s
        self.history.faults.append(fault)

    def on_racks(self, at: float, racks: list[int]) -> None:
        self.history.racks = dict(enumerate(racks))

    def on_up(self, at: float, host: int) -> None:
        self.history._ups.append((at, host))

    def on_memory(self, at: float, nbytes: int) -> None:
        self.history.memory[self.host].append((at, nbytes))

    def on_disk(self, at: float, nbytes: int) -> None:
        self.history.disk[self.host].append((at, nbytes))

    def on_listed(
        self, at: float, began: float, by_keepers: dict, worker_of: dict, short: dict | None = None
    ) -> None:
        began += self.correction_s
        self.history.listings.append((began, at, self.host, by_keepers))
        self.history._workers_of_nodes.update(worker_of.items())
        for nodes, ids in [*by_keepers.items(), *(short or {}).items()]:
            groups = set(map(group_of, ids)) if nodes else ()
            self.history._nodes_named += ((began, group, nodes) for group in groups)

    def on_open(self, at: float, began: float, ids: list[str]) -> None:
        self.history.open_tickets.append((began + self.correction_s, self.host, ids))

    def on_join(self, at: float, id: str) -> None:
        if id in self.history.workers:
            self.odd("same-id", at, id)
        if self.worker:
            self.worker.replaced = at
        self.worker = self.history.workers[id] = Worker(id, self.host, self.slot, at)
        self.worker.correction = self.correction
        self.lives.append(self.worker)

    def on_peer(self, at: float, id: str, slot: int) -> None:
        if at < self.history._known_of.get(id, (slot, inf))[1]:
            self.history._known_of[id] = slot, at

    def on_leaving(self, at: float, heard: dict[str, int], final: bool) -> None:
        self.worker.leaving, self.worker.heard, self.worker.final = at, heard, final

    def on_busy(self, at: float) -> None:
        self.worker.busy_since = at

    def on_left(self, at: float) -> None:
        self.worker.left = at

    def on_fail(self, at: float, call: str, subject: Any, began: float, error: str, text: str):
        worker = None if call == "connect" else self.worker
        began += self.correction_s
        failure = Failure(worker, self.host, self.slot, call, subject, began, at, error, text)
        self.history.failures.append(failure)
        if worker and error == "Expelled":
            worker.told_expelled = min(worker.told_expelled, at)
        if call in ("publish", "unpublish"):
            edition = self.history.editions[subject["id"]]
            edition.failed, edition.refused = (
                at,
                error not in ("Timeout", "Unavailable", "Expelled"),
            )
        if error == "ValueLost" and call == "fetch":
            self.told_lost.add(subject)
        elif error == "ValueLost" and call == "loads" and subject["kind"] not in HELD_KINDS:
            # An open ticket that can never be loaded is ended, or it would hold its other values.
            self.on_cancelling(began, subject["id"])
            self.history.tickets[subject["id"]].found_lost.setdefault(self.worker.id, at)

    def on_make(self, at: float, key: str, inner: list[str]) -> None:
        self.use(at, key).inner = inner or None
        self.worker.holds[key] += 1

    def on_aim(self, at: float, key: str, slots: list[int]) -> None:
        self.use(at, key).consumers = frozenset(slots)

    def on_filling(self, at: float) -> None:
        self.history.fills.append((self.host, at))

    def on_saved(self, at: float, key: str, id: str, began: float) -> None:
        value = self.use(at, key)
        value.id, value.saved = id, at
        self.worker.last_success = began + self.correction_s

    def on_hold(self, at: float, key: str) -> None:
        self.use(at, key)
        self.worker.holds[key] += 1

    def on_drop(self, at: float, key: str) -> None:
        self.use(at, key)
        self.worker.holds[key] -= 1
        if not self.worker.holds[key]:
            del self.worker.holds[key]

    def on_read(self, at: float, key: str, began: float, wrong: str | None) -> None:
        self.worker.last_success = began + self.correction_s
        self.history.last_read[key] = max(self.history.last_read[key], self.worker.last_success)
        if wrong:
            self.odd("misread", at, key, wrong)
        # A small one may be read through a carried handle, so its client judges each handle itself.
        if key in self.told_lost and not is_small(key):
            self.on_found(at, key)

    def on_found(self, at: float, key: str) -> None:
        self.odd("found", at, key)

    def on_keep(self, at: float, number: int, key: str) -> None:
        self.keeping[number, key] = at, self.worker

    def on_kept(self, at: float, number: int, key: str, wrong: str | None) -> None:
        since, worker = self.keeping.pop((number, key))
        self.history.kept.append((self.host, key, since, at, worker))
        if wrong:
            self.odd("changed", at, key, wrong)

    def on_send(self, at: float, receiver: str, number: int, key: str) -> None:
        self.worker.sends.append((at, receiver, number, key))

    def on_unsend(self, at: float) -> None:
        self.worker.sends.pop()

    def on_sent(self, at: float, counts: dict[str, int], flushed: bool) -> None:
        self.worker.promised.append((at, counts, flushed))

    def on_got(self, at: float, sender: str, number: int, sent_at: float, empty_at=-inf) -> None:
        self.worker.heard[sender] = number
        self.worker.got.append((sender, sent_at, empty_at + self.correction_s))

    def on_relay(self, at: float, key: str) -> None:
        self.on_hop(at, key)

    def on_hop(self, at: float, key: str) -> None:
        value = self.use(at, key)
        value.relayed, value.last_hop = True, max(at, value.last_hop or at)

    def on_landed(self, at: float, key: str) -> None:
        self.use(at, key).landed = True

    def on_crowd(self, at: float, key: str, handles: int) -> None:
        self.use(at, key).crowd = handles

    def on_ended(self, at: float, tags: list[int], held: int, handoffs: int) -> None:
        self.history._ended_tags.fromlist(tags)
        self.history._ended_at.extend(array("d", [at]) * len(tags))
        self.history.crowd_handoffs[int(at)] += handoffs
        if int(at) > self.last_second:
            self.last_second = int(at)
            self.history.crowd_held[int(at)] += held

    def on_ticket(self, at: float, id: str, key: str, kind: str, to: list[str], ttl_s: float):
        ticket = self.history.tickets[id]
        ticket.key, ticket.kind, ticket.to, ticket.ttl_s = key, kind, to, ttl_s or inf
        ticket.maker, ticket.made = self.worker, at

    def on_issued(self, at: float, id: str, worked: bool) -> None:
        self.history.tickets[id].issued = at
        self.history.tickets[id].refused = not worked

    def on_cancelling(self, at: float, id: str) -> None:
        self.history.tickets[id].cancelling = min(at, self.history.tickets[id].cancelling)

    def on_cancelled(self, at: float, id: str) -> None:
        self.history.tickets[id].cancelled = min(at, self.history.tickets[id].cancelled)

    def on_loaded(self, at: float, id: str, turn: str) -> None:
        self.history.tickets[id].loaded.setdefault(self.worker.id, at)
        self.history.tickets[id].loaded_again |= turn == "again"
        if turn == "stranger":
            self.odd("stranger", at, id)

    def on_changing(self, at: float, id: str, name: str, keys: list[str]) -> None:
        self.history.editions[id] = Edition(name, keys, self.worker, at)
        for key in keys:
            for each in self.history.nest(key):
                self.use(at, each).published = True

    def on_change_made(self, at: float, id: str) -> None:
        self.history.editions[id].made = at

    def on_looked_up(self, at: float, name: str, began: float, id: str | None) -> None:
        began += self.correction_s
        self.history.lookups.append(Lookup(name, began, at, bool(id), id, self.host))

    def on_names(self, at: float, began: float, found: dict[str, bool]) -> None:
        began += self.correction_s
        self.history.lookups += (Lookup(n, began, at, found[n], None, self.host) for n in found)

    def on_kept_names(self, at: float, began: float, names: list[str]) -> None:
        self.history.kept_names.append((began + self.correction_s, at, names))

    def on_objects(self, at: float, by_content: dict[str, str]) -> None:
        self.history.objects.update(by_content)

    def on_old(self, at: float, use: str, key: str, outcome: str) -> None:
        if outcome != "Expelled":
            self.odd("revived", at, use, key, outcome)
