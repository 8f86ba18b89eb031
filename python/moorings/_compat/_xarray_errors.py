"""`numpy.array_equal` hides no error of ours that comes through xarray.

xarray's decoders and Dask wrap stored arrays in their own, and may read them in other threads or
processes. So the outermost `__array__` is the only one that every such error passes.
"""

import functools
import sys
from typing import Any

from ..errors import Error
from . import _comparisons


def guard() -> None:
    """It imports nothing, since no array can be inside xarray's before that has been imported."""
    if cls := getattr(sys.modules.get("xarray.core.common"), "AbstractArray", None):
        _guard(cls)


@functools.cache
def _guard(cls: Any) -> None:
    plain = cls.__array__

    @functools.wraps(plain)
    def guarded(self: Any, *arguments: Any, **options: Any) -> Any:
        try:
            return plain(self, *arguments, **options)
        except Error as error:
            if not _comparisons.would_hide_an_error():
                raise
            return _comparisons.raising(error, self.shape)

    cls.__array__ = guarded
