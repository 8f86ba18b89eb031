"""How Python objects are laid out as values.

Bytes and plain arrays are stored as they are, so every language can read them. Anything else is a
table of lengths, a pickle, and then the pickle's out-of-band buffers, each aligned.

A handle's `meta` says which it is. Where the description that all languages share can't express
an array's shape and dtype, a pickle of those two follows it.
"""

from __future__ import annotations

import functools
import math
import pickle
import struct
import time
from typing import TYPE_CHECKING, Any, Literal, NamedTuple

from . import _native, _pickling
from ._native import Handle
from .errors import Refused

if TYPE_CHECKING:
    from numpy.typing import NDArray

ALIGNMENT = 64
# Beyond these, one transfer for each column costs more than moving the bytes between them.
MANY_COLUMNS = 4096
SHORT_COLUMN_BYTES = 256 << 10


class Layout(NamedTuple):
    shape: Any = None
    dtype: Any = None
    order: Literal["C", "F"] | None = None
    """None unless the value is an array's elements and nothing else."""


def in_fortran_order(array: NDArray[Any]) -> bool:
    flags, shape = array.flags, array.shape
    if not flags.f_contiguous or not flags.c_contiguous:
        return flags.f_contiguous
    # One row or column lies the same in both orders, but Fortran reverses a shape in C order.
    if len(shape) < 2 or array.size < 2:
        return False
    return array.strides == tuple(array.itemsize * math.prod(shape[:i]) for i in range(len(shape)))


def describe(shape: tuple[int, ...], dtype: Any, fortran: bool) -> bytes:
    meta = _native.describe_array(dtype.str, shape, fortran)
    if dtype.kind == "V" or dtype.metadata or dtype.isbuiltin == 2:
        meta += pickle.dumps((shape, dtype), 5)
    return meta


@functools.lru_cache(1024)
def layout(meta: bytes) -> Layout:
    array, rest = _native.read_description(meta)
    if not array:
        return Layout(*pickle.loads(rest)) if rest else Layout()
    import numpy

    code, shape, fortran = array
    dtype = pickle.loads(rest)[1] if rest else numpy.dtype(code)
    return Layout(tuple(shape), dtype, "F" if fortran else "C")


def pack(value: Any) -> tuple[list[Any], list[Handle], bytes]:
    """The value's contiguous parts, the handles in it, and its meta."""
    if type(value) in (bytes, bytearray):
        return [value], [], b""
    if type(value) is memoryview:
        return [value.cast("B") if value.c_contiguous and value.nbytes else bytes(value)], [], b""
    if not isinstance(value, _pickling.array_type() or ()):
        return *pack_pickle(value), _native.describe_pickle()
    import numpy

    if type(value) not in (numpy.ndarray, numpy.memmap) or value.dtype.hasobject:
        meta = _native.describe_pickle() + pickle.dumps((value.shape, value.dtype), 5)
        return *pack_pickle(value), meta
    fortran = in_fortran_order(value)
    parts = [value.ravel("F" if fortran else "C").view("u1")] if value.nbytes else []
    return parts, [], describe(value.shape, value.dtype, fortran)


def pack_pickle(value: Any) -> tuple[list[Any], list[Handle]]:
    buffers: list[pickle.PickleBuffer] = []
    data, handles = _pickling.dump(value, buffers.append)
    pieces: list[Any] = [data, *(buffer.raw() for buffer in buffers)]
    parts = [struct.pack(f"<{len(pieces) + 1}Q", len(pieces), *map(len, pieces))]
    offset = len(parts[0])
    for piece in pieces:
        padding = -offset % ALIGNMENT
        parts += [bytes(padding), piece]
        offset += padding + len(piece)
    return parts, handles


def unpack(meta: bytes, buffer: Any, inner: list[Handle]) -> Any:
    if not meta:
        return memoryview(buffer)
    shape, dtype, order = layout(meta)
    if order:
        return array_on(buffer, shape, dtype, order)
    value = unpack_pickle(memoryview(buffer), inner)
    if shape is not None:
        value.flags.writeable = False
    return value


def unpack_pickle(view: memoryview, inner: list[Handle]) -> Any:
    (count,) = struct.unpack_from("<Q", view)
    offset, pieces = 8 * (count + 1), []
    for length in struct.unpack_from(f"<{count}Q", view, 8):
        offset += -offset % ALIGNMENT
        pieces.append(view[offset : offset + length])
        offset += length
    return _pickling.load(pieces[0], inner, pieces[1:])


def array_on(buffer: Any, shape: tuple[int, ...], dtype: Any, order: Any) -> NDArray[Any]:
    import numpy

    return numpy.ndarray(shape, dtype, buffer, 0, None, order)


def as_array(handle: Handle, meta: bytes, dtype: Any, copy: bool | None) -> NDArray[Any]:
    import numpy

    if dtype is not None and numpy.dtype(dtype).kind == "O":
        # NumPy asks each element of `array(handles, dtype=object)`, and keeps those of no shape.
        element = numpy.empty((), object)
        element[()] = handle
        return element
    if layout(meta).shape is None:
        way = "handle.fetch()" if meta else "numpy.frombuffer(handle.fetch(), dtype)"
        raise Refused(
            f"{handle.id} is not an array, so NumPy can't take its handle; use {way} for the "
            "value, or dtype=object for an array of handles"
        )
    if copy is None:
        return numpy.asanyarray(handle.fetch(), dtype)
    return numpy.array(handle.fetch(), dtype, copy=copy, subok=True)


def fetch_rows(
    handle: Handle, meta: bytes, start: int | None, stop: int | None, timeout: float | None
) -> Any:
    shape, dtype, order = layout(meta)
    if meta and not shape:
        raise Refused(f"{handle.id} is neither bytes nor an array with rows; use fetch")
    if meta and not order:
        return handle.fetch(timeout=timeout)[start:stop]
    start, stop, _ = slice(start, stop).indices(shape[0] if meta else handle.nbytes)
    stop = max(start, stop)
    if not meta:
        return memoryview(handle._fetch_bytes(start, stop, timeout))
    part = (stop - start, *shape[1:])
    if order == "F" and all(part) and math.prod(shape) > max(shape):
        return gather_columns(handle, start, stop, timeout).reshape(part, order="F")
    row_bytes = math.prod(shape[1:]) * dtype.itemsize
    buffer = handle._fetch_bytes(start * row_bytes, stop * row_bytes, timeout)
    return array_on(buffer, part, dtype, order)


def gather_columns(handle: Handle, start: int, stop: int, timeout: float | None) -> NDArray[Any]:
    import numpy

    deadline = time.monotonic() + (math.inf if timeout is None else timeout)
    shape: Any = handle.shape
    dtype: Any = handle.dtype
    rows, columns, item = shape[0], math.prod(shape[1:]), dtype.itemsize
    gathered = numpy.empty((stop - start, columns), dtype, "F")
    step = columns if columns > MANY_COLUMNS and rows * item < SHORT_COLUMN_BYTES else 1
    for first in range(0, columns, step):
        span = (first * rows + start) * item, ((first + step - 1) * rows + stop) * item
        buffer: Any = handle._fetch_bytes(*span, deadline - time.monotonic())
        piece = numpy.ndarray((stop - start, step), dtype, buffer, 0, (item, rows * item))
        gathered[:, first : first + step] = piece
    gathered.flags.writeable = False
    return gathered
