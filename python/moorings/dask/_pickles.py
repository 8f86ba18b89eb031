"""How a handle is pickled when it is Dask that asks. Everyone else still gets an open ticket.

The pickle is a cancelled ticket. It holds nothing, and loads any number of times for as long as
something else keeps the value alive.
"""

from __future__ import annotations

import contextlib
import copyreg
import operator
import threading
import weakref
from typing import Any, NoReturn

import cloudpickle
import numpy
from dask._expr import Expr
from dask.tokenize import normalize_token
from distributed.protocol import register_serialization_family
from distributed.protocol.serialize import pickle_dumps, pickle_loads

from .. import Error, Handle, current_worker
from .._pickling import pickling_module

# `anchors`, by value id, while this thread serializes something that may need a real ticket.
_sending = threading.local()


def install() -> None:
    copyreg.pickle(Handle, reduce)
    normalize_token.register(Handle, token)
    register_serialization_family("pickle", serialize, pickle_loads)


class Anchor:
    """Keeps a value loadable from `ticket`. Its handle is never fetched, so never carried."""

    latest: weakref.WeakValueDictionary[str, Anchor] = weakref.WeakValueDictionary()

    def __init__(self, handle: Handle) -> None:
        worker = current_worker()
        self.ticket = worker.dumps(handle, reusable=True)
        try:
            self.handle: Handle = worker.loads(self.ticket)
        finally:
            worker.cancel(self.ticket)
        self.results = 0
        """How many of the results on this Dask worker contain the value."""

    @classmethod
    def of(cls, handle: Handle) -> Anchor:
        # A ticket saves a carried value anew. Pickles must name the copy that is being held.
        anchor = cls.latest.get(handle.id)
        if not anchor or not (anchor.results or handle.carried):
            anchor = cls(handle)
            if not getattr(cls.latest.get(handle.id), "results", 0):
                cls.latest[handle.id] = anchor
        return anchor


class LostHandle:
    """Stands in for a handle that Dask could not pass on. Using it raises the reason.

    To raise sooner would break the connection that the pickle came on, and unrelated tasks with it.
    """

    def __init__(self, error: Error) -> None:
        self.error = type(error)(*error.args)

    def __repr__(self) -> str:
        return f"<LostHandle: {self.error}>"

    def _fail(self, *_: object, **__: object) -> NoReturn:
        raise type(self.error)(*self.error.args)

    fetch = fetch_rows = fetch_slab = __getitem__ = _fail
    id = nbytes = shape = dtype = property(_fail)

    def drop(self) -> None:
        """There is nothing to let go of."""


def token(handle: Handle) -> tuple[str, str]:
    return "moorings.Handle", handle.id


def reduce(handle: Handle) -> Any:
    if pickling_module() != "distributed.protocol.pickle":
        return handle.__reduce__()
    anchors = getattr(_sending, "anchors", None)
    if anchors is not None:
        if handle.id not in anchors:
            anchors[handle.id] = Anchor.of(handle)
        return load, (anchors[handle.id].ticket,)
    try:
        anchor = Anchor.of(handle)
    except Error as error:
        return LostHandle, (error,)
    if handle.carried and not anchor.results:
        # Like any other, this pickle must be good for as long as the handle lives.
        weakref.finalize(handle, id, anchor)
    return load, (anchor.ticket,)


def load(ticket: bytes) -> Any:
    try:
        return current_worker().loads(ticket)
    except Error as error:
        return LostHandle(error)


def serialize(value: object, context: Any = None) -> Any:
    """Dask's own, plus one open ticket where nothing else holds the handles on their way.

    That is so of a submitted graph, scattered data and what `Client.run` returns. Dask may pickle
    these several times over, but it comes here once for each, and loads the outcome once.
    """
    is_graph = isinstance(value, Expr)
    # With no connection as its context, anything else is a result that is being spilled.
    if context is None and not is_graph:
        return pickle_dumps(value)
    outer = getattr(_sending, "anchors", None)
    anchors: dict[str, Anchor] = {}
    _sending.anchors = anchors
    try:
        serialized = pickle_dumps(value, context)
        if unheld := [each.handle for each in anchors.values() if is_graph or not each.results]:
            # The ticket comes first, so it is spent even if the rest can't be unpickled.
            pair = Call(load, current_worker().dumps(unheld)), value
            serialized = pickle_dumps(Call(operator.getitem, pair, 1), context)
        return serialized
    finally:
        _sending.anchors = outer


class Call:
    """Unpickles as what a function returns."""

    def __init__(self, function: Any, *arguments: Any) -> None:
        self.reduced = function, arguments

    def __reduce__(self) -> Any:
        return self.reduced


class Search(cloudpickle.Pickler):
    """Visits what a pickle would, and writes nothing."""

    def __init__(self, found: dict[str, Handle]) -> None:
        super().__init__(Nowhere(), 5, lambda _buffer: None)
        self.found = found

    def reducer_override(self, value: Any) -> Any:
        if type(value) is Handle:
            self.found[value.id] = value
        elif type(value) is not numpy.ndarray or value.dtype.hasobject:
            return super().reducer_override(value)
        return tuple, ()


class Nowhere:
    def write(self, _data: object) -> None:
        pass


def handles_in(value: object) -> list[Handle]:
    found: dict[str, Handle] = {}
    # What can't be pickled never leaves the worker's memory, where its handles hold themselves.
    with contextlib.suppress(Exception):
        Search(found).dump(value)
    return list(found.values())
