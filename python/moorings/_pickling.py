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


def is_plainly_masked(value: Any) -> bool:
    """Whether `masked` can make it again from `masked_parts`."""
    if type(value) is not getattr(sys.modules.get("numpy.ma"), "MaskedArray", None):
        return False
    return type(value.data) is array_type() and not value.dtype.hasobject


def masked_parts(value: Any) -> tuple[Any, Any, Any, bool]:
    import numpy

    mask = numpy.ma.getmask(value)
    mask = None if mask is numpy.ma.nomask else numpy.asarray(mask)
    # The property would invent a default, which need not fit the dtype.
    return value.data, mask, value._fill_value, value.hardmask


def masked(data: Any, mask: Any, fill_value: Any, is_hard: bool) -> Any:
    import numpy

    mask = numpy.ma.nomask if mask is None else mask
    # A masked array changes its fill value in place.
    fill_value = None if fill_value is None else numpy.array(fill_value)
    return numpy.ma.MaskedArray(
        data, mask, fill_value=fill_value, hard_mask=is_hard, keep_mask=False
    )


class ValuePickler(Pickler):
    """Also keeps masked and strided arrays, and times, out of band. NumPy would copy them."""

    def reducer_override(self, value: Any) -> Any:
        if is_plainly_masked(value):
            return masked, masked_parts(value)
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
