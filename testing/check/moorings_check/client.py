"""One worker, from `connect` until it leaves or is expelled, with every call recorded.

What might keep a value alive is recorded before the call, and what lets go of one after it, so a
worker that is killed in between never makes the judge expect memory back too soon.
"""

import functools
import heapq
import itertools
import random
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import numpy

import moorings

from . import values
from .record import Log

TIMEOUT_S = 10  # far below the 30 s of an expulsion, which no fetch or put may wait for
REPAIR_S = 5  # the longest that a silent keeper may hold up a ticket, besides the copying
NAME_CALLS = ("publish", "unpublish", "lookup", "published")
TICKET_CALLS = ("dumps", "loads", "cancel", *NAME_CALLS)
UNANSWERED_LIMIT = 8
CROWD_FIELDS = 6  # in a message of crowd.py; all others have four
VOID_GROUP = "v16777215."  # in the id of a put that was sent, and has failed
FAILED: Any = object()


@dataclass(eq=False)
class Held:
    key: str
    form: str  # "array", "bytes", or "object": a dict of an array and the handles nested in it
    handle: moorings.Handle
    aimed_at: tuple[str, ...] = ()
    was_lost: bool = False

    def packed(self) -> tuple[str, str, moorings.Handle]:
        return self.key, self.form, self.handle


class Client:
    def __init__(self, worker: moorings.Worker, host: int, log: Log, rng: random.Random, aimed=0.0):
        self.worker, self.host, self.log, self.rng = worker, host, log, rng
        # A stream of its own, so that a load with no aimed puts draws what it always has.
        self.aimed, self.aims = aimed, random.Random(hash(rng.getstate()[1]))
        self.held: set[Held] = set()
        self.agenda: list[tuple[float, int, Callable[..., object], tuple]] = []
        self.order = itertools.count()
        self.peers: dict[int, str] = {}
        self.peer_ids: list[str] = []
        self.sent: Counter[str] = Counter()
        self.heard: Counter[str] = Counter()
        self.unanswered: Counter[str] = Counter()
        self.flushed: Counter[str] = Counter()
        self.greeted: dict[int, int] = {}  # for each slot, the latest message sent by name
        self.greetings_flushed: set[tuple[int, int]] = set()
        self.crowd_arrivals: list[Any] = []
        self.last_error: type[Exception] | None = None
        self.empty_at = 0.0  # when the mailbox was last seen to be empty

    def later(self, seconds: float, action: Callable[..., object], *arguments: object) -> None:
        entry = (self.log.now() + seconds, next(self.order), action, arguments)
        heapq.heappush(self.agenda, entry)

    def call(self, name: str, subject: object, function: Callable, *args, timed: bool = True):
        """The result, or FAILED. Some calls get no timeout, and must end all the same."""
        if name in ("put", "fetch") and self.rng.random() < 0.05:
            timed = False
        timeout = TIMEOUT_S if timed else None
        began = self.log.stamp()
        try:
            return function(*args, timeout=timeout)
        except moorings.Error as error:
            self.failed(name, subject, began, error)
            return FAILED
        finally:
            took_s = self.log.now() - began
            if took_s > (REPAIR_S if name in TICKET_CALLS else TIMEOUT_S):
                self.log("slow", name, took_s, timeout, subject)

    def failed(self, name: str, subject: object, began: float, error: Exception) -> None:
        self.log("fail", name, subject, began, type(error).__name__, str(error))
        self.last_error = type(error)
        if isinstance(error, moorings.Expelled):
            raise error

    def put(self, nbytes: int, style: str, inner: tuple[Held, ...] = ()) -> Held | None:
        key = values.new_key(self.host, nbytes)
        form = style if style in ("bytes", "object") else "array"
        words = values.contents(key)
        self.log("make", key, [held.key for held in inner])
        consumers = self.pick_consumers()
        if consumers:
            self.log("aim", key, list(consumers))
        to = [f"check-{slot}" if self.aims.random() < 0.2 else id for slot, id in consumers.items()]
        arguments = words, style, inner, to[0] if len(to) == 1 else to or None
        began = self.log.stamp()
        handle = self.call("put", key, self._store, *arguments, timed=style != "async")
        if handle is FAILED:
            self.log("drop", key)
            return None
        self.log("saved", key, handle.id, began)
        held = Held(key, form, handle, tuple(consumers.values()))
        self.held.add(held)
        return held

    def put_and_send(self, nbytes: int, peer: str) -> None:
        """Sends the put's future, and only then waits to record how the put has ended."""
        key = values.new_key(self.host, nbytes)
        self.log("make", key, [])
        self.log("fuse")
        began = self.log.stamp()

        def fuse(timeout: None) -> moorings.Handle:
            future = self.worker.put_async(values.contents(key), to=peer)
            self.send(peer, "value", (key, "array", future), 0, key=key)
            return future.result()

        handle = self.call("put", key, fuse, timed=False)
        if handle is not FAILED:
            self.log("saved", key, handle.id, began)
            handle.drop()
        self.log("drop", key)

    def pick_consumers(self) -> dict[int, str]:
        """By slot. They are picked whether or not they answer, so that every fault meets some."""
        count = self.aims.choice([1, 1, 1, 2, 4]) if self.aims.random() < self.aimed else 0
        return dict(self.aims.sample(list(self.peers.items()), min(count, len(self.peers))))

    def _store(self, words: numpy.ndarray, style: str, inner: tuple[Held, ...], to, timeout):
        if style == "async":
            future = self.worker.put_async(words, to=to, timeout=timeout)
            words[:] = 0  # it has been copied, so this must not show
            return future.result()
        if style == "draft":
            draft = self.worker.create(words.shape, words.dtype, to=to, timeout=timeout)
            view = draft.array[:]
            view[:] = words
            handle = draft.seal(timeout=timeout)
            if view.flags.writeable:
                view[:8] = 0  # it has been sealed, so this must not show
            return handle
        if style == "object":
            nested = {"words": words, "inner": [held.packed() for held in inner]}
            return self.worker.put(nested, to=to, timeout=timeout)
        return self.worker.put(
            words.tobytes() if style == "bytes" else words, to=to, timeout=timeout
        )

    def hold(self, key: str, form: str, handle: moorings.Handle) -> Held:
        self.log("hold", key)
        held = Held(key, form, handle)
        self.held.add(held)
        return held

    def drop(self, held: Held) -> None:
        held.handle.drop()
        self.held.remove(held)
        self.log("drop", held.key)

    def read(self, held: Held) -> tuple[object, list[Held]]:
        """Fetches and verifies all of a value. Gives its data, or None, and the handles in it."""
        began = self.log.stamp()
        if self.rng.random() < 0.1:
            data = self.call("fetch", held.key, self.worker.fetch_many, [held.handle] * 2)
            data = data if data is FAILED else data[1]
        elif self.aims.random() < self.aimed / 4:
            data = self.call("fetch", held.key, self._fetch_async, held.handle, timed=False)
        else:
            data = self.call("fetch", held.key, held.handle.fetch)
        self.note_fetch(held, data)
        if data is FAILED:
            return None, []
        inner = []
        if held.form == "object":
            data, inner = data["words"], [self.hold(*packed) for packed in data["inner"]]
        self.log("read", held.key, began, values.difference(held.key, data))
        return data, inner

    def note_fetch(self, held: Held, data: object) -> None:
        if data is FAILED:
            held.was_lost |= self.last_error is moorings.ValueLost
        elif held.was_lost:
            self.log("found", held.key)

    def _fetch_async(self, handle: moorings.Handle, timeout: None) -> object:
        self.log("fetch-async")
        return handle.fetch_async().result()

    def read_rows(self, held: Held) -> None:
        start, stop = sorted(self.rng.sample(range(values.words_in(held.key) + 1), 2))
        unit = values.WORD_BYTES if held.form == "bytes" else 1
        began = self.log.stamp()
        # A third of the parts of arrays have gaps, which a keeper must gather.
        step = 2 + stop % 600 if unit == 1 and start % 3 == 0 else 1
        if step == 1:
            data = self.call("fetch", held.key, held.handle.fetch_rows, start * unit, stop * unit)
        else:
            data = self.call("fetch", held.key, held.handle.fetch_slab, slice(start, stop, step))
        self.note_fetch(held, data)
        if data is not FAILED:
            self.log("read", held.key, began, values.difference(held.key, data, start, stop, step))

    def meet(self, slot: int, peer: str) -> None:
        if self.peers.get(slot) != peer:
            self.log("peer", peer, slot)
            self.peers[slot] = peer
            self.peer_ids = list(self.peers.values())

    def pick_peer(self) -> str:
        """Mostly one that answers, or a single paused worker would soon hold every relay."""
        peer = self.worker.id
        for _ in range(4 if self.peer_ids else 0):
            peer = self.rng.choice(self.peer_ids)
            if self.unanswered[peer] < UNANSWERED_LIMIT:
                break
        return peer

    def answering_peers(self) -> list[str]:
        answering = [peer for peer in self.peer_ids if self.unanswered[peer] < UNANSWERED_LIMIT]
        return answering or self.peer_ids or [self.worker.id]

    def send(self, peer: str, kind: str, *contents: object, key: str | None = None) -> bool:
        """Numbers the message, so that counts alone show one that is lost, doubled or late."""
        number = self.sent[peer] + 1
        if key:
            self.log("send", peer, number, key)
        began = self.log.stamp()
        try:
            self.worker.send(peer, (number, began, kind, contents), timeout=TIMEOUT_S)
        except moorings.Error as error:
            if key:
                self.log("unsend")
            self.send_failed(peer, began, error)
            return False
        self.sent[peer] = number
        self.unanswered[peer] += 1
        return True

    def send_failed(self, peer: str, began: float, error: Exception) -> None:
        if isinstance(error, moorings.PeerGone):
            self.peers = {slot: known for slot, known in self.peers.items() if known != peer}
            self.peer_ids = list(self.peers.values())
        self.failed("send", [peer], began, error)

    def receive(self, timeout: float) -> list[tuple[str, str, tuple]]:
        began = self.log.stamp()
        try:
            messages = self.worker.recv_many(256, timeout=timeout)
        except moorings.Timeout:
            self.empty_at = began
            return []
        except moorings.Error as error:
            self.failed("recv", None, began, error)
            return []
        opened = []
        for message in messages:
            sender, body = message.sender, message.body
            if (number := body[0]) is not None:
                if number != self.heard[sender] + 1:
                    self.log("disorder", sender, self.heard[sender] + 1, number)
                self.heard[sender] = number
                self.unanswered[sender] = 0
            if len(body) == CROWD_FIELDS:
                self.crowd_arrivals.append(body)
            elif letter := self._open(sender, *body):
                opened.append(letter)
        return opened

    def _open(
        self, sender: str, number: int | None, sent_at: float, kind: str, contents: tuple
    ) -> tuple[str, str, tuple] | None:
        if number is not None and kind != "relay":
            self.log("got", sender, number, sent_at, self.empty_at)
        if kind == "value":
            key, form, handle = contents[0]
            if VOID_GROUP in handle.id:
                self.try_void(sender, key, handle)
                return None
            contents = (self.hold(key, form, handle), *contents[1:])
        return sender, kind, contents

    def try_void(self, sender: str, key: str, handle: moorings.Handle) -> None:
        """Records what each use of a failed put's handle raises."""
        worker, errors = self.worker, []
        publish = functools.partial(worker.publish, "void")
        uses: list[Callable] = [moorings.Handle.fetch, worker.put, worker.dumps, publish]
        for use in uses:
            try:
                use(handle)
                errors.append("nothing")
            except moorings.Error as error:
                errors.append(type(error).__name__)
        self.log("void", sender, key, errors)
        handle.drop()

    def close(self) -> None:
        """It fails if messages are not known to be safe, but the worker is closed even then."""
        began, (_, _, receivers) = self.log.stamp(), self.unflushed()
        try:
            self.worker.close()
        except moorings.Error as error:
            self.log("fail", "close", receivers, began, type(error).__name__, str(error))

    def unflushed(self) -> tuple[dict, set, list]:
        """The counts of messages by id, those of greetings by name, and both together."""
        waiting = {peer: n for peer, n in self.sent.items() if n > self.flushed[peer]}
        greeted = self.greeted.copy().items() - self.greetings_flushed
        return waiting, greeted, [*waiting.items(), *greeted]

    def flush(self) -> None:
        """Each receiver that has gone may fail it once, and then it must wait for the others."""
        for attempt in itertools.count():
            waiting, greeted, receivers = self.unflushed()
            if self.call("flush", receivers, self.worker.flush) is not FAILED:
                self.log("sent", waiting, True)
                self.flushed = self.sent.copy()
                self.greetings_flushed |= greeted
                return
            if self.last_error is not moorings.PeerGone or attempt >= len(receivers):
                return
