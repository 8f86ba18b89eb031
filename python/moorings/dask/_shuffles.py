"""The tickets in the shards of a peer-to-peer shuffle.

A shuffle pickles its shards itself, so each handle in one has an open ticket, which no fault ends.
An abandoned shuffle's shards are never read. So the scheduler is told of each such ticket.

Invariant: it cancels one only once Dask has forgotten that shuffle, and wants none of its shards.
"""

from __future__ import annotations

import contextlib
import queue
import threading
from typing import Any

from distributed.shuffle._core import ShuffleRun, barrier_key
from distributed.shuffle._disk import DiskShardsBuffer

from .. import Error
from . import _pickles
from ._retries import PASSING_IN_A_LOAD

RETRY_SECONDS = 1

_plain_send: Any = ShuffleRun.send
_plain_write: Any = DiskShardsBuffer._process


def install() -> None:
    ShuffleRun.send = send  # type: ignore[method-assign]
    DiskShardsBuffer._process = write  # type: ignore[method-assign]


async def send(self: ShuffleRun[Any, Any], *arguments: Any, **keywords: Any) -> Any:
    return await Report(self).during(_plain_send(self, *arguments, **keywords))


async def write(self: Any, *arguments: Any, **keywords: Any) -> Any:
    return await Report(self._read.__self__).during(_plain_write(self, *arguments, **keywords))


class Report:
    """Tells the scheduler of a worker's tickets, as soon as the loop is free."""

    def __init__(self, run: ShuffleRun[Any, Any]) -> None:
        self.shuffle, self.scheduler, self.loop = run.id, run.scheduler, run._loop
        self.tickets: queue.SimpleQueue[bytes] = queue.SimpleQueue()

    async def during(self, pickling: Any) -> Any:
        earlier = _pickles.note_shards_ticket.set(self._note)
        try:
            return await pickling
        finally:
            _pickles.note_shards_ticket.reset(earlier)

    def _note(self, ticket: bytes) -> None:
        self.tickets.put(ticket)
        self.loop.add_callback(self._tell)

    async def _tell(self) -> None:
        if tickets := [self.tickets.get() for _ in range(self.tickets.qsize())]:
            with contextlib.suppress(OSError):
                await self.scheduler.moorings_shards(shuffle=self.shuffle, tickets=tickets)


class ShardsTickets:
    """On the scheduler."""

    def __init__(self, scheduler: Any) -> None:
        self.scheduler = scheduler
        self.by_barrier: dict[str, list[bytes]] = {}
        self.closed = threading.Event()
        self.unwanted: queue.SimpleQueue[bytes] = queue.SimpleQueue()
        scheduler.handlers["moorings_shards"] = self._add
        threading.Thread(target=self._cancel, name="moorings-shuffles", daemon=True).start()

    def forget(self, key: Any) -> None:
        for ticket in self.by_barrier.pop(key, ()):
            self.unwanted.put(ticket)

    def forget_all(self) -> None:
        for key in list(self.by_barrier):
            self.forget(key)

    def close(self) -> None:
        self.forget_all()
        self.closed.set()
        self.unwanted.put(b"")

    def _add(self, shuffle: Any, tickets: list[bytes]) -> None:
        key = barrier_key(shuffle)
        self.by_barrier.setdefault(key, []).extend(tickets)
        if key not in self.scheduler.tasks:
            self.forget(key)

    def _cancel(self) -> None:
        while ticket := self.unwanted.get():
            while not self._try_to_cancel(ticket):
                if self.closed.wait(RETRY_SECONDS):
                    return

    def _try_to_cancel(self, ticket: bytes) -> bool:
        try:
            _pickles.own_worker().cancel(ticket)
        except Error as error:
            return not isinstance(error, PASSING_IN_A_LOAD)
        return True
