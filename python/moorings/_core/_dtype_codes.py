"""A dtype as text, for a step's fields, whose values do not describe them. Saves have such text."""

from __future__ import annotations

import ast
from typing import Any


def code_of(dtype: Any) -> str | None:
    """NumPy's own code, or for records the `repr` of a dict. None if neither would say all."""
    try:
        described = _described(dtype)
    except TypeError:
        return None
    return described if isinstance(described, str) else ascii(described)


def dtype_of(code: str) -> Any:
    import numpy

    return numpy.dtype(ast.literal_eval(code) if code.startswith("{") else code)


def _described(dtype: Any) -> Any:
    """Plain data that `numpy.dtype` takes."""
    import numpy

    if dtype.metadata:
        raise TypeError
    if dtype.subdtype:
        return _described(dtype.base), dtype.shape
    if dtype.names is None:
        # Another library's type, such as `bfloat16`, has the code of mere bytes.
        if dtype.kind not in "biufcmMSU" and dtype.type is not numpy.void:
            raise TypeError
        return dtype.str
    fields = [(*dtype.fields[name], None) for name in dtype.names]
    return {
        # NumPy can't parse the `repr` of its own strings, and a title that is no text is refused.
        "names": [*map(str.__str__, dtype.names)],
        "formats": [_described(field[0]) for field in fields],
        "offsets": [field[1] for field in fields],
        "titles": [None if field[2] is None else str.__str__(field[2]) for field in fields],
        "itemsize": dtype.itemsize,
    }
