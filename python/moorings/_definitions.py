"""Pickles that include the definitions of the functions and classes that can't be imported.

Four rules are added to cloudpickle's.

- If the sender's main module has a class under its own name, and the receiver's has one under that
  name, the receiver's is used, just as with plain pickle. cloudpickle would give a forked worker a
  second class that fails `isinstance`. But it must take an instance's parts to mean the same.
- A definition fills in only a class that was made for it. cloudpickle would overwrite a class's
  methods and attributes when its instances came home.
- A class is filled in once. If the sender's attributes, or the globals that its methods use, have
  changed since, that is another edition, and gets a class of its own. Plain cloudpickle, as in
  Dask, fills one class in again and again. That one serves for the edition that it has just now.
- A script's own function is the receiver's, if that has one of the same name and code. But where a
  copied function has it as a global, it is copied too, like the other globals.
"""

import abc
import contextlib
import copyreg
import enum
import functools
import hashlib
import io
import numbers
import os
import pickle
import sys
import threading
import types
import weakref
from collections.abc import Callable, Iterable, Iterator
from typing import Any, TypeAlias

import cloudpickle
from cloudpickle.cloudpickle import (
    _DYNAMIC_CLASS_TRACKER_BY_CLASS,
    _DYNAMIC_CLASS_TRACKER_BY_ID,
    _extract_code_globals,
    _make_skeleton_enum,
)

from . import _notebook, _pickling
from ._native import Collector, Handle
from ._sets import Orders, Sets, Unordered, reduce_as_set
from ._signals import Suppress, handlers, is_from_handler

Name: TypeAlias = tuple[str, str, list[Any]] | None
"""A class's module, qualified name and `positions`, if the sender finds that very class by them."""

MAIN = "__main__", "__mp_main__"
CACHED = type(functools.cache(abs))

# The classes that this process has made from others' definitions, with the handles in each.
_made_here: weakref.WeakKeyDictionary[type, list[weakref.ref[Handle]]] = weakref.WeakKeyDictionary()
_editions: weakref.WeakValueDictionary[tuple[Any, ...], type] = weakref.WeakValueDictionary()
# For each class that was sent or received, a `filling` and the editions that it has been since.
_known: weakref.WeakKeyDictionary[type, tuple[str, set[Any]]] = weakref.WeakKeyDictionary()
# For each class that was made here, its first `filling` and the orders that came with that.
_orders: weakref.WeakKeyDictionary[type, tuple[str, Orders]] = weakref.WeakKeyDictionary()
_unfilled: weakref.WeakSet[type] = weakref.WeakSet()
_making = threading.RLock()


def _after_fork() -> None:
    """A class that another thread had half filled is still in `_unfilled`, and is filled again."""
    global _making
    _making = threading.RLock()
    sys.modules["cloudpickle.cloudpickle"].__dict__["_DYNAMIC_CLASS_TRACKER_LOCK"] = (
        threading.Lock()
    )


os.register_at_fork(after_in_child=_after_fork)


class Copied:
    """Stands for a script's function where its definition is wanted, and not its name."""

    def __init__(self, function: Any) -> None:
        self.function = function


class Chosen:
    """Stands for the orders of a class's sets."""

    def __init__(self, orders: list[list[Any]]) -> None:
        self.orders = orders

    def among(self, written: dict[int, Any]) -> list[list[Any]]:
        """Those that only mention what has been written, and so change no load."""
        return [order for order in self.orders if all(id(each) in written for each in order)]


class Pickler(cloudpickle.Pickler):
    def __init__(self, file: Any, buffer_callback: Any, collector: Collector) -> None:
        self.persistent_id = collector.persistent_id
        self.is_value = buffer_callback is not None
        self.is_script = not _notebook.is_interactive()
        self.copies: dict[Any, Copied] = {}
        self.file = file
        self.orders: list[tuple[list[type], Chosen]] = []
        """For each class, a list that `fill_if_new` will put it in, and its sets' orders."""
        super().__init__(file, 5, buffer_callback)

    def dump(self, value: Any) -> None:
        """The orders come again at the end, as a class may be filled in before its sets are."""
        super().dump(value)
        if not self.orders:
            return
        written = self.memo.copy()
        orders = [(filled, chosen.among(written)) for filled, chosen in self.orders]
        self.file.seek(-len(pickle.STOP), io.SEEK_CUR)
        self.file.write(pickle.POP)
        super().dump(_pickling.Reduced((with_orders, (value, orders))))

    def reducer_override(self, value: Any) -> Any:
        if reduced := _pickling.reduce_other_masked(value):
            return reduced
        if (reduced := _pickling.reduce_exactly(value, self.is_value)) is not NotImplemented:
            return reduced
        if type(value) is Chosen:
            return list, (value.among(self.memo.copy()),)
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
        earlier, editions = handlers(), editions_of(value)
        try:
            digest, handles = (taken := Digest()).of(value)
        except (pickle.PicklingError, TypeError) as error:
            if name is None or is_from_handler(error, earlier):
                raise
            return own_or_refuse, (name, str(error))
        if value in _made_here:  # It may have been changed here, and must be known again.
            _editions.setdefault(edition(digest, handles), value)
        editions.add(edition(digest, handles))
        making = name, digest, handles, make, arguments
        filled: list[type] = []
        chosen = Chosen(orders) if (orders := taken.sets[0].orders()) else None
        if chosen:
            self.orders.append((filled, chosen))
        return own_or_new, making, (fill, state, filled, chosen), None, None, fill_if_new


class Digest(cloudpickle.Pickler):
    """Tells the editions of a class apart. A copy in another process has the same digest.

    A pickle shows which objects are shared, and the copies of two classes share none if they came
    in different messages. So each class that is met is pickled by itself.
    """

    def __init__(self) -> None:
        self.hash = hashlib.sha256()
        self.handles: list[Handle] = []
        self.strings: list[Any] = []
        self.definitions: list[Any] = []
        self.current: Any = None
        self.dtype = getattr(sys.modules.get("numpy"), "dtype", ())
        self.sets: list[Sets] = []
        """Those of each definition."""
        super().__init__(types.SimpleNamespace(write=self.hash.update), 5)

    def of(self, definition: object) -> tuple[bytes, list[Handle]]:
        _pickling.note_try(self.strings)
        self.definitions.append(definition)
        for each in self.definitions:
            self.current = each
            self.sets.append(Sets(orders_of(each), self.strings))
            self.dump(each)
            self.clear_memo()
            self.globals_ref.clear()
        return self.hash.digest(), self.handles

    def persistent_id(self, value: Any) -> Any:
        """For what pickle would write differently by its address, its order or its protection."""
        if type(value) in (str, bytes, bytearray, pickle.PickleBuffer):
            self.strings.append(value)
        if type(value) is str:
            return b"s" + value.encode(errors="surrogatepass")
        if type(value) is bytes:
            return b"b" + hashlib.sha256(value).digest()
        if type(value) is pickle.PickleBuffer:
            return b"p" + hashlib.sha256(value.raw()).digest()
        if type(value) in (set, frozenset, Unordered, tuple):
            return self.sets[-1].stand_in(value)
        if type(value) is Handle:
            self.handles.append(value)
            return value.id.encode()
        if issubclass(type(value), self.dtype) and value.kind in "biufcmMSUO":
            # NumPy shares the usual ones, but not once they have been unpickled.
            if value.names is None and value.metadata is None:
                return b"d" + value.str.encode()
        return None

    def reducer_override(self, value: Any) -> Any:
        if reduced := _pickling.reduce_other_masked(value):
            return reduced
        if (reduced := _pickling.reduce_array(value)) is not NotImplemented:
            return reduced
        reduced = reduce_cache(value) or reduce_as_set(value) or super().reducer_override(value)
        if reduced is NotImplemented or len(reduced) < 6:
            return reduced
        if isinstance(value, type) and value is not self.current:
            if all(each is not value for each in self.definitions):
                self.definitions.append(value)
            return slice, ("class", list(map(id, self.definitions)).index(id(value)))
        # These say only what the process has done before.
        attributes, slots = reduced[2]
        attributes.pop("__slotnames__", None)
        attributes.pop(
            "__module__", None
        )  # A class has it here unless it is its base's very string.
        if isinstance(value, enum.EnumType):  # These repeat its members' values.
            for index in "_hashable_values_", "_unhashable_values_", "_unhashable_values_map_":
                attributes.pop(index, None)
        if isinstance(value, abc.ABCMeta):  # These are the registered classes.
            attributes["_abc_impl"] = Unordered(attributes["_abc_impl"])
        if not attributes.get("__annotations__"):
            attributes.pop("__annotations__", None)
        slots.pop("_cloudpickle_submodules", None)
        # Copies of functions share no cells.
        if cells := slots.get("__closure__"):
            slots["__closure__"] = list(map(contents_of, cells))
        return reduced


def contents_of(cell: types.CellType) -> list[Any]:
    with Suppress(ValueError):  # It is empty.
        return [cell.cell_contents]
    return []


def reduce_cache(value: Any) -> Any:
    """cloudpickle would only name a cached function, and stops at a cached property's lock."""
    if type(value) is functools.cached_property:
        return type(value), (value.func,), {"attrname": value.attrname}
    if type(value) is CACHED and type(value.__wrapped__) in (types.FunctionType, CACHED):
        if value.__module__ in MAIN or "<locals>" in value.__wrapped__.__qualname__:
            return cached, (value.__wrapped__, value.cache_parameters()), attributes_of(value)
    return None


def attributes_of(function: Any) -> dict[str, Any]:
    """Less those that `functools` gives to every wrapper."""
    usual = *functools.WRAPPER_ASSIGNMENTS, "__wrapped__", "cache_parameters"
    return {name: value for name, value in vars(function).items() if name not in usual}


def cached(function: types.FunctionType, parameters: dict[str, Any]) -> Any:
    return functools.lru_cache(**parameters)(function)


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
    earlier = handlers()
    try:
        reduced = reduce(value) if reduce else value.__reduce_ex__(4)
    except Exception as error:
        if is_from_handler(error, earlier):
            raise
        return []
    if isinstance(reduced, str):
        return [reduced]
    return [list(part) if isinstance(part, Iterator) else part for part in reduced]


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


def function_by_name(function: Any) -> Any:
    """How to reduce one of the main module's that can't be sent whole. Otherwise None."""
    if in_main(function.__qualname__) is function:
        earlier = handlers()
        try:
            Digest().of(function)
        except (pickle.PicklingError, TypeError) as error:
            if is_from_handler(error, earlier):
                raise
            return own_function, (function.__qualname__, text_of(function), str(error))
    return None


def text_of(function: Any) -> str:
    """A digest of its code, and of the functions and constants that it uses, however deep."""
    functions, text = [function], list[Any]()
    for each in functions:
        if type(each) is types.FunctionType and each.__globals__.get("__name__") in MAIN:
            defaults = each.__defaults__, each.__kwdefaults__
            text += Digest().of(each.__code__)[0], outline(defaults)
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


def own_function(name: str, text: str, reason: str) -> Any:
    function = in_main(name)
    if type(function) not in (types.FunctionType, CACHED) or text_of(function) != text:
        raise pickle.UnpicklingError(
            f"this process has no function {name} that is the same as the sender's, "
            f"and that one could not be sent: {reason}"
        )
    return function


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


def own_or_copy(name: str, code: str, cls: Name, copy: Any) -> Any:
    function = in_main(name)
    is_same = type(function) in (types.FunctionType, CACHED) and code_of(function) == code
    return function if is_same and (cls is None or own_class(cls)) else copy


def own_or_same_function(name: str, code: str, cls: Name, unsendable: tuple[str, str, str]) -> Any:
    return own_or_copy(name, code, cls, None) or own_function(*unsendable)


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
    earlier = handlers()
    try:
        return type(one) is type(other) and (one == other) is True and repr(one) == repr(other)
    except Exception as error:
        if is_from_handler(error, earlier):
            raise
        return False


def own_or_refuse(name: tuple[str, str, list[Any]], reason: str) -> type:
    if (cls := own_class(name)) is None:
        raise pickle.UnpicklingError(
            f"this process has no class {name[1]} with the same fields as the sender's, "
            f"and that one could not be sent: {reason}"
        )
    return cls


def edition(digest: bytes, handles: list[Handle]) -> tuple[Any, ...]:
    """A class can't serve two workers if its handles end with one of them."""
    return digest, *(handle.holder for handle in handles)


def has_dropped_handles(cls: type) -> bool:
    return any(getattr(handle(), "dropped", False) for handle in _made_here.get(cls, ()))


def is_defined_here(cls: type) -> bool:
    """For one that cloudpickle tracks. A copy that the program has given its name counts too."""
    return cls not in _made_here and (was_first_dumped(cls) or in_main(cls.__qualname__) is cls)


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


def filling(cls: type) -> str:
    """cloudpickle notes the class's id each time that it loads it, as a new string object."""
    return _DYNAMIC_CLASS_TRACKER_BY_CLASS[cls]


def editions_of(cls: type) -> set[tuple[Any, ...]]:
    """Those that it has been since it was last filled in. The program may have changed it."""
    latest, known = filling(cls), _known.get(cls)
    if known is None or known[0] is not latest:
        known = _known[cls] = latest, set()
    return known[1]


def orders_of(definition: Any) -> Orders:
    """Those that it came with, unless cloudpickle has filled it in again."""
    if isinstance(definition, type) and (found := _orders.get(definition)):
        if found[0] is filling(definition):
            return found[1]
    return Orders()


def is_edition(cls: type, wanted: tuple[Any, ...]) -> bool:
    if not (editions := editions_of(cls)):
        with Suppress(Exception):  # The program may have put anything in it.
            _pickling.dump(Trial(cls, wanted, editions))
    return wanted in editions


class Trial:
    """Takes a digest inside a pickling, which ends any tickets that the class's objects make."""

    def __init__(self, cls: type, wanted: tuple[Any, ...], editions: set[Any]) -> None:
        self.cls, self.wanted, self.editions = cls, wanted, editions

    def __reduce__(self) -> Any:
        if edition(*Digest().of(self.cls)) == self.wanted:
            self.editions.add(self.wanted)
        return tuple, ()


def own_or_new(
    name: Name, digest: bytes, handles: list[Handle], make: Callable[..., type], arguments: Any
) -> type:
    *skeleton, tracking_id, extra = arguments
    members = skeleton[3] if make is _make_skeleton_enum else None
    if (cls := own_class(name, members)) is not None:
        return cls
    with _making:
        # cloudpickle knows a class that was defined here, or that came by another route.
        cls = _DYNAMIC_CLASS_TRACKER_BY_ID.get(tracking_id)
        if cls is not None and is_defined_here(cls):
            return cls
        wanted = edition(digest, handles)
        for found in cls, _editions.get(wanted):
            if found is not None and not has_dropped_handles(found) and is_edition(found, wanted):
                return found
        cls = make(*skeleton, None, extra)
        # Each mention of a handle is loaded as an object of its own.
        mentions = filter(set(handles).__contains__, _pickling.handles_being_read())
        _made_here[cls] = list(map(weakref.ref, mentions))
        _unfilled.add(cls)
        _known[cls] = tracking_id, {wanted}
        _DYNAMIC_CLASS_TRACKER_BY_CLASS[cls] = tracking_id
        _DYNAMIC_CLASS_TRACKER_BY_ID.setdefault(tracking_id, cls)
        _editions[wanted] = cls
    return cls


def fill_if_new(cls: type, definition: tuple[Callable[..., object], Any, list[type], Any]) -> None:
    fill, state, filled, chosen = definition
    with _making:
        if cls in _unfilled:
            fill(cls, state)
            filled.append(cls)
            if chosen:  # The load may fail before its end, and the next will fill nothing in.
                _orders[cls] = filling(cls), Orders(chosen)
            _unfilled.discard(cls)


def with_orders(value: Any, orders: list[tuple[list[type], list[list[Any]]]]) -> Any:
    for filled, chosen in orders:
        for cls in filled:
            _orders[cls] = filling(cls), Orders(chosen)
    return value
