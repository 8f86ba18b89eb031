"""NumPy's basic indexing, as a slab of a value's bytes and a view of what arrives.

A slab only ascends and drops no axis. So an index is split in two: the elements to fetch along
each axis, and an index of those that reverses, drops and adds axes as the original would.
"""

from __future__ import annotations

import math
import operator
from typing import TYPE_CHECKING, Any, Literal, NamedTuple

from .._native import has_spare_mapping
from .._pickling import may_be_pivots, private_if_pivots
from ..errors import BadIndex

if TYPE_CHECKING:
    from numpy.typing import NDArray

    from .._native import Handle


class Selection(NamedTuple):
    ranges: list[range]
    """One for each axis, ascending."""
    then: tuple[Any, ...]


def select(index: Any, shape: tuple[int, ...]) -> Selection:
    parts = index if isinstance(index, tuple) else (index,)
    ellipses = sum(part is ... for part in parts)
    indexed = sum(part is not None for part in parts) - ellipses
    if ellipses > 1:
        raise BadIndex("an index can have only one ellipsis")
    if indexed > len(shape):
        raise BadIndex(f"too many indices: {indexed} for an array of shape {shape}")
    ranges: list[range] = []
    then: list[Any] = []
    for part in parts:
        axis = len(ranges)
        if part is ...:
            ranges += map(range, shape[axis : axis + len(shape) - indexed])
        elif isinstance(part, slice):
            elements = _elements_of(part, shape[axis])
            part = slice(None, None, 1 if elements.step > 0 else -1)
            ranges.append(elements[part])
        elif part is not None:
            position = _position_of(part, axis, shape[axis])
            ranges.append(range(position, position + 1))
            part = 0
        then.append(part)
    ranges += map(range, shape[len(ranges) :])
    return Selection(ranges, tuple(then))


def _elements_of(part: slice, length: int) -> range:
    try:
        return range(length)[part]
    except (TypeError, ValueError) as error:
        raise BadIndex(f"{part} is no index: {error}") from None


def _is_mask_or_list(part: Any) -> bool:
    """`True`, and any tensor of one element, would pass for an integer."""
    if type(part) is int:
        return False
    is_mask = str(getattr(part, "dtype", "")).endswith(("bool", "torch.uint8"))
    return is_mask or isinstance(part, bool) or bool(getattr(part, "ndim", 0))


def _position_of(part: Any, axis: int, length: int) -> int:
    try:
        position = None if _is_mask_or_list(part) else operator.index(part)
    except TypeError:
        position = None
    if position is None:
        raise BadIndex(
            "a handle takes only integers, slices, `...` and None as an index, and not "
            f"{type(part).__name__}; slice the region that you need and index that, "
            "or use handle.fetch()[index]"
        )
    if not -length <= position < length:
        raise BadIndex(f"index {position} is out of bounds for axis {axis} with size {length}")
    return position % length


def fetch(
    handle: Handle,
    start: int,
    stored: tuple[tuple[int, ...], Any, str],
    ranges: list[range],
    timeout: float | None,
) -> NDArray[Any]:
    """Part of the array with this shape, dtype and order that lies at byte `start` of a value."""
    import numpy

    shape, dtype, order = stored
    fastest_first = slice(None, None, 1 if order == "F" else -1)
    counts, strides, stride = [len(each) for each in ranges], [], dtype.itemsize
    for length, elements in zip(shape[fastest_first], ranges[fastest_first], strict=True):
        start += elements.start * stride
        strides.append(stride * (elements.step if len(elements) > 1 else 1))
        stride *= length
    if not all(counts):
        # Even so, a handle that has been dropped must say so, and the strides must tell the order.
        nothing: Any = handle._fetch_slab(0, 0, [], timeout)
        return numpy.ndarray(counts, dtype, nothing, strides=strides[fastest_first])
    axes = list(zip(counts[fastest_first], strides, strict=True))
    buffer: Any = handle._fetch_slab(start, dtype.itemsize, axes, timeout)
    packing: Literal["C", "F"] = "F" if order == "F" else "C"
    has_gaps = memoryview(buffer).nbytes != math.prod(counts) * dtype.itemsize
    if has_gaps and may_be_pivots(buffer, counts, dtype, order) and not has_spare_mapping():
        # A private view would copy the gaps too, which for a column are the whole value.
        part = numpy.ndarray(counts, dtype, buffer, strides=strides[fastest_first])
        return numpy.ndarray(counts, dtype, part.tobytes(packing), order=packing)
    buffer = private_if_pivots(buffer, counts, dtype, order)
    if not has_gaps:
        return numpy.ndarray(counts, dtype, buffer, order=packing)
    return numpy.ndarray(counts, dtype, buffer, strides=strides[fastest_first])
