"""Dask in threads pickles nothing, so both ends of a connection would have one `Handle` object.

Here the receiver gets handles of its own, as it would from a pickle. A handle inside something that
can't be copied stays one object. Neither end can drop it, and it lasts until neither refers to it.
"""

from __future__ import annotations

import contextlib
import copy
from types import FunctionType
from typing import Any

from distributed.comm.inproc import InProc
from distributed.protocol.serialize import Pickled, Serialize, Serialized, ToPickle

from .. import Error, Handle
from ._pickles import Anchor, LostHandle, Search, load, share
from ._retries import PASSING

PLAIN = {type(None), bool, int, float, str, bytes, Pickled, Serialized}

_plain_write = InProc.write


def install() -> None:
    InProc.write = write  # type: ignore[method-assign]


async def write(self: InProc, msg: Any, serializers: Any = None, on_error: Any = None) -> int:
    return await _plain_write(self, with_own_handles(msg), serializers, on_error)


def with_own_handles(part: Any) -> Any:
    """A part of one of Dask's messages. Any object in it would be pickled, wrapped or not."""
    if type(part) in PLAIN:
        return part
    if type(part) is dict:
        return {key: with_own_handles(item) for key, item in part.items()}
    if type(part) in (list, tuple):
        return type(part)(map(with_own_handles, part))
    if type(part) not in (Serialize, ToPickle):
        return with_own_handles(ToPickle(part)).data
    shared: list[Any] = []
    if not (found := Search(part.data)).is_complete:
        found = SearchAround(part.data, shared)
    if not found.handles and not found.lost and not shared:
        return part
    own = {id(handle): another(handle) for handle in found.handles}
    own |= {id(lost): copy.copy(lost) for lost in found.lost}
    stand_ins: dict[int, Any] = {id(each): each for each in found.arrays + shared}
    data = copied(part.data, stand_ins | own) if own else part.data
    new = set(map(id, own.values()))
    for handle in SearchThrough(data).handles:
        if id(handle) not in new:
            share(handle)
    return type(part)(data) if own else part


class SearchAround(Search):
    """Passes over objects that can't be pickled, which both ends are meant to share."""

    def __init__(self, value: object, shared: list[Any]) -> None:
        self.shared = shared
        super().__init__(value)

    def reducer_override(self, value: Any) -> Any:
        if Search(value).is_complete:
            return super().reducer_override(value)
        self.shared.append(value)
        return tuple, ()


class SearchThrough(Search):
    """Looks at the attributes of objects that can't be pickled."""

    def reducer_override(self, value: Any) -> Any:
        try:
            reduced = super().reducer_override(value)
            if reduced is not NotImplemented or isinstance(value, type | FunctionType):
                return reduced
            reduce = self.dispatch_table.get(type(value))
            reduced = reduce(value) if reduce else value.__reduce_ex__(5)
        except Exception:
            return tuple, (), object.__getstate__(value)
        return (tuple, ()) if isinstance(reduced, str) else reduced


def copied(value: Any, stand_ins: dict[int, Any]) -> Any:
    """In threads, a handle may stand beside something that can't be copied, such as a lock."""
    try:
        return copy.deepcopy(value, dict(stand_ins))
    except Exception:
        if type(value) is dict:
            return {key: copied(item, stand_ins) for key, item in value.items()}
        if type(value) in (list, tuple):
            return type(value)(copied(item, stand_ins) for item in value)
        return value


def another(handle: Handle) -> Any:
    try:
        anchor = Anchor.of(handle)
    except Error as error:
        if isinstance(error, PASSING):  # Dask would keep a stand-in as a good copy.
            with contextlib.suppress(Error):
                return copy.copy(handle)
        return LostHandle(error)
    return load(anchor.ticket)
