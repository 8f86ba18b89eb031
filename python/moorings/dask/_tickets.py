"""Open tickets that the scheduler cancels when Dask forgets the keys that they were made for."""

from __future__ import annotations

import weakref
from collections.abc import Iterable
from typing import Any

from ._pickles import cancelling
from ._retries import Retries


class Wanted:
    """Its tickets are cancelled once nothing refers to it."""

    def __init__(self, tickets: Iterable[bytes]) -> None:
        for ticket in tickets:
            weakref.finalize(self, Retries.of_this_process().put, cancelling(ticket)).atexit = False


class TicketsByKey:
    def __init__(self, scheduler: Any) -> None:
        self.scheduler = scheduler
        self.wanted: dict[Any, list[Wanted]] = {}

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
