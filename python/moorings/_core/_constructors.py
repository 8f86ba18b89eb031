"""Refuses an object whose pickle calls its class with arguments that the class does not take.

Only a reader makes that call, so the object would be confirmed and then never be read. None of the
program's code is run to find out, since a trial copy could have effects of its own.
"""

import copyreg
from types import FunctionType
from typing import Any

from .._foreign import loaded
from ..errors import Refused
from . import _signals

_NEW, _NEW_WITH_KEYWORDS = copyreg.__newobj__, copyreg.__newobj_ex__  # type: ignore[attr-defined]
# `inspect.CO_VARARGS`, as that module is slow to import.
_TAKES_ANY_NUMBER = 4


def may_misfit(cls: Any) -> bool:
    """Pickle's own reduction calls only `__new__`, and a function in C has no sure signature."""
    reduces = cls.__reduce__, cls.__reduce_ex__
    is_called = reduces != (object.__reduce__, object.__reduce_ex__)
    return not issubclass(cls, type) and (
        type(cls.__new__) is FunctionType or (is_called and type(cls.__init__) is FunctionType)
    )


def reduce(value: Any) -> Any:
    reduced = value.__reduce_ex__(5)
    # With no arguments, its `__new__` makes a `StandardNormal`.
    if isinstance(value, loaded("scipy.stats", "Normal")) and reduced[:2] == (_NEW, (type(value),)):
        return object.__new__, *reduced[1:]
    if misfit := misfit_in(reduced):
        raise Refused(
            f"no reader could unpickle this {type(value).__name__}, as its pickle's arguments do "
            f"not fit {misfit}; give the class a __reduce__ that returns it and its arguments"
        )
    return reduced


def misfit_in(reduced: Any) -> str | None:
    """The method that the load would fail to call, and why."""
    if type(reduced) is not tuple or len(reduced) < 2 or type(reduced[1]) is not tuple:
        return None
    make, arguments = reduced[0], reduced[1]
    if make is _NEW and arguments:
        return _misfit(arguments[0].__new__, len(arguments), {})
    if make is _NEW_WITH_KEYWORDS and len(arguments) == 3:
        return _misfit(arguments[0].__new__, 1 + len(arguments[1]), arguments[2])
    if not isinstance(make, type) or type(make).__call__ is not type.__call__:
        return None
    cls: Any = make
    # A `__new__` of the program's may return an object that needs no `__init__`.
    method = cls.__new__ if type(cls.__new__) is FunctionType else cls.__init__
    return _misfit(method, 1 + len(arguments), {})


def _misfit(method: Any, count: int, keywords: dict[str, Any]) -> str | None:
    if type(method) is not FunctionType:
        return None
    code = method.__code__
    # Most calls plainly fit, and a signature takes ten times as long as the rest of a reduction.
    if not keywords and code.co_kwonlyargcount == len(method.__kwdefaults__ or ()):
        has_room = count <= code.co_argcount or code.co_flags & _TAKES_ANY_NUMBER
        if has_room and count + len(method.__defaults__ or ()) >= code.co_argcount:
            return None
    import inspect

    try:
        inspect.signature(method, follow_wrapped=False).bind(*range(count), **keywords)
    except TypeError as error:
        if _signals.is_from_a_handler(error):
            raise
        return f"{method.__qualname__} ({error})"
    return None
