"""Finds the class or function in this process's main module that is the same as a sender's.

A name is not enough, since a notebook may define it again. A class must also take an instance's
parts to mean the same, and a function must have the same code.
"""

import contextlib
import copyreg
import enum
import functools
import hashlib
import numbers
import pickle
import sys
import types
from collections.abc import Callable, Iterable, Iterator
from typing import Any, TypeAlias

from cloudpickle.cloudpickle import _extract_code_globals

from ._native import Handle

Name: TypeAlias = tuple[str, str, list[Any]] | None
"""A class's module, qualified name and `positions`, if the sender finds that very class by them."""

MAIN = "__main__", "__mp_main__"
CACHED = type(functools.cache(abs))


def in_main(qualified_name: str) -> Any:
    """For a class method, its function, which is what gets pickled."""
    found: Any = sys.modules["__main__"]
    for part in qualified_name.split("."):
        if isinstance(found, type) and part.startswith("__") and not part.endswith("__"):
            # A class keeps its private names under others.
            part = f"_{stem}{part}" if (stem := found.__name__.lstrip("_")) else part
        found = getattr(found, part, None)
    is_class_method = type(found) is types.MethodType and isinstance(found.__self__, type)
    return found.__func__ if is_class_method else found


def own_class(name: Name, members: dict[str, Any] | None = None) -> type | None:
    """`members` are the values of the sender's enumeration, if they are at hand."""
    if name is None or name[0] not in MAIN:
        return None
    found = in_main(name[1])
    if not isinstance(found, type):
        return None
    own = positions(found)
    if own != name[2] and members and issubclass(found, enum.Enum):
        # One end may have cached something in a value.
        theirs = dict(name[2])
        alike = {
            digest: theirs[key]
            for key, digest in own
            if key in members and are_alike(found[key]._value_, members[key])
        }
        own = [(key, alike.get(digest, digest)) for key, digest in own]
    return found if own == name[2] else None


def are_alike(one: Any, other: Any) -> bool:
    """`==` alone would take 1 for 1.0, and a named tuple for one with other fields."""
    try:
        return type(one) is type(other) and (one == other) is True and repr(one) == repr(other)
    except (TypeError, ValueError):  # As when they have arrays in them.
        return False


def positions(cls: type) -> list[Any]:
    """What gives an instance's parts their meaning, where its pickle does not name them."""
    if issubclass(cls, enum.Enum):
        return [(name, outline(member._value_)) for name, member in cls.__members__.items()]
    if issubclass(cls, tuple):
        return list(getattr(cls, "_fields", ()))
    return list(getattr(cls, "__dataclass_fields__", ())) if hasattr(cls, "__slots__") else []


def outline(value: Any) -> str:
    """A digest of what a pickle would carry, less the order of a set or a dict.

    `repr` would not do. It can hide a difference, and show one where there is none.
    """
    objects, places, digests, links = [value], {id(value): 0}, [], []
    for each in objects:
        label, parts, order = take_apart(each)
        for part in parts:
            if places.setdefault(id(part), len(objects)) == len(objects):
                objects.append(part)
        digests.append(digest_of(type(each).__qualname__, label))
        links.append((order, [places[id(part)] for part in parts]))
    # Objects may refer to each other. So each takes in its parts' digests, until that tells no more
    # of them apart.
    kinds = 0
    while kinds < (kinds := len(set(digests))):
        digests = [
            digest_of(digest, order(digests[place] for place in parts)) if parts else digest
            for digest, (order, parts) in zip(digests, links, strict=True)
        ]
    return digest_of(digests[0], sorted(set(digests)))


def digest_of(*parts: Any) -> str:
    return hashlib.sha256(ascii(parts).encode()).hexdigest()


def take_apart(value: Any) -> tuple[Any, list[Any], Callable[[Any], list[str]]]:
    """What it says by itself, the objects that it refers to, and how those are put in order."""
    if type(value) in (type(None), bool, int, float, complex, str, bytes, bytearray):
        return value, [], list
    if isinstance(value, type) and not issubclass(value, enum.Enum):
        return (value.__qualname__, positions(value)), [], list
    if isinstance(value, type | types.FunctionType | types.ModuleType):
        return getattr(value, "__qualname__", value.__name__), [], list
    if isinstance(value, enum.Enum):
        return str(value._name_ or value._value_), [], list
    if isinstance(value, Handle):
        return value.id, [], list
    if isinstance(value, set | frozenset):
        return None, list(value), sorted
    if type(value) in (dict, types.MappingProxyType):
        return None, list(value.items()), sorted
    return None, list(value) if type(value) in (tuple, list) else pickled_parts(value), list


def pickled_parts(value: Any) -> list[Any]:
    reduce: Any = copyreg.dispatch_table.get(type(value))
    try:
        reduced = reduce(value) if reduce else value.__reduce_ex__(4)
    except (pickle.PicklingError, TypeError):
        return []
    if isinstance(reduced, str):
        return [reduced]
    return [list(part) if isinstance(part, Iterator) else part for part in reduced]


def code_of(function: Any) -> str:
    """A digest of its code and of any that it wraps, wherever their files lie."""
    functions, codes = [function], []
    for each in functions:
        codes += [each.__code__] if type(each) is types.FunctionType else []
        wrapped = getattr(each, "__wrapped__", None)
        if type(wrapped) in (types.FunctionType, CACHED) and wrapped not in functions:
            functions.append(wrapped)
    parts = []
    for code in codes:
        codes += [each for each in code.co_consts if type(each) is types.CodeType]
        constants = [each for each in code.co_consts if type(each) is not types.CodeType]
        parts.append((code.co_code, code.co_names, code.co_varnames, outline(constants)))
    return digest_of(parts)


def class_of(function: Any) -> Name:
    """A method suits only the class that it was written for."""
    name = function.__qualname__.rpartition(".")[0]
    cls = in_main(name)
    return ("__main__", name, positions(cls)) if isinstance(cls, type) else None


def text_of(function: Any) -> str:
    """A digest of its code, and of the functions and constants that it uses, however deep."""
    functions, text = [function], list[Any]()
    for each in functions:
        if type(each) is types.FunctionType and each.__globals__.get("__name__") in MAIN:
            defaults = each.__defaults__, each.__kwdefaults__
            text += code_of(each), outline(defaults)
        for used in unpacked(used_by(each)):
            if type(used) in (types.FunctionType, CACHED):
                if used not in functions:
                    functions.append(used)
                text.append((functions.index(used), getattr(used, "__qualname__", "")))
            elif type(used) is types.BuiltinFunctionType or type(used).__name__ == "ufunc":
                text.append(used.__name__)
            else:
                text.append(outline(used) if is_constant(used) else None)
    return digest_of(text)


def used_by(function: Any) -> Iterator[Any]:
    """A module's globals never travel, but its decorators hold the main module's functions."""
    if function.__module__ in MAIN:
        yield from attributes_of(function).values()
    if type(function) is CACHED:
        yield function.__wrapped__
        return
    for cell in function.__closure__ or ():
        with contextlib.suppress(ValueError):  # It is empty.
            yield cell.cell_contents
    if function.__globals__.get("__name__") in MAIN:
        yield from map(function.__globals__.get, _extract_code_globals(function.__code__))
        yield from function.__defaults__ or ()
        yield from (function.__kwdefaults__ or {}).values()


def unpacked(values: Iterable[Any]) -> Iterator[Any]:
    """Each value, and what is in those that can't change."""
    for value in values:
        yield value
        if type(value) is functools.partial:
            yield from unpacked((value.func, value.args, *value.keywords.items()))
        elif type(value) is types.MethodType:
            yield value.__func__
        elif type(value) is types.MappingProxyType:  # As in `functools.singledispatch`.
            yield from filter(callable, value.values())
        elif isinstance(value, tuple) and not is_constant(value):
            yield from unpacked(value)


def is_constant(value: Any) -> bool:
    if isinstance(value, tuple | frozenset):
        return all(map(is_constant, value))
    return isinstance(value, numbers.Number | str | bytes | Handle)


def attributes_of(function: Any) -> dict[str, Any]:
    """Less those that `functools` gives to every wrapper."""
    usual = *functools.WRAPPER_ASSIGNMENTS, "__wrapped__", "cache_parameters"
    return {name: value for name, value in vars(function).items() if name not in usual}
