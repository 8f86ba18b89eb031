"""How Python objects are laid out as values.

Bytes and plain arrays are stored as they are, so every language can read them. A masked array is
two such arrays. Anything else is a table of lengths, a pickle, and then the pickle's out-of-band
buffers, each aligned. An array of a subclass with no state is its elements, and then its class so.

A handle's `meta` says which it is. Where the description that all languages share can't express
an array's shape and dtype, a pickle of its `Layout` follows it, and then its `npy_line`. A mark
follows that of a scalar, a text, or another library's array.
"""

from __future__ import annotations

import contextlib
import copyreg
import functools
import math
import numbers
import pickle
import re
import struct
import sys
from typing import TYPE_CHECKING, Any, Literal, NamedTuple

from .. import _foreign, _native, _pickling
from .._compat import _comparisons
from .._native import Handle
from .._values import Masking
from ..errors import BadIndex, Error, Refused
from . import _buffers, _signals, _slabs

if TYPE_CHECKING:
    from collections.abc import Callable

    from numpy.typing import NDArray

ALIGNMENT = 64
SCALAR = b"s"
# The pickle of an empty layout, so a reader that does not know this mark takes it for no mark.
TEXT = b")."
# Ends an `npy_line`, to tell a save that what follows the elements is no mask.
UNMASKED = b", }"
DTYPE_CODE = re.compile(r"[<>|][a-zA-Z]\d*(\[\w+\])?")
# What NumPy, Cython, ctypes and a program's own checks raise for an array that can't be written.
READ_ONLY_ERRORS = ValueError, TypeError, BufferError, RuntimeError, AssertionError


class NoDLPack(Refused, BufferError):
    """Callers of `__dlpack__` fall back on another way after a `BufferError`."""


class Layout(NamedTuple):
    shape: Any = None
    dtype: Any = None
    order: Literal["C", "F"] | None = None
    """None unless the value is an array's elements and nothing else."""
    masking: Masking | None = None
    origin: _foreign.Origin | None = None
    subclass: tuple[Literal["C", "F"], int] | None = None
    """The order of its elements, and where the pickle of its class starts."""


def describe(shape: tuple[int, ...], dtype: Any, fortran: bool) -> bytes:
    # One that is made with NumPy's DType API has no code, and gives its `repr` for one.
    code = dtype.str if DTYPE_CODE.fullmatch(dtype.str) else f"|V{dtype.itemsize}"
    meta = _native.describe_array(code, shape, fortran)
    if code[1] == "V" or dtype.kind == "V" or dtype.names or dtype.metadata or dtype.isbuiltin == 2:
        meta += _pickling.dump_layout(shape, dtype) + npy_line(shape, dtype, fortran)
    return meta


def npy_line(shape: tuple[int, ...], dtype: Any, fortran: bool, end: bytes = b"}") -> bytes:
    """The `.npy` header that a save gives these elements, since it can't read a pickle."""
    with _signals.suppress(ValueError, TypeError):  # That format has no fields that overlap.
        bare = without_metadata(dtype)
        descr, lengths = (
            in_plain_text(bare.descr) if bare.names else bare.str,
            tuple(map(int, shape)),
        )
        line = b"\n%a" % {"descr": descr, "fortran_order": bool(fortran), "shape": lengths}
        return line[:-1] + end
    return b""


def in_plain_text(descr: Any) -> Any:
    """NumPy can't parse the `repr` of its own strings."""
    if isinstance(descr, list | tuple):
        return (list if isinstance(descr, list) else tuple)(map(in_plain_text, descr))
    return str.__str__(descr) if isinstance(descr, str) else descr


def holds_handles(dtype: Any) -> bool:
    """Its metadata may. A layout can't keep them alive."""
    return bool((dtype.kind == "V" or dtype.names or dtype.metadata) and _pickling.dump(dtype)[1])


def without_metadata(dtype: Any) -> Any:
    import numpy

    if dtype.subdtype:
        return numpy.dtype((without_metadata(dtype.base), dtype.shape))
    if dtype.names is None:
        return numpy.dtype(dtype.str)
    description = _pickling.fields_of(dtype)
    description["formats"] = list(map(without_metadata, description["formats"]))
    return numpy.dtype(description)


def describe_object(value: object) -> bytes:
    numpys = getattr(sys.modules.get("numpy"), "generic", ())
    mark = SCALAR if isinstance(value, (numbers.Number, numpys)) else b""
    return _native.describe_pickle() + (TEXT if not mark and isinstance(value, str) else mark)


def is_scalar(meta: bytes) -> bool:
    return _native.read_description(meta)[1] == SCALAR


def is_text(meta: bytes) -> bool:
    return _native.read_description(meta)[1] == TEXT


def layout(meta: bytes) -> Layout:
    return _shared_layout(meta) or _read_layout(meta)


@functools.lru_cache(1024)
def _shared_layout(meta: bytes) -> Layout | None:
    """None if it is pickled, as it may then be changed in place: fields can be renamed."""
    is_pickled = _native.read_description(meta)[1].startswith(pickle.PROTO)
    return None if is_pickled else _read_layout(meta)


def _read_layout(meta: bytes) -> Layout:
    array, rest = _native.read_description(meta)
    if not array:
        found = Layout(*_pickling.load(rest, [])) if rest not in (b"", SCALAR, TEXT) else Layout()
        return (
            found._replace(dtype=found.origin.numpys_dtype(found.dtype)) if found.origin else found
        )
    import numpy

    code, shape, fortran = array
    order: Literal["C", "F"] = "F" if fortran else "C"
    if rest.startswith(_foreign.MARK):
        origin = _foreign.Origin.read(rest)
        return Layout(tuple(shape), origin.numpys_dtype(numpy.dtype(code)), order, None, origin)
    dtype = _pickling.load(rest, [])[1] if rest else numpy.dtype(code)
    return Layout(tuple(shape), dtype, order)


def pack(value: Any) -> tuple[list[Any], list[Handle], bytes]:
    """The value's contiguous parts, the handles in it, and its meta."""
    if type(value) in (bytes, bytearray):
        return [value], [], b""
    if type(value) is memoryview or type(value) is pickle.PickleBuffer:
        return pack_view(memoryview(value))
    if not isinstance(value, _pickling.array_type() or ()):
        if _foreign.speaks_dlpack(type(value)) and (packed := pack_foreign(value)):
            return packed
        return *pack_pickle(value), describe_object(value)
    if numeric := _native.pack_numeric(value):
        return [numeric[0]], [], numeric[1]
    import numpy

    if holds_handles(value.dtype):
        return pack_pickled_array(value, value.shape, without_metadata(value.dtype))
    if _pickling.is_plainly_masked(value):
        return pack_masked(value)
    if type(value) not in (numpy.ndarray, numpy.memmap) or value.dtype.hasobject:
        if not value.dtype.hasobject and has_no_state(type(value)):
            return pack_subclass(value)
        return pack_pickled_array(value, value.shape, value.dtype)
    fortran = _pickling.in_fortran_order(value)
    return bytes_of(value, "F" if fortran else "C"), [], describe(value.shape, value.dtype, fortran)


def pack_view(view: memoryview) -> tuple[list[Any], list[Handle], bytes]:
    if not _buffers.is_bytes(view):
        return pack(_buffers.to_array(view))
    return [view.cast("B") if view.c_contiguous and view.nbytes else bytes(view)], [], b""


def pack_foreign(value: Any) -> tuple[list[Any], list[Handle], bytes] | None:
    if parts := _foreign.take_apart(value):
        elements, origin = parts
        if origin.library == "numpy":
            return pack(elements)
        fortran = _pickling.in_fortran_order(elements)
        meta = _native.describe_array(elements.dtype.str, elements.shape, fortran) + origin.mark()
        return bytes_of(elements, "F" if fortran else "C"), [], meta
    if isinstance(value, _foreign.loaded("torch", "Tensor")):
        return pack_pickled_tensor(value) if _foreign.is_dense(value) else None
    if (array := _foreign.exported(value)) is None:
        return None
    # No library can make it again from its elements, so only a pickle keeps the rest of it.
    if not _foreign.is_on_a_device(value):
        with _signals.suppress(pickle.PicklingError, TypeError):
            return pack_pickled_array(value, array.shape, array.dtype)
    return pack(_foreign.to_numpy(value))


def pack_pickled_tensor(tensor: Any) -> tuple[list[Any], list[Handle], bytes]:
    """One that is on a device, or can't be pickled, is kept as its elements, if it gives them."""
    dtype, origin = _foreign.dtype_and_origin(tensor)
    if _foreign.is_on_a_device(tensor) and not tensor.requires_grad:
        with contextlib.suppress(Refused):
            return pack(_foreign.to_numpy(tensor))
    with _signals.suppress(pickle.PicklingError, TypeError):
        return pack_pickled_array(tensor, tuple(tensor.shape), dtype, None, None, origin)
    return pack(_foreign.to_numpy(tensor))


def pack_pickled_array(value: Any, *layout: Any) -> tuple[list[Any], list[Handle], bytes]:
    return *pack_pickle(value), _native.describe_pickle() + _pickling.dump_layout(*layout)


def bytes_of(array: NDArray[Any], order: Literal["C", "F", "K"]) -> list[Any]:
    return [array.ravel(order).view("u1")] if array.nbytes else []


def pack_masked(value: Any) -> tuple[list[Any], list[Handle], bytes]:
    data, mask, fill_value, is_hard = _pickling.masked_parts(value)
    order: Literal["C", "F"] = "F" if _pickling.in_fortran_order(data) else "C"
    parts = bytes_of(data, order) + ([] if mask is None else bytes_of(mask, order))
    masking = Masking(order, None if mask is None else data.nbytes, fill_value, is_hard)
    meta = _native.describe_pickle() + _pickling.dump_layout(data.shape, data.dtype, None, masking)
    return parts, [], meta + npy_line(data.shape, data.dtype, order == "F")


def has_no_state(cls: type) -> bool:
    """Whether a pickle of an array of this subclass would have only its class and its elements."""
    plain = _pickling.array_type()
    return cls not in copyreg.dispatch_table and all(
        getattr(cls, name) is getattr(plain, name) for name in _pickling.PICKLING_METHODS
    )


def pack_subclass(value: Any) -> tuple[list[Any], list[Handle], bytes]:
    import numpy

    array = numpy.ndarray.view(value, numpy.ndarray)
    order: Literal["C", "F"] = "F" if _pickling.in_fortran_order(array) else "C"
    (pickled, handles), padding = pack_pickle(type(value)), bytes(-array.nbytes % ALIGNMENT)
    subclass = order, array.nbytes + len(padding)
    meta = _native.describe_pickle()
    meta += _pickling.dump_layout(array.shape, array.dtype, None, None, None, subclass)
    meta += npy_line(array.shape, array.dtype, order == "F", UNMASKED)
    return [*bytes_of(array, order), padding, *pickled], handles, meta


def pack_pickle(value: Any) -> tuple[list[Any], list[Handle]]:
    buffers: list[pickle.PickleBuffer] = []
    data, handles = _pickling.dump(value, buffers)
    pieces: list[Any] = [data, *(buffer.raw() for buffer in buffers)]
    parts = [struct.pack(f"<{len(pieces) + 1}Q", len(pieces), *map(len, pieces))]
    offset = len(parts[0])
    for piece in pieces:
        padding = -offset % ALIGNMENT
        parts += [bytes(padding), piece]
        offset += padding + len(piece)
    return parts, handles


def unpack(meta: bytes, buffer: Any, inner: list[Handle], writable: bool) -> Any:
    memory = buffer.writable() if writable else buffer
    if not meta:
        return memoryview(memory)
    shape, dtype, order, masking, origin, subclass = layout(meta)
    if order:
        memory = memory if origin else _pickling.safe_for_pivots(memory, shape, dtype, order)
        array = array_on(memory, shape, dtype, order)
        return _foreign.put_together(array, origin) if origin else array
    if masking:
        view = memoryview(memory)
        return masking.assemble(lambda at, of: array_on(view[at:], shape, of, masking.order), dtype)
    if subclass:
        order, start = subclass
        cls = unpack_pickle(buffer, inner, writable, start)
        return _pickling.array_type().__new__(cls, shape, dtype, memory, 0, None, order)
    value = unpack_pickle(buffer, inner, writable)
    if shape is not None and not writable and isinstance(value, _pickling.array_type()):
        value.flags.writeable = False
    return value


def unpack_pickle(buffer: Any, inner: list[Handle], writable: bool, start: int = 0) -> Any:
    view = memoryview(buffer)
    (count,) = struct.unpack_from("<Q", view, start)
    offset, pieces = start + 8 * (count + 1), []
    for length in struct.unpack_from(f"<{count}Q", view, start + 8):
        offset += -offset % ALIGNMENT
        pieces.append(memoryview(_native.Piece(buffer, offset, length, writable)))
        offset += length
    data, *buffers = pieces
    if not buffers:
        return _pickling.load(data, inner)
    # An object may need to write to its arrays as it is unpickled. Then all are copied, and it gets
    # a second try. The program may have kept the first's handles, so they stay unless both fail.
    spares, outer = list(map(Handle.__copy__, inner)), sys.exception()
    try:
        try:
            return _pickling.load(data, inner, buffers, drops=False)
        except Exception as error:
            if not may_be_from_a_write(error, outer) or _signals.is_from_a_handler(error):
                raise
        copies = list(map(bytearray, buffers))
        second, spares = spares, []
        return _pickling.load(data, second, copies)
    except BaseException:
        spares += inner
        raise
    finally:
        for handle in spares:
            handle.drop()


def may_be_from_a_write(error: Exception, outer: object) -> bool:
    """The words vary too much to go by, and a program may raise an error of its own for it."""
    errors = [each for each in (error, error.__context__) if each is not None and each is not outer]
    if any(isinstance(each, Error) for each in errors):
        return False
    return any(isinstance(each, READ_ONLY_ERRORS) for each in errors)


def array_on(buffer: Any, shape: tuple[int, ...], dtype: Any, order: Any) -> NDArray[Any]:
    import numpy

    return numpy.ndarray(shape, dtype, buffer, 0, None, order)


def fetch_numpys(handle: Handle, meta: bytes) -> Any:
    """An array as NumPy's, whatever library it came from."""
    shape, dtype, order, *_ = layout(meta)
    if order:
        memory = _pickling.safe_for_pivots(handle._fetch_bytes(), shape, dtype, order)
        return array_on(memory, shape, dtype, order)
    return _foreign.to_numpy(handle.fetch())


def as_array(handle: Handle, meta: bytes, dtype: Any, copy: bool | None) -> NDArray[Any]:
    import numpy

    wants_objects = dtype is not None and numpy.dtype(dtype).kind == "O"
    wants_objects = wants_objects and (not _is_vectorizing() or layout(meta).shape is None)
    if wants_objects:
        return _as_element(handle)

    def read() -> NDArray[Any]:
        if layout(meta).shape is None:
            way = "handle.fetch()" if meta else "numpy.frombuffer(handle.fetch(), dtype)"
            raise Refused(
                f"{handle.id} is not an array, so NumPy can't take its handle; use {way} for the "
                "value, or dtype=object for an array of handles"
            )
        array = _unmasked(handle, fetch_numpys(handle, meta))
        if copy is None:
            return numpy.asanyarray(array, dtype)
        return numpy.array(array, dtype, copy=copy, subok=True)

    return guarded_array(handle, meta, read)


def guarded_array(stored: object, meta: bytes, read: Callable[[], NDArray[Any]]) -> NDArray[Any]:
    """The `__array__` of a handle or a global array, whose errors no comparison can hide."""
    if _would_be_called_unequal(stored, meta):
        return _as_element(stored)
    try:
        return read()
    except Exception as error:
        if not _comparisons.would_hide_an_error():
            raise
        return _comparisons.raising(error, layout(meta).shape)


def _as_element(stored: object) -> NDArray[Any]:
    """NumPy asks each element of `array(handles, dtype=object)`, and keeps those of no shape."""
    import numpy

    element = numpy.empty((), object)
    element[()] = stored
    return element


def _would_be_called_unequal(stored: object, meta: bytes) -> bool:
    """NumPy can't read such an element from a list, and hides that. Its handle's `==` says so."""
    shape, dtype, *_ = layout(meta)
    readable_kinds = "bcUS" if isinstance(stored, Handle) else ""
    return shape == () and dtype.kind not in readable_kinds and _comparisons.compares_a_list()


def _is_vectorizing() -> bool:
    """`numpy.vectorize` makes objects of its arguments' elements, and later of its outputs."""
    frame: Any = sys._getframe(1).f_back  # What has called the handle's `__array__`, if anything.
    name = frame and frame.f_code.co_qualname.removesuffix(".<locals>.<listcomp>")
    return name == "vectorize._vectorize_call" and "outputs" not in frame.f_locals


def _unmasked(handle: Handle, array: Any) -> Any:
    """NumPy would look for a mask on the handle, and so compute with what lies under it."""
    import numpy

    if type(array) is numpy.ndarray or not numpy.ma.isMaskedArray(array):
        return array
    if hides_something(array):
        raise Refused(
            f"{handle.id} has masked elements, and NumPy can't see a mask through a handle; "
            "give it handle.fetch(), or handle.fetch().filled()"
        )
    return array.data


def hides_something(array: Any) -> bool:
    mask = _pickling.packed_mask(array)
    return mask is not None and any(part.any() for part in bytes_of(mask, "K"))


def mask_of(handle: Handle, meta: bytes) -> Any:
    shape, _, order, *_ = layout(meta)
    if shape is None or order:
        raise AttributeError(f"{handle.id} is not a masked array")
    import numpy

    array = handle.fetch()
    mask = array._mask
    # NumPy may reshape the data and not the mask. The data are refused if anything is hidden.
    return mask if hides_something(array) else numpy.ma.nomask


def summarize(meta: bytes, nbytes: int) -> str:
    """What a handle's `repr` says of its value."""
    shape, dtype, _, masking, *_ = layout(meta)
    kind = f"{dtype} array of shape {shape}" if shape is not None else "object" if meta else "bytes"
    power = min((len(str(nbytes)) - 1) // 3, 4)
    size = f"{nbytes / 1000**power:.1f} {' kMGT'[power]}B" if power else f"{nbytes} B"
    return f"{'masked ' if masking else ''}{kind}, {size}"


def as_dlpack(handle: Handle, meta: bytes, options: dict[str, Any] | None) -> Any:
    if not layout(meta).order:
        raise NoDLPack(f"{handle.id} is not a plain array, which is all DLPack can hold; use fetch")
    array, origin = fetch_numpys(handle, meta), layout(meta).origin
    exporter = _foreign.Exporter(array, origin.dtype if origin else array.dtype.name)
    return exporter.__dlpack__(**options or {})


def fetch_slab(handle: Handle, meta: bytes, index: Any, timeout: float | None) -> Any:
    if not meta:
        return fetch_bytes(handle, index, timeout)
    shape, dtype, order, masking, origin, _ = layout(meta)
    if shape is None:
        raise Refused(f"{handle.id} is neither bytes nor an array, so it has no parts; use fetch")
    ranges, then = _slabs.select(index, shape)
    if order:
        part = _slabs.fetch(handle, 0, (shape, dtype, order), ranges, timeout)
        return finish_part(part, then, origin)
    if not masking:
        return part_of_pickled(handle.fetch(timeout=timeout), index)
    deadline = _native.awake_seconds() + (math.inf if timeout is None else timeout)

    def read(start: int, dtype: Any) -> NDArray[Any]:
        stored = shape, dtype, masking.order
        return _slabs.fetch(handle, start, stored, ranges, deadline - _native.awake_seconds())

    return masking.assemble(read, dtype)[then]


def finish_part(elements: Any, then: tuple[Any, ...], origin: _foreign.Origin | None) -> Any:
    if not origin:
        return elements[then]
    # Other libraries give an array even for one element.
    then = then if ... in then else (*then, ...)
    return _foreign.put_together(elements[then], origin.of_part(then))


def part_of_pickled(whole: Any, index: Any) -> Any:
    array: Any = whole if hasattr(whole, "__getitem__") else _foreign.to_numpy(whole)
    return array[index]


def fetch_bytes(handle: Handle, index: Any, timeout: float | None) -> Any:
    if index is None or index is ... or isinstance(index, tuple):
        raise BadIndex(f"{handle.id} is bytes, so its index is one integer or one slice")
    (elements,), (then,) = _slabs.select(index, (handle.nbytes,))
    count = len(elements)
    start, step = elements.start if count else 0, elements.step if count > 1 else 1
    view = memoryview(handle._fetch_slab(start, 1, [(count, step)], timeout))
    return (view if len(view) == count else view[::step])[then]


def fetch_rows(
    handle: Handle, meta: bytes, start: int | None, stop: int | None, timeout: float | None
) -> Any:
    if meta and not layout(meta).shape:
        raise Refused(f"{handle.id} is neither bytes nor an array with rows; use fetch")
    return fetch_slab(handle, meta, slice(start, stop), timeout)
