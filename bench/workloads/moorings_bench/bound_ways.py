"""How the ranks of `bound` exchange: not at all, over sockets, or through the store."""

import mmap
import random
import select
import socket
from collections import deque
from collections.abc import Sequence
from time import monotonic

import numpy as np

import moorings

from .bound_steps import Part, Pattern
from .floor import dial, listen
from .payload import KB, Payload
from .player import BATCH, PATIENCE_S

HANDLES = 400  # That each rank starts with, to hand on.
LEGS = "saved", "has the handle", "fetched"


class NoExchange:
    def __init__(self) -> None:
        self.legs = [np.nan] * len(LEGS)  # When each last ended.

    def begin(self) -> None:
        """Comes before a turn's steps."""

    def exchange(self, part: Part) -> None:
        """Gives this rank's value to its consumer, and checks the one that it is given."""

    def between_slices(self) -> None:
        """Comes after each slice of computing."""

    def end(self) -> None:
        """Comes after a turn's steps."""


Way = NoExchange


class OverSockets(Way):
    """One copy, a transfer to a backup that answers, and then one to the consumer, unasked.

    A rank's backup is always the next rank, which is on the next host.
    """

    def __init__(self, rank: int, payload: Payload, size: int, ip: str) -> None:
        super().__init__()
        self.rank, self.payload, self.size = rank, payload, size
        self.listener = listen(ip)
        self.address = self.listener.getsockname()
        pages = np.frombuffer(mmap.mmap(-1, 3 * size, mmap.MAP_PRIVATE), np.uint8)
        pages[:] = 1
        self.own, self.kept, self.fetched = pages.reshape(3, size)

    def connect(self, addresses: Sequence, patterns: list[Pattern]) -> None:
        peers = [*(pattern[self.rank] for pattern in patterns), (self.rank + 1) % len(addresses)]
        onward = [dial(addresses[peer]) for peer in peers]
        for greeting, line in enumerate(onward):
            line.sendall(bytes([greeting]))
        with self.listener:
            callers = [self.listener.accept()[0] for _ in peers]
        *self.consumers, self.backup = onward
        *self.producers, self.owner = sorted(callers, key=lambda line: line.recv(1))

    def exchange(self, part: Part) -> None:
        answer = memoryview(bytearray(1))
        read, write = select.POLLIN, select.POLLOUT
        series = []
        if part.gives is not None:
            self.own[:] = self.payload.array(part.gives, self.size)
            saving = [(self.backup, write, self.own.data), (self.backup, read, answer)]
            series.append([*saving, (self.consumers[part.pattern], write, self.own.data)])
        if part.backs_up:
            series.append([(self.owner, read, self.kept.data), (self.owner, write, answer)])
        if part.takes is not None:
            series.append([(self.producers[part.pattern], read, self.fetched.data)])
        _transfer(*map(deque, series))
        if part.takes is not None:
            self.payload.check(self.fetched, part.takes, self.size)


def _transfer(*series: deque[tuple[socket.socket, int, memoryview]]) -> None:
    """Goes through each series of reads and writes in its order, and through all side by side."""
    while waiting := {each[0][0].fileno(): each for each in series if each}:
        poll = select.poll()
        for descriptor, each in waiting.items():
            poll.register(descriptor, each[0][1])
        for descriptor, _ in poll.poll():
            line, event, rest = waiting[descriptor].popleft()
            if event == select.POLLOUT:
                count = line.send(rest, socket.MSG_DONTWAIT)
            elif not (count := line.recv_into(rest, 0, socket.MSG_DONTWAIT)):
                raise ConnectionError("the other end of a plain socket closed")
            if count < len(rest):
                waiting[descriptor].appendleft((line, event, rest[count:]))


class ThroughTheStore(Way):
    """Plain `put`, `send` and `fetch`. Between slices it may pass handles to other hosts."""

    def __init__(
        self,
        rank: int,
        worker: moorings.Worker,
        ids: Sequence[str],
        hosts: int,
        payload: Payload,
        size: int,
        handoffs_a_slice: float,
    ) -> None:
        super().__init__()
        self.worker, self.ids, self.payload, self.size = worker, ids, payload, size
        self.elsewhere = [to for other, to in enumerate(ids) if (other - rank) % hosts]
        self.handoffs_a_slice, self.due = handoffs_a_slice, random.random()
        self.held: deque[moorings.Handle] = deque()
        self.arrived: deque[moorings.Handle] = deque()
        self.ended = 0

    def begin(self) -> None:
        for _ in range(HANDLES if self.handoffs_a_slice else 0):
            self.held.append(self.worker.put(self.payload.array(0, KB)))

    def receive(self, timeout: float) -> None:
        for message in self.worker.recv_many(BATCH, timeout=timeout):
            if message.body is None:
                self.ended += 1
            else:
                handle, is_timed = message.body
                (self.arrived if is_timed else self.held).append(handle)

    def exchange(self, part: Part) -> None:
        legs = self.legs = [np.nan] * len(LEGS)
        if part.gives is not None:
            array = self.payload.array(part.gives, self.size)
            with self.worker.put(array, timeout=PATIENCE_S) as handle:
                legs[0] = monotonic()
                self.worker.send(self.ids[part.consumer], (handle, True))
        if part.takes is not None:
            while not self.arrived:
                self.receive(PATIENCE_S)
            legs[1] = monotonic()
            with self.arrived.popleft() as handle:
                array = handle.fetch(timeout=PATIENCE_S)
                legs[2] = monotonic()
                self.payload.check(array, part.takes, self.size)

    def between_slices(self) -> None:
        self.due += self.handoffs_a_slice
        while self.due >= 1:
            self.due -= 1
            try:
                self.receive(0)
            except moorings.Timeout:
                pass
            if self.held:
                with self.held.popleft() as handle:
                    self.worker.send(random.choice(self.elsewhere), (handle, False))

    def end(self) -> None:
        for to in self.elsewhere:
            self.worker.send(to, None)
        while self.ended < len(self.elsewhere):
            self.receive(PATIENCE_S)
        self.ended = 0
        while self.held:
            self.held.pop().drop()
