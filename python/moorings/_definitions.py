"""Pickles that include the definitions of the functions and classes that can't be imported.

One rule is added to cloudpickle's: if the receiver's main module has a class of the same name, that
is used, untouched, just as with plain pickle. cloudpickle would give a forked worker a second class
that fails `isinstance`, and would overwrite a notebook's methods when its instances came home.
"""

import sys
from collections.abc import Callable
from typing import Any

import cloudpickle

from . import _pickling
from ._native import Collector


class Pickler(cloudpickle.Pickler):
    def __init__(self, file: Any, buffer_callback: Any, collector: Collector) -> None:
        self.persistent_id = collector.persistent_id
        self.is_value = buffer_callback is not None
        super().__init__(file, 5, buffer_callback)

    def reducer_override(self, value: Any) -> Any:
        if self.is_value and (reduced := _pickling.reduce_array(value)) is not NotImplemented:
            return reduced
        reduced = super().reducer_override(value)
        if reduced is NotImplemented or not isinstance(value, type) or len(reduced) < 6:
            return reduced
        make, arguments, state, _, _, fill = reduced
        name = value.__module__, value.__qualname__
        return own_or_new, (name, make, arguments), (fill, state), None, None, fill_if_new


def own_class(module: str, qualname: str) -> type | None:
    if module not in ("__main__", "__mp_main__"):
        return None
    found: Any = sys.modules["__main__"]
    for name in qualname.split("."):
        found = getattr(found, name, None)
    return found if isinstance(found, type) else None


def own_or_new(name: tuple[str, str], make: Callable[..., type], arguments: Any) -> type:
    return own_class(*name) or make(*arguments)


def fill_if_new(cls: type, definition: tuple[Callable[[type, Any], object], Any]) -> None:
    fill, state = definition
    if cls is not own_class(cls.__module__, cls.__qualname__):
        fill(cls, state)
