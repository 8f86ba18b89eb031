"""Open tickets that the scheduler cancels when Dask lets go of what they were made for.

Dask keeps some pickles as bytes, and reads them many times or never: a shuffle's, and a plugin's.
Their maker names a ticket, tells the scheduler what *owns* it, and only then puts it in force.

Invariant: the scheduler knows of each such ticket that is in force, and cancels none while its
maker may still be making it. So no fault of a node ends one, and no death of a maker leaves one.
"""

from __future__ import annotations

import asyncio
import contextlib
import threading
import time
import weakref
from collections.abc import AsyncIterator, Callable, Iterable
from typing import Any

from .. import Handle, HandleExpired, ValueLost, Worker
from ._pickles import cancel, cancelling, holding, load_or_lose, own_worker
from ._retries import RETRY_SECONDS, Retries

CLOSE_SECONDS = 10
HOLD = "moorings_hold"
# The kinds of owner. The last two are the scheduler's tables.
KNOWN_KEY, NEEDED_KEY = "known key", "needed key"
WORKER_PLUGIN, NANNY_PLUGIN = "worker_plugins", "nanny_plugins"


@contextlib.asynccontextmanager
async def hold(scheduler: Any, kind: str, owner: Any, pickled: list[bytes]) -> AsyncIterator[bytes]:
    """Holds the values of these cancelled tickets, for the block and then while the owner lasts."""
    worker, handles = await asyncio.to_thread(own_worker), []

    def name() -> bytes:
        for each in pickled:
            with contextlib.suppress(HandleExpired, ValueLost):  # Its reader will hear the same.
                handles.append(worker.loads(each))
        return worker._name_ticket(holding(handles))

    async with contextlib.AsyncExitStack() as always, contextlib.AsyncExitStack() as if_it_fails:
        always.callback(handles.clear)
        named = await asyncio.to_thread(name)
        comm = await scheduler.pool.connect(scheduler.addr)
        always.callback(scheduler.pool.reuse, scheduler.addr, comm)
        if_it_fails.callback(comm.abort)
        await comm.write({"op": HOLD, "kind": kind, "owner": owner, "ticket": named})
        await comm.read()
        # A thread outlasts a task that is cancelled, and must have the handles until it ends.
        issuing = asyncio.ensure_future(asyncio.to_thread(issue, worker, named, handles.copy()))
        if_it_fails.callback(issuing.add_done_callback, lambda _: Retries.add(cancelling(named)))
        ticket = await asyncio.shield(issuing)
        handles.clear()
        try:
            yield ticket
        finally:
            await comm.write(pickled if kind in (WORKER_PLUGIN, NANNY_PLUGIN) else None)
            await comm.read()
            if_it_fails.pop_all()


def issue(worker: Worker, named: bytes, handles: list[Handle]) -> bytes:
    try:
        worker._issue(named)
        return named
    finally:
        handles.clear()


def is_needed(scheduler: Any, key: Any) -> bool:
    task = scheduler.tasks.get(key)
    return bool(task and task.state != "forgotten" and (task.who_wants or task.waiters))


class Wanted:
    """Its tickets are cancelled once nothing refers to it."""

    def __init__(self, tickets: Iterable[bytes]) -> None:
        for ticket in tickets:
            weakref.finalize(self, Retries.of_this_process().put, cancelling(ticket)).atexit = False


class TicketsByKey:
    """On the scheduler."""

    def __init__(self, scheduler: Any) -> None:
        self.scheduler = scheduler
        self.wanted: dict[Any, list[Wanted]] = {}
        self.owned: list[tuple[Callable[[], bool], object]] = []
        """Each with a test of whether its owner is still there."""
        scheduler.handlers[HOLD] = self._hold
        Retries.of_this_process()  # An interpreter that is ending would start no thread.

    async def _hold(self, comm: Any, kind: str, owner: Any, ticket: bytes) -> None:
        wanted, scheduler = Wanted([ticket]), self.scheduler
        plugins = getattr(scheduler, kind) if kind in (WORKER_PLUGIN, NANNY_PLUGIN) else {}
        earlier = plugins.get(owner)
        try:
            await comm.write(None)
            pickled = await comm.read()
        except OSError:
            pickled = None
            # The maker's node may not have seen it die yet. After that it withdraws the ticket.
            await asyncio.sleep(RETRY_SECONDS)
        if scheduler.status.name != "running":
            return
        if kind == KNOWN_KEY and owner in scheduler.tasks:
            self.wanted.setdefault(owner, []).append(wanted)
        elif kind == NEEDED_KEY:
            self.owned.append((lambda: is_needed(scheduler, owner), wanted))
        elif (plugin := plugins.get(owner, earlier)) is not earlier:
            # A plugin lasts as long as the scheduler, whose death would leave a ticket for good.
            handles = await asyncio.to_thread(lambda: list(map(load_or_lose, pickled or ())))
            holder: object = wanted
            if handles and all(type(handle) is Handle for handle in handles):
                holder = handles
                await asyncio.to_thread(cancel, ticket)
            self.owned.append((lambda: plugins.get(owner) is plugin, holder))

    def sweep(self) -> None:
        self.owned = [(is_there, wanted) for is_there, wanted in self.owned if is_there()]

    def add(self, keys: Iterable[Any], tickets: list[bytes]) -> None:
        """They last until Dask has none of the keys, which may be so already."""
        wanted = Wanted(tickets)
        for key in keys:
            if tickets and key in self.scheduler.tasks:
                self.wanted.setdefault(key, []).append(wanted)

    def forget(self, key: Any) -> None:
        self.wanted.pop(key, None)

    def forget_all(self) -> None:
        self.wanted.clear()

    async def close(self) -> None:
        """The process may end next, and with it the thread that cancels."""
        self.wanted.clear()
        self.owned.clear()
        Retries.add((has_cancelled := threading.Event()).set)
        deadline = time.monotonic() + CLOSE_SECONDS
        while not has_cancelled.is_set() and time.monotonic() < deadline:
            await asyncio.sleep(0.01)
