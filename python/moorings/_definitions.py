"""Pickles that include the definitions of the functions and classes that can't be imported.

Two rules are added to cloudpickle's.

- If the sender's main module has a class under its own name, and the receiver's has one under that
  name, the receiver's is used, just as with plain pickle. cloudpickle would give a forked worker a
  second class that fails `isinstance`.
- A definition fills in only a class that was made for it. cloudpickle would overwrite a class's
  methods and attributes when its instances came home.
"""

import sys
import weakref
from collections.abc import Callable
from typing import Any, TypeAlias

import cloudpickle

from . import _pickling
from ._native import Collector

Name: TypeAlias = tuple[str, str] | None
"""A class's module and qualified name, if the sender finds that very class by them."""

# The classes whose definitions this process has sent, and those that it has made from others'.
_defined_here: weakref.WeakSet[type] = weakref.WeakSet()
_made_here: weakref.WeakSet[type] = weakref.WeakSet()


class Pickler(cloudpickle.Pickler):
    def __init__(self, file: Any, buffer_callback: Any, collector: Collector) -> None:
        self.persistent_id = collector.persistent_id
        is_value = buffer_callback is not None
        self.reduce_array = _pickling.reduce_array if is_value else _pickling.reduce_masked_table
        super().__init__(file, 5, buffer_callback)

    def reducer_override(self, value: Any) -> Any:
        if (reduced := self.reduce_array(value)) is not NotImplemented:
            return reduced
        reduced = super().reducer_override(value)
        if reduced is NotImplemented or not isinstance(value, type) or len(reduced) < 6:
            return reduced
        make, arguments, state, _, _, fill = reduced
        if value not in _made_here:
            _defined_here.add(value)
        claimed = value.__module__, value.__qualname__
        name = claimed if own_class(claimed) is value else None
        return own_or_new, (name, make, arguments), (name, fill, state), None, None, fill_if_new


def own_class(name: Name) -> type | None:
    if name is None or name[0] not in ("__main__", "__mp_main__"):
        return None
    found: Any = sys.modules["__main__"]
    for part in name[1].split("."):
        found = getattr(found, part, None)
    return found if isinstance(found, type) else None


def own_or_new(name: Name, make: Callable[..., type], arguments: Any) -> type:
    if (cls := own_class(name)) is None:
        # cloudpickle gives the same class again for a definition that has been here before.
        cls = make(*arguments)
        if cls not in _defined_here:
            _made_here.add(cls)
    return cls


def fill_if_new(cls: type, definition: tuple[Name, Callable[[type, Any], object], Any]) -> None:
    name, fill, state = definition
    if cls in _made_here and cls is not own_class(name):
        fill(cls, state)
