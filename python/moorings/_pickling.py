"""Pickles whose handles travel beside them, and so need no ticket."""

import io
import pickle
import sys
from collections.abc import Callable, Iterable
from typing import Any

from ._native import Collector, Handle


# Not every Python lets these hooks be set on the base classes.
class Pickler(pickle.Pickler):
    __slots__ = ("persistent_id",)


def array_type() -> Any:
    """NumPy's `ndarray`, or None until it has one: no value can be an array before then.

    This imports nothing, and allows for another thread being half way through importing NumPy.
    """
    return getattr(sys.modules.get("numpy"), "ndarray", None)


class ValuePickler(Pickler):
    """Also keeps strided arrays and times out of band. NumPy would copy them on every load."""

    def reducer_override(self, value: Any) -> Any:
        if type(value) is not array_type() or value.dtype.hasobject:
            return NotImplemented
        if value.dtype.kind in "mM":
            return type(value).view, (value.view("i8"), value.dtype)
        return NotImplemented if value.flags.forc else value.copy().__reduce_ex__(5)


class Unpickler(pickle.Unpickler):
    __slots__ = ("persistent_load",)


def dump(
    value: object, out_of_band: Callable[[pickle.PickleBuffer], None] | None = None
) -> tuple[bytes, list[Handle]]:
    file, collector = io.BytesIO(), Collector()
    pickler = Pickler.__new__(ValuePickler if out_of_band else Pickler)
    pickler.persistent_id = collector.persistent_id  # type: ignore[method-assign]
    Pickler.__init__(pickler, file, 5, buffer_callback=out_of_band)
    pickler.dump(value)
    return file.getvalue(), collector.take()


def load(data: bytes | memoryview, handles: list[Handle], buffers: Iterable[Any] = ()) -> Any:
    if not handles:
        return pickle.loads(data, buffers=buffers)
    unpickler = Unpickler.__new__(Unpickler)
    unpickler.persistent_load = handles.__getitem__  # type: ignore[method-assign, assignment]
    Unpickler.__init__(unpickler, io.BytesIO(data), buffers=buffers)
    try:
        return unpickler.load()
    except BaseException:
        # Or they would last as long as the traceback.
        for handle in handles:
            handle.drop()
        raise
