"""A handle never silently passes for its elements, and nor does a global array.

Where NumPy wants one element, as in a list or in `flags[i] = handle`, it calls `bool`, `str` or
`complex` on the handle itself. A handle to an array of no dimensions then gives its element, and
one to any other single element has no truth. A handle has no `__int__` or `__float__`, since pandas
would then take it for a scalar.
"""

from __future__ import annotations

import datetime
import math
import numbers
from typing import TYPE_CHECKING, Any

from . import _comparisons
from ._native import Handle
from ._pickling import pickling_module
from ._values import is_scalar, layout
from .errors import Refused

if TYPE_CHECKING:
    from ._global_array import GlobalArray


def convert(handle: Handle | GlobalArray, meta: bytes, kind: type) -> Any:
    """None if the handle answers for itself."""
    if kind is str and pickling_module() == "distributed.utils":
        # Dask measures the text of a task's exception, where nobody would catch an error.
        return None
    shape = layout(meta).shape
    if shape == ():
        return _only_element(handle, kind)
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


def _only_element(handle: Handle | GlobalArray, kind: type) -> Any:
    import numpy

    array = numpy.asarray(handle)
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
