"""Decides, once for each class, whether a message can hold its instances without pickle.

It can if pickle would run none of the program's own code to take one apart. The extension then
writes the same arguments and state as pickle, and may still give up half way with no harm done.
"""

import abc
import collections
import copyreg
import dataclasses
import datetime
import enum
import pickle
import types
from typing import Any, NamedTuple

from .._compat import _lazy
from . import _constructors, _notebook, _signals

# The ways in which a class or an instance can change how it is taken apart.
HOOKS = (
    *("__reduce_ex__", "__reduce__", "__getstate__", "__getnewargs_ex__", "__getnewargs__"),
    *("__getattribute__", "__getattr__"),
)
TUPLE_HOOKS = (*HOOKS, "__iter__", "__len__")
NUMBER_KINDS = "biufc"

# These reduce themselves to a call of their class, as the members of an enumeration do.
CALLED = (
    *(datetime.date, datetime.time, datetime.datetime, datetime.timedelta, datetime.timezone),
    *(set, frozenset, range, slice),
)

# A collection empties the namespace of a class that nothing refers to, even while it is being read.
_NAMED_TUPLE = collections.namedtuple("_NAMED_TUPLE", "")
_NAMED_TUPLE_ARGUMENTS = vars(_NAMED_TUPLE)["__getnewargs__"].__code__
_FROZEN_SLOTS_STATE = getattr(dataclasses, "_dataclass_getstate", object.__getstate__)

Hook = tuple[Any, str, Any]


class Name(NamedTuple):
    """What a receiver is told of a class, as a pickle of a bare tuple."""

    cls: type
    module: str
    qualname: str
    fields: tuple[str, ...]
    """The keys that most instances' `__dict__` will have."""


class Plan(NamedTuple):
    name: Name
    pickled_name: bytes
    mro: tuple[type, ...]
    hooks: list[Hook]
    """The plan is good while each of these namespaces has this, or nothing, under this name."""
    is_called: bool = False
    """Whether an instance's `__reduce_ex__` is the standard library's, and may be used."""
    is_singleton: bool = False
    is_tuple: bool = False
    has_dict: bool = False
    get_slots: Any = None
    """Gives the state of an instance that has slots."""


def scalar_code(value: Any) -> bytes | None:
    """The dtype of a NumPy number or truth value, if that says all there is to say of its type."""
    if type(value).__module__ != "numpy":
        return None
    import numpy

    if not isinstance(value, numpy.generic) or value.dtype.kind not in NUMBER_KINDS:
        return None
    code = value.dtype.str
    return code.encode() if type(value) is numpy.dtype(code).type else None


def scalar_sample(code: bytes) -> Any:
    """A NumPy number of the type that `scalar_code` gives this code."""
    import numpy

    dtype = numpy.dtype(code.decode())
    is_number = dtype.kind in NUMBER_KINDS and dtype.kind != "b"
    if not is_number or scalar_code(sample := dtype.type()) != code:
        raise ValueError(f"{dtype} is not a type of number on this machine")
    return sample


def truths() -> tuple[Any, Any]:
    import numpy

    return numpy.False_, numpy.True_


def tuple_maker(cls: type) -> tuple[Any, int] | None:
    """The `__new__` that `namedtuple` wrote, if the class has that, and its number of items."""
    new = cls.__new__
    if not isinstance(new, types.FunctionType):
        return None
    is_written_so = new.__globals__.get("__name__", "").startswith("namedtuple_")
    if not is_written_so or new.__globals__.get("_tuple_new") is not tuple.__new__:
        return None
    return new, new.__code__.co_argcount - 1


def plan_for(value: Any) -> Plan | None:
    """How to write instances of this one's class. None leaves them to pickle."""
    cls = type(value)
    if cls.__module__ == "__main__" and _notebook.is_interactive():
        return None  # Its definition has to go too.
    with _signals.suppress(pickle.PicklingError, TypeError, AttributeError):
        if type(cls) is enum.EnumType:
            return _plan_for_member(cls)
        if type(cls) not in (type, abc.ABCMeta) or _lazy.reducer_for(cls):
            return None
        return _plan(cls, [], is_called=True) if cls in CALLED else _plan_for_instance(value)
    return None  # Pickle will say what is wrong.


def _plan_for_member(cls: Any) -> Plan | None:
    if cls.__reduce_ex__ is not enum.Enum.__reduce_ex__:
        return None
    return _plan(cls, _hooks(cls, ("__reduce_ex__",)), is_called=True, is_singleton=True)


def _plan_for_instance(value: Any) -> Plan | None:
    cls = type(value)
    is_tuple, has_dict = issubclass(cls, tuple), cls.__dictoffset__ != 0
    hooks = _hooks(cls, TUPLE_HOOKS if is_tuple else HOOKS)
    present = [(name, hook) for namespace, name, hook in hooks if name in namespace]
    if not all(_is_harmless(name, hook) for name, hook in present):
        return None
    if is_tuple != ("__getnewargs__" in dict(present)) or issubclass(cls, type | list | dict):
        return None
    if any(map(_disguises_instances, _namespaces(cls))):
        return None
    slots = copyreg._slotnames(cls)  # type: ignore[attr-defined]
    if not all(isinstance(getattr(cls, slot), types.MemberDescriptorType) for slot in slots):
        return None
    get_slots = cls.__getstate__ if slots or "__getstate__" in dict(present) else None
    if has_dict and get_slots:
        return None
    fields = tuple(key for key in list(vars(value) if has_dict else ()) if type(key) is str)
    if any(field in HOOKS for field in fields):
        return None
    # The reduction also refuses a class that keeps part of its state in C.
    if _constructors.misfit_in(value.__reduce_ex__(5)):
        return None
    return _plan(cls, hooks, fields, is_tuple=is_tuple, has_dict=has_dict, get_slots=get_slots)


def _plan(cls: type, hooks: list[Hook], fields: tuple[str, ...] = (), **form: Any) -> Plan:
    name = Name(cls, cls.__module__, cls.__qualname__, fields)
    return Plan(name, pickle.dumps(tuple(name), 5), cls.__mro__, hooks, **form)


def _namespaces(cls: type) -> list[Any]:
    return [vars(base) for base in cls.__mro__ if base not in (object, tuple)]


def _hooks(cls: type, names: tuple[str, ...]) -> list[Hook]:
    return [(space, name, space.get(name)) for space in _namespaces(cls) for name in names]


def _is_harmless(name: str, hook: Any) -> bool:
    if name == "__getnewargs__":
        return getattr(hook, "__code__", None) is _NAMED_TUPLE_ARGUMENTS
    return name == "__getstate__" and hook is _FROZEN_SLOTS_STATE


def _disguises_instances(namespace: Any) -> bool:
    has_own_dict = not isinstance(namespace.get("__dict__"), types.GetSetDescriptorType | None)
    return has_own_dict or "__class__" in namespace
