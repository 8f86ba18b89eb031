"""Bytes that are equal for two objects that have just been unpickled, only if those are the same.

Unpickling evens out much, such as a masked array's default fill value. A first pickling does more,
since it can itself fill in an attribute, as it does for an xarray Dataset.
"""

import io
import pickle
import types
import weakref
from typing import Any

from .._native import Handle
from .._pickling import array_type, dump_layout, is_dtype, reduce_in_body
from . import _signals


class _Pickler(pickle.Pickler):
    def __init__(self, file: io.BytesIO) -> None:
        super().__init__(file, 5)
        self.met: list[object] = []
        self.is_past_the_pickle = False

    def persistent_id(self, value: Any) -> Any:
        if is_dtype(type(value)):
            return dump_layout(value)  # Whether two arrays share theirs makes no difference.
        return value.id if type(value) is Handle else None

    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, (type, types.FunctionType)):
            return NotImplemented
        if type(value) is weakref.ref:
            return tuple, ([value()],)
        if type(value) is array_type() and (names := value.dtype.names):
            # Its padding is whatever the memory had.
            return tuple, ([value.dtype, value.flags.fnc, *(value[it] for it in names)],)
        self.met.append(value)
        if (reduced := reduce_in_body(value)) is NotImplemented and self.is_past_the_pickle:
            with _signals.suppress(TypeError):
                return value.__reduce_ex__(5)
            return tuple, ([type(value).__qualname__],)  # Such as a lock, which no pickle has had.
        return reduced


def likeness(value: object) -> bytes:
    _Pickler(io.BytesIO()).dump(value)
    (pickler := _Pickler(file := io.BytesIO())).dump(value)
    # A class may keep what it was unpickled from, and leave that out of its next pickle.
    pickler.is_past_the_pickle = True
    while pickler.met:
        met, pickler.met = pickler.met, []
        pickler.dump([object.__getstate__(it) for it in met])
    return file.getvalue()
