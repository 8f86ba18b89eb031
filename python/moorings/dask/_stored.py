"""What a Dask worker stores has handles of its own, where that needs no copy of a user's object.

Dask pickles nothing between a task and its worker's store. A task's own handle would end there when
the task dropped it, or when the user closed the worker that it belongs to.

Only tuples are made anew. Anything else may be shared, or have a finalizer that a copy outlives.
"""

from __future__ import annotations

import contextlib
import copy
import operator
from collections.abc import Callable
from types import SimpleNamespace
from typing import Any

from distributed import Client

from .. import Error, Handle
from ._pickles import Anchor, LateHandle, LostHandle, own_worker, share
from ._threads import SearchThrough, another

_plain_gather: Any = Client._gather


def install() -> None:
    Client._gather = gather  # type: ignore[method-assign]


async def gather(self: Client, *arguments: Any, **options: Any) -> Any:
    """In a task, Dask takes what it can straight from the worker's store."""
    if worker := options.get("local_worker"):
        options["local_worker"] = SimpleNamespace(data=Lender(worker.data))
    return await _plain_gather(self, *arguments, **options)


class Lender:
    """A worker's store, as a task reads it."""

    def __init__(self, data: Any) -> None:
        self.data = data

    def __contains__(self, key: object) -> bool:
        return key in self.data

    def __getitem__(self, key: object) -> Any:
        return lent(self.data[key])


def scatter(worker: Any, data: dict[Any, object], **options: Any) -> Any:
    """In a task, Dask puts the data straight into the worker's store."""
    own = {key: lent(value) for key, value in data.items()}
    return type(worker).update_data(worker, own, **options)


def lent(value: object) -> Any:
    """The value for a second user. Neither can drop a handle that they both have."""
    own: list[Any] = []

    def for_receiver(handle: Any) -> Any:
        own.append(another(handle) if type(handle) is Handle else copy.copy(handle))
        return own[-1]

    value = replaced(value, for_receiver)
    new, found = set(map(id, own)), SearchThrough(value)
    for handle in found.handles + found.lost:
        if id(handle) not in new:
            share(handle)
    return value


def adopted(result: object, unanchored: list[Handle | LostHandle]) -> object:
    """A task's result, with Dask's handles for the user's. One that can't be handed over stays."""
    failed = set(map(id, unanchored))

    def for_dask(handle: Any) -> Any:
        if type(handle) is Handle and id(handle) not in failed:
            with contextlib.suppress(Error):
                if not handle.dropped and handle.holder != own_worker().id:
                    anchor = Anchor.of(handle)
                    return own_worker().loads(anchor.ticket)
        return handle

    return replaced(result, for_dask)


def replaced(value: object, replace: Callable[[Any], Any]) -> Any:
    """Replaces a handle that is the value itself, or that has only plain tuples around it."""
    try:
        return _replaced(value, replace, {})
    except RecursionError:
        return value


def _replaced(part: Any, replace: Callable[[Any], Any], done: dict[int, Any]) -> Any:
    if type(part) not in (tuple, Handle, LateHandle):
        return part
    if id(part) not in done:
        if type(part) is tuple:
            items = tuple([_replaced(item, replace, done) for item in part])
            done[id(part)] = part if all(map(operator.is_, items, part)) else items
        else:
            done[id(part)] = replace(part)
    return done[id(part)]
