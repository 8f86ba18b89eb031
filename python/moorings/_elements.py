"""A handle to an array of no dimensions stands for its element in `bool`, `str` and `complex`.

Where NumPy wants one element, as in a list or in `flags[i] = handle`, it calls those on the handle
itself. A handle has no `__int__` or `__float__`, since pandas would then take it for a scalar.
"""

from typing import Any

from ._native import Handle
from .errors import Refused


def convert(handle: Handle, kind: type) -> Any:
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
    raise Refused(
        f"no {kind.__name__} can stand for the {dtype} in {handle.id}; use handle.fetch()"
    )
