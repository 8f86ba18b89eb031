"""What a Dask worker stores has handles of its own, which Dask's Moorings worker holds.

Dask pickles nothing between a task and its worker's store. A task's own handle would end there when
the task dropped it, or when the user closed the worker that it belongs to.
"""

from __future__ import annotations

import contextlib
from typing import Any

from distributed import Client
from distributed.protocol.serialize import ToPickle

from .. import Error, Handle
from ._pickles import Anchor, LostHandle, Search, own_worker
from ._threads import copied, with_own_handles

_plain_gather: Any = Client._gather


def install() -> None:
    Client._gather = gather  # type: ignore[method-assign]


async def gather(self: Client, *arguments: Any, **options: Any) -> Any:
    """In a task, Dask takes what it can straight from the worker's store."""
    gathered = await _plain_gather(self, *arguments, **options)
    return as_if_sent(gathered) if options.get("local_worker") else gathered


def scatter(worker: Any, data: dict[Any, object], **options: Any) -> Any:
    """In a task, Dask puts the data straight into the worker's store."""
    own = {key: as_if_sent(value) for key, value in data.items()}
    return type(worker).update_data(worker, own, **options)


def as_if_sent(value: object) -> Any:
    return with_own_handles(ToPickle(value)).data


def adopted(result: object, unanchored: list[Handle | LostHandle]) -> object:
    """A task's result, or a copy of it if it has handles of the user's workers.

    A handle that can't be handed over stays as it is.
    """
    parts = Parts(result)
    failed = set(map(id, unanchored))
    own: dict[int, Any] = {}
    for handle in {id(each): each for each in parts.handles if id(each) not in failed}.values():
        with contextlib.suppress(Error):
            if not handle.dropped and handle.holder != own_worker().id:
                anchor = Anchor.of(handle)
                own[id(handle)] = own_worker().loads(anchor.ticket)
    if not own:
        return result
    kept = {id(each): each for each in (*parts.handles, *parts.arrays, *parts.kept)}
    return copied(result, kept | own)


class Parts(Search):
    """Sorts the objects in plain collections into those that need a copy, and those to be kept."""

    def __init__(self, value: object) -> None:
        self.kept: list[Any] = []
        self.seen: dict[int, Any] = {}
        super().__init__(value)

    def reducer_override(self, value: Any) -> Any:
        if value is tuple or type(value) is Handle:
            return super().reducer_override(value)
        if id(value) not in self.seen:
            inside = Visit(value)
            self.seen |= inside.objects
            if inside.is_complete and inside.handles:
                self.handles += inside.handles
                self.arrays += inside.arrays
            else:
                self.kept += inside.objects.values()
        return tuple, ()


class Visit(Search):
    def __init__(self, value: object) -> None:
        self.objects: dict[int, Any] = {}
        super().__init__(value)

    def reducer_override(self, value: Any) -> Any:
        if type(value) is not Handle:
            self.objects[id(value)] = value
        return super().reducer_override(value)
