"""The open tickets of scattered data.

The receiver cancels one as soon as it holds the handles itself. But while its node is away it
can't, and it may be killed meanwhile. So the scheduler also cancels each, once Dask has forgotten
the data, and with it every task that was given the data.
"""

from __future__ import annotations

from typing import Any

from distributed import Client

from . import _pickles
from ._requests import Handlers, sent_to_workers
from ._tickets import TicketsByKey

_plain_scatter: Any = Client._scatter


def install() -> None:
    Client._scatter = scatter  # type: ignore[method-assign]


async def scatter(self: Any, *arguments: Any, **options: Any) -> Any:
    """A direct scatter shows the scheduler no data, so it is told of the tickets."""
    sent: list[tuple[list[Any], list[bytes]]] = []
    earlier = sent_to_workers.set(sent)
    try:
        futures = await _plain_scatter(self, *arguments, **options)
    finally:
        sent_to_workers.reset(earlier)
    for keys, tickets in sent:
        await self.scheduler.moorings_scattered(keys=keys, tickets=tickets)
    return futures


class Scatters:
    """On the scheduler."""

    def __init__(self, handlers: Handlers, tickets: TicketsByKey) -> None:
        self.handlers, self.tickets = handlers, tickets
        handlers.replace("scatter", self._scatter)
        handlers.server.handlers["moorings_scattered"] = tickets.add

    async def _scatter(self, *, data: Any, **others: Any) -> Any:
        try:
            return await self.handlers.plain["scatter"](data=data, **others)
        finally:
            for key, item in data.items():
                self.tickets.add([key], list(_pickles.tickets_in(getattr(item, "header", {}))))
