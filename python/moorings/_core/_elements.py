"""A handle never silently passes for its elements, and nor does a global array.

Where NumPy wants one element, as in a list or in `flags[i] = handle`, it calls `bool`, `str` or
`complex` on the handle itself. A handle to an array of no dimensions then gives its element, and
one to any other single element has no truth. One to a scalar or a text gives its text. A handle
has no `__int__` or `__float__`, since pandas would then take it for a scalar.
"""

from __future__ import annotations

import datetime
import math
import numbers
from typing import TYPE_CHECKING, Any, NoReturn

from .._compat import _comparisons
from .._native import Handle
from .._pickling import pickling_module
from ..errors import HandleDropped, Refused
from ._values import is_scalar, is_text, layout

if TYPE_CHECKING:
    from .._global_array import GlobalArray

# The kinds of dtype that have an element which is unequal to itself, or may hold one.
KINDS_WITH_NAN = "fcmMOVT"


def convert(handle: Handle | GlobalArray, meta: bytes, kind: type) -> Any:
    """None if the handle answers for itself."""
    if kind is str and pickling_module() == "distributed.utils":
        # Dask measures the text of a task's exception, where nobody would catch an error.
        return None
    shape = layout(meta).shape
    if shape == ():
        return _convert_array(handle, handle, kind)
    if kind is str and isinstance(handle, Handle) and (is_scalar(meta) or is_text(meta)):
        element = handle.fetch()
        return _convert_array(handle, element, str) if isinstance(element, bytes) else str(element)
    if kind is bool and (is_scalar(meta) if shape is None else math.prod(shape) == 1):
        name, read = _words_for(handle)
        raise TypeError(
            f"{name} holds a single element, so it is neither true nor false; "
            f"test {read}, or write `is not None`"
        )
    return None


def _words_for(handle: Handle | GlobalArray) -> tuple[str, str]:
    """What an error calls it, and how to read it."""
    if isinstance(handle, Handle):
        return f"the handle to {handle.id}", "handle.fetch()"
    return "this global array", "g[...]"


def _convert_array(handle: Handle | GlobalArray, elements: Any, kind: type) -> Any:
    import numpy

    array = numpy.asarray(elements)
    dtype = array.dtype
    if kind is bool and dtype.kind != "V":
        return bool(array)
    if kind is str and dtype.kind == "S" and array.item().isascii():
        return array.item().decode()
    if kind is str and dtype.kind not in "SV":
        return str(array[()])
    if kind is complex and dtype.kind in "biufcU" and dtype.char not in "gG":
        return complex(array.item())
    name, read = _words_for(handle)
    raise Refused(f"no {kind.__name__} can stand for the {dtype} of {name}; use {read}")


def compare(
    meta: bytes, other: object, name: str = "a handle", read: str = "handle.fetch()"
) -> Any:
    """`==` or `!=` of a handle and something that is no handle."""
    if not _is_numpys(other) and _may_mean_elements(meta, other):
        kind = "number" if isinstance(other, numbers.Number) else type(other).__name__
        raise TypeError(
            f"{name} can't be compared with this {kind}, since it does not "
            f"stand for its elements; compare {read}"
        )
    return NotImplemented  # NumPy's own arrays and numbers go on to fetch it.


def compare_with_itself(
    stored: Any, meta: bytes, name: str = "a handle", read: str = "handle.fetch()"
) -> Any:
    """`x == x` may ask whether it is the same value, or which of its elements are no NaN."""
    advice = f"{name} is compared with itself, which says nothing of its elements"
    advice += f"; compare {read}, or write `is`"
    shape, dtype, *_ = layout(meta)
    if shape is not None and math.prod(shape) != 1:
        return Sameness(True, advice)
    if not is_scalar(meta) and (shape is None or dtype.kind not in KINDS_WITH_NAN):
        return True
    try:
        element = stored.fetch() if shape is None else stored[...]
    except HandleDropped:  # It has no element, and may yet have to be taken out of a list.
        return True
    if element != element:
        raise TypeError(f"the element is not a number, and {advice}")
    return True


class Sameness:
    """The truth of `handle == handle` for an array. It can't be taken for a mask."""

    def __init__(self, truth: bool, advice: str) -> None:
        self._truth, self._advice = truth, advice

    def __bool__(self) -> bool:
        return self._truth

    def __eq__(self, other: object) -> Any:
        return other == self._truth if isinstance(other, int | Sameness) else NotImplemented

    def __hash__(self) -> NoReturn:
        """pandas would take a column of these for the labels 0 and 1, and not for a mask."""
        raise TypeError(self._advice)

    def __radd__(self, count: object) -> Any:
        """For `sum(each == handle for each in handles)`."""
        return count + self._truth if isinstance(count, int) else NotImplemented

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> NoReturn:
        raise TypeError(self._advice)

    def __repr__(self) -> str:
        return repr(self._truth)


def negate(answer: Any) -> Any:
    """`!=` from `==`. Python's own way would keep only the truth of a `Sameness`."""
    if type(answer) is Sameness:
        return Sameness(not answer, answer._advice)
    return answer if answer is NotImplemented else not answer


def check_unequal(meta: bytes) -> None:
    """Of two handles to different values, whose single elements NumPy may mean to compare."""
    if _comparisons.would_hide_an_error() and (is_scalar(meta) or layout(meta).shape == ()):
        raise TypeError(
            "NumPy would compare these handles, and not their single elements; "
            "compare what fetch() returns"
        )


def _is_numpys(value: object) -> bool:
    return not isinstance(value, str | bytes) and type(value).__module__.startswith("numpy")


def _may_mean_elements(meta: bytes, other: object) -> bool:
    if isinstance(other, numbers.Number):
        return True
    if isinstance(other, str | bytes):
        return _kind(meta) in ("U", "S", "T", "O")
    if isinstance(other, datetime.date | datetime.timedelta):
        return _kind(meta) in ("M", "m", "O")
    if isinstance(other, list | tuple | range) and other and _kind(meta):
        return all(_is_numpys(each) or _may_mean_elements(meta, each) for each in other)
    return False


def _kind(meta: bytes) -> str | None:
    dtype = layout(meta).dtype
    return None if dtype is None else dtype.kind
