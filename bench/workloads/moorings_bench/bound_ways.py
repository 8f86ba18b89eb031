"""The ways in which the ranks of `bound` exchange: not at all, over sockets, or through the store.

Rank `i` is on host `i % hosts`, so the next rank is on the next host. It is the consumer.
"""

import mmap
import random
import select
import socket
from collections import deque
from collections.abc import Sequence

import numpy as np

import moorings

from .floor import dial, listen
from .payload import KB, Payload
from .player import BATCH, PATIENCE_S

HANDLES = 400  # That each rank starts with, to hand on.


class NoExchange:
    def begin(self) -> None:
        """Comes before a turn's steps."""

    def exchange(self, offsets: list[int]) -> None:
        """Gives this rank's value to the next rank, and checks that of the one before."""

    def between_slices(self) -> None:
        """Comes after each slice of computing."""

    def end(self) -> None:
        """Comes after a turn's steps."""


Way = NoExchange


class OverSockets(Way):
    """One copy, a transfer to a backup that answers, and then one to the consumer, unasked."""

    def __init__(self, rank: int, ranks: int, payload: Payload, size: int, ip: str) -> None:
        self.rank, self.ranks, self.payload, self.size = rank, ranks, payload, size
        self.listener = listen(ip)
        self.address = self.listener.getsockname()
        pages = np.frombuffer(mmap.mmap(-1, 3 * size, mmap.MAP_PRIVATE), np.uint8)
        pages[:] = 1
        self.own, self.kept, self.fetched = pages.reshape(3, size)

    def connect(self, addresses: Sequence) -> None:
        self.consumer, self.backup = (dial(addresses[(self.rank + n) % self.ranks]) for n in (1, 2))
        self.consumer.sendall(b"c")
        self.backup.sendall(b"b")
        with self.listener:
            callers = [self.listener.accept()[0] for _ in range(2)]
        by_greeting = {line.recv(1): line for line in callers}
        self.producer, self.owner = by_greeting[b"c"], by_greeting[b"b"]

    def exchange(self, offsets: list[int]) -> None:
        self.own[:] = self.payload.array(offsets[self.rank], self.size)
        answer = memoryview(bytearray(1))
        read, write = select.POLLIN, select.POLLOUT
        saving = [(self.backup, write, self.own.data), (self.backup, read, answer)]
        _transfer(
            deque([*saving, (self.consumer, write, self.own.data)]),
            deque([(self.owner, read, self.kept.data), (self.owner, write, answer)]),
            deque([(self.producer, read, self.fetched.data)]),
        )
        self.payload.check(self.fetched, offsets[self.rank - 1], self.size)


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
        self.rank, self.worker, self.payload, self.size = rank, worker, payload, size
        self.consumer = ids[(rank + 1) % len(ids)]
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

    def exchange(self, offsets: list[int]) -> None:
        array = self.payload.array(offsets[self.rank], self.size)
        with self.worker.put(array, timeout=PATIENCE_S) as handle:
            self.worker.send(self.consumer, (handle, True))
        while not self.arrived:
            self.receive(PATIENCE_S)
        with self.arrived.popleft() as handle:
            self.payload.check(handle.fetch(timeout=PATIENCE_S), offsets[self.rank - 1], self.size)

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
