"""Decides, once for each class, whether a message can hold its instances without pickle.

It can if pickle would run none of the program's own code to take one apart. The extension then
writes the same arguments and state as pickle, and may still give up half way with no harm done.
"""

import abc
import collections
import copyreg
import dataclasses
import pickle
import sys
import types
from typing import Any, NamedTuple

# The ways in which a class or an instance can change how it is taken apart.
HOOKS = (
    *("__reduce_ex__", "__reduce__", "__getstate__", "__getnewargs_ex__", "__getnewargs__"),
    *("__getattribute__", "__getattr__"),
)
TUPLE_HOOKS = (*HOOKS, "__iter__", "__len__")
NUMBER_KINDS = "biufc"

_NAMED_TUPLE_ARGUMENTS = vars(collections.namedtuple("_", ""))["__getnewargs__"].__code__
_FROZEN_SLOTS_STATE = getattr(dataclasses, "_dataclass_getstate", object.__getstate__)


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
    is_tuple: bool
    has_dict: bool
    get_slots: Any
    """Gives the state of an instance that has slots."""
    mro: tuple[type, ...]
    hooks: list[tuple[Any, str, Any]]
    """The plan is good while each of these namespaces has this, or nothing, under this name."""


def scalar_code(value: Any) -> bytes | None:
    """The dtype of a NumPy number or truth value, if that says all there is to say of its type."""
    if type(value).__module__ != "numpy":
        return None
    import numpy

    if not isinstance(value, numpy.generic) or value.dtype.kind not in NUMBER_KINDS:
        return None
    code = value.dtype.str
    return code.encode() if type(value) is numpy.dtype(code).type else None


def scalar_maker(code: bytes) -> tuple[Any, Any]:
    """The function with which pickle makes a scalar, and the dtype to give it with the bytes."""
    import numpy

    dtype = numpy.dtype(code.decode())
    if dtype.kind not in NUMBER_KINDS:
        raise ValueError(f"{dtype} is not a type of number")
    return dtype.type().__reduce__()[0], dtype


def plan_for(value: Any) -> Plan | None:
    """How to write instances of this one's class. None leaves them to pickle."""
    cls = type(value)
    if type(cls) not in (type, abc.ABCMeta) or issubclass(cls, (type, list, dict)):
        return None
    is_tuple = issubclass(cls, tuple)
    spaces = [vars(base) for base in cls.__mro__ if base not in (object, tuple)]
    names = TUPLE_HOOKS if is_tuple else HOOKS
    hooks = [(space, name, space.get(name)) for space in spaces for name in names]
    if not all(_is_harmless(name, hook) for space, name, hook in hooks if name in space):
        return None
    if is_tuple != any(name == "__getnewargs__" and hook for _, name, hook in hooks):
        return None
    if any(map(_disguises_instances, spaces)):
        return None
    try:
        return _plan(value, is_tuple, hooks)
    except (pickle.PicklingError, TypeError, AttributeError):
        return None  # Pickle will say what is wrong.


def _plan(value: Any, is_tuple: bool, hooks: list[tuple[Any, str, Any]]) -> Plan | None:
    cls = type(value)
    has_dict = cls.__dictoffset__ != 0
    slots = copyreg._slotnames(cls)  # type: ignore[attr-defined]
    if not all(isinstance(getattr(cls, slot), types.MemberDescriptorType) for slot in slots):
        return None
    get_slots = cls.__getstate__ if slots or cls.__getstate__ is not object.__getstate__ else None
    if has_dict and get_slots:
        return None
    fields = tuple(vars(value)) if has_dict else ()
    if not all(type(field) is str and field not in HOOKS for field in fields):
        return None
    value.__reduce_ex__(5)  # Refuses a class that keeps part of its state in C.
    name = Name(cls, cls.__module__, cls.__qualname__, tuple(map(sys.intern, fields)))
    return Plan(
        name, pickle.dumps(tuple(name), 5), is_tuple, has_dict, get_slots, cls.__mro__, hooks
    )


def _is_harmless(name: str, hook: Any) -> bool:
    if name == "__getnewargs__":
        return getattr(hook, "__code__", None) is _NAMED_TUPLE_ARGUMENTS
    return name == "__getstate__" and hook is _FROZEN_SLOTS_STATE


def _disguises_instances(namespace: Any) -> bool:
    has_own_dict = not isinstance(namespace.get("__dict__"), types.GetSetDescriptorType | None)
    return has_own_dict or "__class__" in namespace
