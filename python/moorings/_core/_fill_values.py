"""A fill value as one element of a dtype. A float may be rounded, and all else must be exact."""

from __future__ import annotations

import numbers
from typing import TYPE_CHECKING, Any

from .. import _foreign
from ..errors import Refused
from . import _values

if TYPE_CHECKING:
    from numpy.typing import NDArray

# An x86 `longdouble` has this many bits after its point, and padding after this many bytes.
X87_FRACTION_BITS, X87_BYTES = 63, 10


def element(value: Any, dtype: Any) -> bytes | None:
    """Its bytes. Any padding is zero, since ranks compare them."""
    import numpy

    if value is None:
        return None
    place = numpy.zeros((), dtype)
    try:
        with numpy.errstate(all="raise", under="ignore"):
            if not dtype.hasobject and _fill(place, value):
                return place.tobytes()
    except Refused:
        raise
    except (TypeError, ValueError, ArithmeticError):
        pass
    raise Refused(
        f"the fill_value {value!r} is not an element of dtype {dtype}; "
        "give one that fits exactly, or a float that may be rounded to a float"
    )


def _fill(place: NDArray[Any], value: Any) -> bool:
    """Says whether it fits. As in NumPy, one number may stand for every field."""
    import numpy

    names = place.dtype.names
    if isinstance(value, list | tuple):
        if place.ndim and not (names and isinstance(value, tuple)):
            return _fill_rows(place, value)
        pairs = zip(names or (), value, strict=True)
        return names is not None and all(_fill(place[name], each) for name, each in pairs)
    # Through `asm8`, the times of pandas keep their nanoseconds.
    given = _foreign.to_numpy(getattr(value, "asm8", value))
    if _values.hides_something(given):
        raise Refused("a gap can't be masked; give a fill_value such as NaN, and mask that")
    if place.ndim or given.ndim:
        given = numpy.broadcast_to(given, place.shape)
        return all(_fill(place[(*at, ...)], given[at]) for at in numpy.ndindex(place.shape))
    if (fields := given.dtype.names) is not None:
        # Fields go by their order, which must not take one for another that has its name.
        pairs = zip(names or (), fields, strict=True)
        return all(
            (to == of or to not in fields) and _fill(place[to], given[of]) for to, of in pairs
        )
    if names is not None:
        return all(_fill(place[name], given) for name in names)
    if place.dtype.kind in "mM":
        return _fill_time(place, given)
    if place.dtype.type is numpy.void:
        place[...] = given
        return place.tobytes().rstrip(b"\0") == given.tobytes().rstrip(b"\0")
    if place.dtype.kind in "SU":
        place[...] = given
        whole = given.astype(place.dtype.kind) if given.dtype.kind in "SU" else given
        return bool(place.item() == whole.item())
    return given.dtype.kind not in "mM" and _fill_number(place, given.item())


def _fill_rows(place: NDArray[Any], rows: Any) -> bool:
    """For a field that is an array."""
    import numpy

    if not place.dtype.names:
        rows = numpy.broadcast_to(numpy.array(rows, object), place.shape)
    return len(rows) == len(place) and all(_fill(place[n, ...], it) for n, it in enumerate(rows))


def _fill_number(place: NDArray[Any], number: Any) -> bool:
    import numpy

    if isinstance(place.item(), int):
        place[...] = number
        return bool(place.item() == number)
    if isinstance(number, str | bytes):
        number = complex(number if isinstance(number, str) else number.decode())
    if place.dtype.kind != "c":
        if getattr(number, "imag", 0):
            return False
        number = getattr(number, "real", number)
    place[...] = number
    # Ranks compare bytes, and a NaN's sign depends on how it was made.
    for part in (place.real, place.imag) if place.dtype.kind == "c" else (place,):
        if part != part:
            part[...] = abs(part.item())
    if place.dtype.char in "gG" and numpy.finfo("g").nmant == X87_FRACTION_BITS:
        parts = place.reshape(1).view("u1").reshape(-1, numpy.dtype("g").itemsize)
        parts[:, :: 1 if place.dtype.isnative else -1][:, X87_BYTES:] = 0
    held = place.item()
    if isinstance(number, numbers.Integral):
        return int(held.real) == int(number)
    if place.dtype.itemsize == 1 and _saturates(place, number):
        return False
    return _is_rounding(held.real, number.real) and _is_rounding(held.imag, number.imag)


def _saturates(place: NDArray[Any], number: Any) -> bool:
    """Whether it is so far beyond a float of one byte that any with an infinity would overflow."""
    import numpy

    with numpy.errstate(all="ignore"):
        every = numpy.arange(256, dtype="u1").view(place.dtype).astype(float)
    *_, below, largest = numpy.unique(every[numpy.isfinite(every)])
    return bool(largest + (largest - below) / 2 <= abs(float(number)) != abs(place.item()))


def _is_rounding(held: Any, given: Any) -> bool:
    """The smallest floats have no infinity or NaN, and take their largest number for those."""
    if held == given or given != given or held != held:
        return bool((given != given) == (held != held))
    return bool(abs(held - type(held)(given)) <= max(min(abs(held), abs(given)), 1) / 2)


def _fill_time(place: NDArray[Any], given: NDArray[Any]) -> bool:
    import numpy

    if given.dtype.kind in "iu":
        return _fill_number(place.view(place.dtype.byteorder + "i8"), given.item())
    if given.dtype.kind in "OSU":
        given = numpy.array(given.item(), place.dtype.kind + "8")  # In a unit of its own.
    if given.dtype.kind in "mM" and numpy.isnat(given):
        place[...] = "NaT"
        return True
    if given.dtype.kind != place.dtype.kind:
        return False
    place[...] = given
    has_no_unit = numpy.datetime_data(given.dtype)[0] == "generic"
    return has_no_unit or bool(place.astype(given.dtype) == given)
