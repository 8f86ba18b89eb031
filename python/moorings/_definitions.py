"""Pickles that include the definitions of the functions and classes that can't be imported.

Two rules are added to cloudpickle's.

- If the sender's main module has a class under its own name, and the receiver's has one under that
  name, the receiver's is used, just as with plain pickle. cloudpickle would give a forked worker a
  second class that fails `isinstance`. But it must take an instance's parts to mean the same.
- A definition fills in only a class that was made for it. cloudpickle would overwrite a class's
  methods and attributes when its instances came home.
"""

import copyreg
import enum
import hashlib
import sys
import threading
import types
import weakref
from collections.abc import Callable, Iterator
from typing import Any, TypeAlias

import cloudpickle
from cloudpickle.cloudpickle import _DYNAMIC_CLASS_TRACKER_BY_ID

from . import _pickling
from ._native import Collector, Handle

Name: TypeAlias = tuple[str, str, list[Any]] | None
"""A class's module, qualified name and `positions`, if the sender finds that very class by them."""

# The classes that this process has made from others' definitions.
_made_here: weakref.WeakSet[type] = weakref.WeakSet()
_making = threading.RLock()


class Pickler(cloudpickle.Pickler):
    def __init__(self, file: Any, buffer_callback: Any, collector: Collector) -> None:
        self.persistent_id = collector.persistent_id
        is_value = buffer_callback is not None
        self.reduce_array = _pickling.reduce_array if is_value else _pickling.reduce_masked
        super().__init__(file, 5, buffer_callback)

    def reducer_override(self, value: Any) -> Any:
        if (reduced := self.reduce_array(value)) is not NotImplemented:
            return reduced
        reduced = super().reducer_override(value)
        if reduced is NotImplemented or not isinstance(value, type) or len(reduced) < 6:
            return reduced
        make, arguments, state, _, _, fill = reduced
        claimed = value.__module__, value.__qualname__, positions(value)
        name = claimed if own_class(claimed) is value else None
        return own_or_new, (name, make, arguments), (name, fill, state), None, None, fill_if_new


def positions(cls: type) -> list[Any]:
    """What gives an instance's parts their meaning, where its pickle does not name them."""
    if issubclass(cls, enum.Enum):
        return [(name, outline(member._value_)) for name, member in cls.__members__.items()]
    if issubclass(cls, tuple):
        return list(getattr(cls, "_fields", ()))
    return list(getattr(cls, "__dataclass_fields__", ())) if hasattr(cls, "__slots__") else []


def outline(value: Any, within: tuple[int, ...] = ()) -> str:
    """A digest of what a pickle would carry, less the order of a set or a dict.

    `repr` would not do. It can hide a difference, and show one where there is none.
    """
    if id(value) in within:
        return str(within.index(id(value)))
    within += (id(value),)
    if type(value) in (type(None), bool, int, float, complex, str, bytes, bytearray):
        parts = [ascii(value)]
    elif isinstance(value, type | types.FunctionType | types.ModuleType):
        parts = [getattr(value, "__qualname__", value.__name__)]
    elif isinstance(value, enum.Enum):
        parts = [str(value._name_ or value._value_)]
    elif isinstance(value, Handle):
        parts = [value.id]
    elif isinstance(value, set | frozenset):
        parts = sorted(outline(item, within) for item in value)
    elif type(value) in (dict, types.MappingProxyType):
        parts = sorted(outline(item, within) for item in value.items())
    else:
        items = value if type(value) in (tuple, list) else pickled_parts(value)
        parts = [outline(item, within) for item in items]
    return hashlib.sha256(repr((type(value).__qualname__, parts)).encode()).hexdigest()


def pickled_parts(value: Any) -> list[Any]:
    reduce: Any = copyreg.dispatch_table.get(type(value))
    try:
        reduced = reduce(value) if reduce else value.__reduce_ex__(4)
    except Exception:
        return []
    if isinstance(reduced, str):
        return [reduced]
    return [list(part) if isinstance(part, Iterator) else part for part in reduced]


def own_class(name: Name) -> type | None:
    if name is None or name[0] not in ("__main__", "__mp_main__"):
        return None
    found: Any = sys.modules["__main__"]
    for part in name[1].split("."):
        found = getattr(found, part, None)
    return found if isinstance(found, type) and positions(found) == name[2] else None


def own_or_new(name: Name, make: Callable[..., type], arguments: Any) -> type:
    if (cls := own_class(name)) is not None:
        return cls
    with _making:
        # cloudpickle gives the same class again for a definition that it has met, by any route.
        is_new = arguments[-2] not in _DYNAMIC_CLASS_TRACKER_BY_ID
        cls = make(*arguments)
        if is_new:
            _made_here.add(cls)
    return cls


def fill_if_new(cls: type, definition: tuple[Name, Callable[[type, Any], object], Any]) -> None:
    name, fill, state = definition
    if cls in _made_here and cls is not own_class(name):
        fill(cls, state)
