"""Pickles that include the definitions of the functions and classes that can't be imported.

Class identity is cloudpickle's: a process has one copy of a class, and the latest load fills it in.
Four rules are added.

- If the sender's main module has a class under its own name, and the receiver's has a matching one,
  the receiver's is used, as with plain pickle. cloudpickle would give a forked worker a second
  class that fails `isinstance`.
- A load never changes a class that this process defined. cloudpickle would overwrite its methods
  and attributes when its instances came home.
- A script's own function is the receiver's, if that has one of the same name and code. But where a
  copied function has it as a global, it is copied too, like the other globals.
- A definition names its Python, and any other minor version refuses it. Its bytecode would crash.
"""

import functools
import os
import pickle
import sys
import threading
import types
import weakref
from collections.abc import Callable
from typing import Any

import cloudpickle
from cloudpickle.cloudpickle import (
    _DYNAMIC_CLASS_TRACKER_BY_CLASS,
    _DYNAMIC_CLASS_TRACKER_BY_ID,
    _make_skeleton_enum,
)

from . import _pickling
from ._compat import _lazy
from ._core import _notebook, _signals
from ._namesakes import (
    CACHED,
    MAIN,
    Name,
    attributes_of,
    class_of,
    code_of,
    in_main,
    own_class,
    positions,
    text_of,
)
from ._native import Collector, Handle
from .errors import Refused

PYTHON = "{}.{}".format(*sys.version_info)


def _after_fork() -> None:
    """Another thread may have had cloudpickle's lock."""
    vars(sys.modules["cloudpickle.cloudpickle"])["_DYNAMIC_CLASS_TRACKER_LOCK"] = threading.Lock()


os.register_at_fork(after_in_child=_after_fork)


class Copied:
    """Stands for a script's function where its definition is wanted, and not its name."""

    def __init__(self, function: Any) -> None:
        self.function = function


class Pickler(cloudpickle.Pickler):
    def __init__(self, file: Any, buffer_callback: Any, collector: Collector) -> None:
        self.persistent_id = collector.persistent_id
        is_value = buffer_callback is not None
        self.reduce_data = _pickling.reduce_in_value if is_value else _pickling.reduce_in_body
        self.is_script = not _notebook.is_interactive()
        self.copies: dict[Any, Copied] = {}
        super().__init__(file, 5, buffer_callback)

    def reducer_override(self, value: Any) -> Any:
        # cloudpickle has its own ways with some of the standard library's classes.
        is_ours = type(value) is memoryview or type(value) not in self.dispatch_table
        if is_ours and (reduced := self.reduce_data(value)) is not NotImplemented:
            return reduced
        if type(value) is types.CodeType:
            return code, (PYTHON, *self.dispatch_table[types.CodeType](value)[1])
        if type(value) is Copied:
            return self.reduce_definition(value.function)
        if self.is_scripts_own(value):
            name = value.__qualname__, code_of(value), class_of(value)
            if unsendable := function_by_name(value):
                return own_or_same_function, (*name, unsendable[1])
            return own_or_copy, (*name, self.copied(value))
        return self.reduce_definition(value)

    def is_scripts_own(self, value: Any) -> bool:
        """Of those that would be copied. cloudpickle names a spawned child's plain functions."""
        if type(value) is CACHED:
            is_copied = reduce_cache(value) is not None
        else:
            is_copied = type(value) is types.FunctionType and value.__module__ == "__main__"
        return self.is_script and is_copied and in_main(value.__qualname__) is value

    def copied(self, value: Any) -> Any:
        return self.copies.setdefault(value, Copied(value)) if self.is_scripts_own(value) else value

    def reduce_definition(self, value: Any) -> Any:
        if (reduced := reduce_cache(value)) is not None:
            return (type(value) is CACHED and function_by_name(value)) or reduced
        reduced = super().reducer_override(value)
        if reduced is NotImplemented or len(reduced) < 6:
            return reduced
        if not isinstance(value, type):
            slots = reduced[2][1]
            slots["__globals__"] = {
                name: self.copied(used) for name, used in slots["__globals__"].items()
            }
            return function_by_name(value) or reduced
        make, arguments, state, _, _, fill = reduced
        claimed = value.__module__, value.__qualname__, positions(value)
        name = claimed if own_class(claimed) is value else None
        if name and (reason := why_unsendable(value)):
            return own_or_refuse, (name, reason)
        filling = arguments[-2], fill, state
        return own_or_copied_class, (PYTHON, name, make, arguments), filling, None, None, fill_copy


class Trial(cloudpickle.Pickler):
    """It writes nothing, and copies no array."""

    def __init__(self) -> None:
        super().__init__(types.SimpleNamespace(write=id), 5, lambda _buffer: None)

    def persistent_id(self, value: Any) -> Any:
        return 0 if type(value) is Handle else None

    def reducer_override(self, value: Any) -> Any:
        if _lazy.is_refused(value):
            raise pickle.PicklingError(_lazy.refusal(value))
        return reduce_cache(value) or super().reducer_override(value)


def why_unsendable(definition: Any) -> str | None:
    try:
        Trial().dump(definition)
    except (pickle.PicklingError, TypeError) as error:
        if _signals.is_from_a_handler(error):
            raise
        return str(error)
    return None


def function_by_name(function: Any) -> Any:
    """How to reduce one of the main module's that can't be sent whole. Otherwise None."""
    if in_main(function.__qualname__) is function and (reason := why_unsendable(function)):
        return own_function, (PYTHON, function.__qualname__, text_of(function), reason)
    return None


def reduce_cache(value: Any) -> Any:
    """cloudpickle would only name a cached function, and stops at a cached property's lock."""
    if type(value) is functools.cached_property:
        return type(value), (value.func,), {"attrname": value.attrname}
    if type(value) is CACHED and type(value.__wrapped__) in (types.FunctionType, CACHED):
        if value.__module__ in MAIN or "<locals>" in value.__wrapped__.__qualname__:
            return cached, (value.__wrapped__, value.cache_parameters()), attributes_of(value)
    return None


# Pickles call the functions from here on.


def cached(function: types.FunctionType, parameters: dict[str, Any]) -> Any:
    return functools.lru_cache(**parameters)(function)


def check_python(senders: str) -> None:
    if senders != PYTHON:
        raise Refused(
            f"a function or class that was defined under Python {senders} can't be loaded by "
            f"Python {PYTHON}; use one version at both ends, or put it in a module that both import"
        )


def code(python: str, *arguments: Any) -> types.CodeType:
    check_python(python)
    return types.CodeType(*arguments)


def own_function(python: str, name: str, text: str, reason: str) -> Any:
    check_python(python)
    function = in_main(name)
    if type(function) not in (types.FunctionType, CACHED) or text_of(function) != text:
        raise pickle.UnpicklingError(
            f"this process has no function {name} that is the same as the sender's, "
            f"and that one could not be sent: {reason}"
        )
    return function


def own_or_copy(name: str, code: str, cls: Name, copy: Any) -> Any:
    function = in_main(name)
    is_same = type(function) in (types.FunctionType, CACHED) and code_of(function) == code
    return function if is_same and (cls is None or own_class(cls)) else copy


def own_or_same_function(name: str, code: str, cls: Name, unsendable: tuple[str, ...]) -> Any:
    return own_or_copy(name, code, cls, None) or own_function(*unsendable)


def own_or_refuse(name: tuple[str, str, list[Any]], reason: str) -> type:
    if (cls := own_class(name)) is None:
        raise pickle.UnpicklingError(
            f"this process has no class {name[1]} with the same fields as the sender's, "
            f"and that one could not be sent: {reason}"
        )
    return cls


def own_or_copied_class(python: str, name: Name, make: Callable[..., type], arguments: Any) -> type:
    members = arguments[3] if make is _make_skeleton_enum else None
    if (cls := own_class(name, members)) is not None:
        return cls
    check_python(python)
    return make(*arguments)


def fill_copy(cls: type, filling: tuple[str, Callable[..., object], Any]) -> None:
    tracking_id, fill, state = filling
    if _DYNAMIC_CLASS_TRACKER_BY_ID.get(tracking_id) is cls and not was_first_dumped(cls):
        fill(cls, state)


def was_first_dumped(cls: type) -> bool:
    """Whether cloudpickle met it in a dump, and did not make it in a load.

    Nothing in a class shows that, and it may have happened before this module was imported. But a
    dump enters it in `BY_CLASS` first, and a load in `BY_ID`. Python lists the weak references to
    an object from the newest to the oldest, and each of those tables has a callback of its own.
    """
    by_class = vars(_DYNAMIC_CLASS_TRACKER_BY_CLASS)["_remove"]
    by_id = vars(_DYNAMIC_CLASS_TRACKER_BY_ID)["_remove"]
    for reference in reversed(weakref.getweakrefs(cls)):
        if issubclass(type(reference), weakref.ref) and reference.__callback__ in (by_class, by_id):
            return reference.__callback__ is by_class
    return False
