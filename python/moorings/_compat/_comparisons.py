"""NumPy's `array_equal` and `array_equiv` say False if an operand's `__array__` raises anything.

So they are given an array whose elements raise the error once they are compared.
"""

import contextlib
import sys
from collections.abc import Callable
from types import FrameType
from typing import Any, NoReturn


class Incomparable:
    def __init__(self, error: Exception) -> None:
        self.error = error

    def __eq__(self, other: object) -> NoReturn:
        raise vars(self).pop("error")  # Kept here, it would be in a cycle with its traceback.


def _comparison() -> FrameType | None:
    """The frame of either function, if that is what has called this package, or xarray."""
    frame: FrameType | None = sys._getframe().f_back
    while frame and frame.f_globals.get("__name__", "").startswith(("moorings.", "xarray.")):
        frame = frame.f_back
    if frame and frame.f_code.co_name in ("array_equal", "array_equiv"):
        return frame if frame.f_globals.get("__name__", "").endswith("core.numeric") else None
    return None


def would_hide_an_error() -> bool:
    return _comparison() is not None


def compares_a_list() -> bool:
    frame = _comparison()
    return bool(frame and any(isinstance(frame.f_locals[it], list | tuple) for it in ("a1", "a2")))


def _depth(nest: Any) -> int:
    return 1 + _depth(nest[0]) if isinstance(nest, list | tuple) and nest else 0


def raising(error: Exception, shape: tuple[int, ...] | None) -> Any:
    """Where the value's shape is not known, it has what the other operand has in its place."""
    import numpy

    frame: Any = _comparison()
    operands = frame.f_locals["a1"], frame.f_locals["a2"]
    for own, other in operands, operands[::-1]:
        if shape is None:
            with contextlib.suppress(Exception):
                shape = numpy.shape(other)[_depth(own) :]
    return numpy.broadcast_to(numpy.array(Incomparable(error)), shape or ())


def array_of(load: Callable[[], Any], dtype: Any, copy: bool | None) -> Any:
    """The `__array__` of a stand-in for a handle."""
    try:
        return load().__array__(dtype, copy)
    except Exception as error:
        if not would_hide_an_error():
            raise
        return raising(error, None)
