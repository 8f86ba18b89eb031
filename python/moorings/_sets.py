"""Puts the members of a class's sets in one order, in the class and in every copy of it.

Constants go by their values. Nothing in the other members need give them an order, so the sender
chooses one and sends it, and a copy keeps to it. An order leaves nothing out of a digest: a poor
one can tell equal sets apart, but can never make different ones equal.
"""

import copyreg
import hashlib
import pickle
import types
import weakref
from collections.abc import Iterable
from typing import Any

from ._native import Handle
from ._signals import Suppress

SCALARS = {type(None), type(...), bool, int, float, complex, str, bytes}
CONTAINERS = set, frozenset, list, tuple, dict
SETS_HOOKS = "__reduce_ex__", "__reduce__", "__iter__"
STATES_HOOKS = "__reduce_ex__", "__reduce__", "__getstate__"
MOST_ELEMENTS_SHOWN = 16


class Unordered(list[Any]):
    """Counts as a set in a digest. To make a real one would run its members' code."""


class Orders:
    """Those in which the members of one copy's sets arrived. It keeps none of them alive."""

    def __init__(self, orders: Iterable[list[Any]] = ()) -> None:
        self._orders = {
            frozenset(map(id, order)): (
                list(map(id, order)),
                [weakref.ref(member) for member in order if type(member).__weakrefoffset__],
            )
            for order in orders
        }

    def of(self, members: dict[int, Any]) -> list[Any] | None:
        """`members` are by their ids, which new objects may have taken over from dead ones."""
        ids, references = self._orders.get(frozenset(members), (None, []))
        if ids is None or any(reference() is None for reference in references):
            return None
        return [members[each] for each in ids]


class Sets:
    """Those that a digest meets in one class. It adds the strings that it hashes to `strings`."""

    def __init__(self, arrived: Orders, strings: list[Any]) -> None:
        self._arrived, self._strings = arrived, strings
        self._chosen: dict[frozenset[int], list[Any]] = {}
        # These are by id, and keep their objects so that no other takes that.
        self._written: dict[int, tuple[Any, list[Any]]] = {}
        self._constants: dict[int, tuple[Any, bytes | None]] = {}
        self._bulky: dict[int, tuple[Any, bytes]] = {}

    def orders(self) -> list[list[Any]]:
        """What a copy must be told."""
        return [order for order in self._chosen.values() if len(order) > 1]

    def stand_in(self, value: Iterable[Any]) -> Any:
        """What to pickle in its place. That is the same list each time, which is written once.

        But a constant's is new each time, as Python shares and copies constants as it likes.
        A tuple that is no constant has none.
        """
        if digest := self._constant(value):
            return b"c" + digest
        if type(value) is tuple:
            return None
        if id(value) not in self._written:
            self._written[id(value)] = value, [type(value), *self._in_order(value)]
        return self._written[id(value)][1]

    def _in_order(self, members: Iterable[Any]) -> list[Any]:
        constants, handles, others = [], [], {}
        for member in list(members):
            if digest := self._constant(member):
                constants.append(digest)
            elif type(member) is Handle:
                handles.append(member)
            else:
                others[id(member)] = member
        if (ids := frozenset(others)) not in self._chosen:
            self._chosen[ids] = self._arrived.of(others) or sorted(others.values(), key=self._key)
        handles.sort(key=lambda handle: handle.id)
        return [b"".join(sorted(constants)), *handles, *self._chosen[ids]]

    def _constant(self, value: Any) -> bytes | None:
        """A digest of a scalar, or of a tuple or frozen set of constants. Otherwise None."""
        if type(value) in SCALARS:
            if type(value) in (str, bytes):
                self._strings.append(value)
            return hashlib.sha256(pickle.dumps(value, 5)).digest()
        if type(value) not in (tuple, frozenset):
            return None
        if id(value) not in self._constants:
            parts: list[Any] = list(map(self._constant, value))
            digest = None
            if all(parts):
                parts = [b"t", *parts] if type(value) is tuple else [b"f", *sorted(parts)]
                digest = hashlib.sha256(b"".join(parts)).digest()
            self._constants[id(value)] = value, digest
        return self._constants[id(value)][1]

    def _key(self, member: Any) -> tuple[str, list[bytes]]:
        """Tries to give the same order in a copy that plain cloudpickle made, and was told none."""
        bulky: list[bytes] = []
        with Suppress(Exception):
            state: Any = object.__getstate__(member) if pickles_all_it_has(member) else None
            for attributes in filter(None, state if type(state) is tuple else [state]):
                bulky += map(self._constants_in, filter(is_bulky, attributes.values()))
        return sort_key(member), bulky

    def _constants_in(self, container: Any) -> bytes:
        if id(container) not in self._bulky:
            parts = container.items() if isinstance(container, dict) else container
            digests = list(filter(None, map(self._constant, parts)))
            if isinstance(container, set | frozenset):
                digests.sort()
            self._bulky[id(container)] = container, hashlib.sha256(b"".join(digests)).digest()
        return self._bulky[id(container)][1]


def pickles_all_it_has(member: Any) -> bool:
    """What a pickle leaves out, such as a cache, may change while the class stays the same."""
    cls = type(member)
    is_plain = all(getattr(cls, hook) is getattr(object, hook) for hook in STATES_HOOKS)
    return is_plain and cls not in copyreg.dispatch_table


def reduce_as_set(value: Any) -> Any:
    """For a digest of the other kinds of set, whose members pickle lists as they lie."""
    cls = type(value)
    if cls is weakref.WeakSet:
        return cls, (Unordered(value),)
    if issubclass(cls, set | frozenset) and cls not in copyreg.dispatch_table:
        base = set if issubclass(cls, set) else frozenset
        if all(getattr(cls, hook) is getattr(base, hook) for hook in SETS_HOOKS):
            return cls, (Unordered(value),), value.__reduce__()[2]
    return None


def sort_key(element: Any) -> str:
    if isinstance(element, tuple):
        return f"({','.join(map(sort_key, element))})"
    if isinstance(element, frozenset):
        return f"{{{','.join(sorted(map(sort_key, element)))}}}"
    if isinstance(element, type | types.FunctionType):
        return element.__name__
    with Suppress(Exception):
        has_address = type(element).__repr__ is object.__repr__
        return type(element).__name__ + repr(
            shallow(object.__getstate__(element)) if has_address else element
        )
    return ""


def shallow(state: Any) -> Any:
    """Less its large containers, which may have the very set that is being sorted."""
    if type(state) is tuple:  # With slots.
        return list(map(shallow, state))
    return state and {name: part for name, part in state.items() if not is_bulky(part)}


def is_bulky(part: Any) -> bool:
    return isinstance(part, CONTAINERS) and len(part) > MOST_ELEMENTS_SHOWN
