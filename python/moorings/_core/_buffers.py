"""A `memoryview` keeps its format and its shape, of which cloudpickle would keep neither."""

from typing import Any

from ..errors import Refused


def is_bytes(view: memoryview) -> bool:
    return view.ndim == 1 and view.format.lstrip("@=<>!") in ("B", "c")


def to_array(view: memoryview) -> Any:
    import numpy

    try:
        return numpy.asarray(view)
    except (ValueError, RuntimeError, NotImplementedError) as error:
        raise Refused(
            f"NumPy can't read a memoryview of format {view.format!r} ({error}); use bytes(view)"
        ) from None


def reduce(view: memoryview) -> Any:
    return (bytes, (bytes(view),)) if is_bytes(view) else (memoryview, (to_array(view),))
