"""`fetch_parts`: where in the caller's arrays the elements of each index go."""

from __future__ import annotations

import sys
from typing import TYPE_CHECKING, Any

from .. import _foreign, _native
from ..errors import BadIndex, Refused
from . import _slabs, _values

if TYPE_CHECKING:
    from collections.abc import Callable, Iterable, Sequence

    from numpy.typing import NDArray

    from .._native import Handle


class Deadline:
    """Call it for the time that is left."""

    def __init__(self, timeout: float | None) -> None:
        self.at = None if timeout is None else _native.awake_seconds() + timeout

    def __call__(self) -> float | None:
        return None if self.at is None else self.at - _native.awake_seconds()


def check_out(out: Any, shape: tuple[int, ...], dtype: Any) -> None:
    import numpy

    if not isinstance(out, numpy.ndarray):
        raise Refused(f"`out` must be a NumPy array, and not a {type(out).__name__}")
    if not out.flags.writeable:
        raise Refused("`out` is read-only; give an array that can be written")
    if out.shape != shape:
        raise Refused(f"`out` has shape {out.shape}, and what is to fill it has {shape}")
    if out.dtype != dtype:
        raise Refused(f"`out` has dtype {out.dtype}, and what is to fill it has {dtype}")


def new_array(shape: Sequence[int], dtype: Any, order: Any) -> NDArray[Any]:
    """Like `numpy.empty`, but its strides tell its order even if it has no elements."""
    import numpy

    array = numpy.empty(shape, dtype, order)
    if array.size:
        return array
    fastest_first = slice(None, None, 1 if order == "F" else -1)
    strides = [array.itemsize]
    for length in shape[fastest_first][:-1]:
        strides.append(min(strides[-1] * max(length, 2), sys.maxsize))
    return numpy.ndarray(shape, dtype, bytearray(), strides=strides[fastest_first])


def place_for(selection: _slabs.Selection, dtype: Any, order: Any, out: Any) -> NDArray[Any]:
    """A new array, or a view of `out`, that has every axis of the selection, and ascends."""
    import numpy

    counts, then = [*map(len, selection.ranges)], selection.then
    if out is None:
        return new_array(counts, dtype, order)
    then = then if ... in then else (*then, ...)
    check_out(out, numpy.ndarray(counts, "u1", b"0", 0, [0] * len(counts))[then].shape, dtype)
    if hasattr(out, "_mask"):
        raise Refused("`out` has a mask, which would be left as it is; give `out.data`")
    undoing = (0 if part is None else None if part == 0 else part for part in then)
    return numpy.asarray(out)[tuple(undoing)]


class Parts:
    """Run `native`, and then give `results` the values of `whole`."""

    def __init__(self, parts: list[tuple[Handle, Any]], out: Iterable[Any] | None) -> None:
        outs = [None] * len(parts) if out is None else list(out)
        if len(outs) != len(parts):
            raise Refused(f"`out` has {len(outs)} arrays, for {len(parts)} parts")
        self.native = _native.Reading()
        self.whole: list[Any] = []
        """The arrays that are pickled, of which no part can be read alone."""
        self._finishers = [self._add(*part, into) for part, into in zip(parts, outs, strict=True)]

    def results(self, values: list[Any]) -> list[Any]:
        return [finish(values) for finish in self._finishers]

    def _add(self, handle: Handle, index: Any, out: Any) -> Callable[[list[Any]], Any]:
        import numpy

        if not isinstance(handle, _native.Handle):
            raise TypeError(f"a part is a handle and an index, and not a {type(handle).__name__}")
        if meta := handle._meta:
            layout = _values.layout(meta)
        elif index is None or index is ... or isinstance(index, tuple):
            raise BadIndex(f"{handle.id} is bytes, so its index is one integer or one slice")
        else:
            layout = _values.Layout((handle.nbytes,), numpy.dtype("u1"), "C")
        if layout.shape is None:
            raise Refused(f"{handle.id} is neither bytes nor an array, so it has no parts")
        selection = _slabs.select(index, layout.shape)
        masking, then = layout.masking, selection.then

        def read(start: int, dtype: Any, order: Any) -> NDArray[Any]:
            place = place_for(selection, dtype, order, out)
            self.native.add(handle, (start, layout.shape, order), selection.ranges, place)
            return place

        if layout.order:
            place = read(0, layout.dtype, layout.order)
            if out is not None:
                return lambda _: out
            if not meta:
                return lambda _: place.data[then[0]]
            return lambda _: place[then]
        if out is not None:
            raise Refused(f"{handle.id} is masked or pickled, so give None as its `out`")
        if masking:
            masked = masking.assemble(lambda at, of: read(at, of, masking.order), layout.dtype)
            return lambda _: masked[then]
        number = len(self.whole)
        self.whole.append(handle)
        return lambda values: _foreign.to_numpy(values[number])[index]
