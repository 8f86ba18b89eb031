"""Lets NumPy 1 read the pickles of NumPy 2, which name modules that it does not have."""

import functools
import importlib.machinery
import importlib.util
import pickle
import sys
from typing import Any

from ..errors import Refused

MOVED = {"numpy.rec": "numpy", "numpy.char": "numpy"}


@functools.cache
def is_installed() -> bool:
    """This imports nothing, since most pickles have no array in them."""
    if version := getattr(sys.modules.get("numpy"), "__version__", None):
        return bool(version.startswith("1."))
    numpy = importlib.util.find_spec("numpy")
    folders = numpy and numpy.submodule_search_locations
    return bool(folders) and not importlib.machinery.PathFinder.find_spec("rec", folders or [])


class Unpickler(pickle.Unpickler):
    __slots__ = ("persistent_load",)

    def find_class(self, module: str, name: str) -> Any:
        if module.startswith("numpy._core."):
            if name == "_frombuffer":
                return from_buffer
            if "stringdtype" in name:
                raise Refused("this has an array of StringDType, which needs NumPy 2 to be read")
            module = module.replace("_core", "core", 1)
        return super().find_class(MOVED.get(module, module), name)


def from_buffer(buffer: Any, dtype: Any, shape: Any, order: Any, axes: Any = None) -> Any:
    import numpy

    flat = numpy.frombuffer(buffer, dtype)
    return flat.reshape(shape).transpose(axes) if axes else flat.reshape(shape, order=order)
