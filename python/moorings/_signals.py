"""Telling a signal's exception from any other, and keeping one from parting a call from its result.

The rule for the end of a call is in `crates/python/src/tail.rs`.
"""

import _signal  # type: ignore[import-not-found]
import contextlib
import functools
import itertools
import opcode
import sys
import weakref
from collections import defaultdict
from collections.abc import Callable, Iterable
from types import CodeType, FrameType, TracebackType
from typing import Any, TypeVar

Result = TypeVar("Result")

FINALIZE = weakref.finalize.__call__.__code__


def last_call(function: Callable[..., Result], *arguments: Any) -> Result:
    """Calls native code, and does not look for signals afterwards. No call may follow this one.

    Python looks after each call of native code, but not after a subscript, or after a return.
    """
    results: dict[None, Result] = defaultdict(functools.partial(function, *arguments))
    return results[None]


class _Direct:
    def references(self) -> int:
        return sys.getrefcount(_Direct.references)


# Those to a method that Python has called directly, and that nothing but its class has kept.
LEAST_REFERENCES = _Direct().references()


def indirect_caller(references: int) -> FrameType | None:
    """The caller's caller, if it may look for signals before it has the result.

    A frame that calls a Python function directly has passed that instruction, until Python 3.13.
    From then on any call may have gone through native code, but that must have one of the
    `references` to the method.
    """
    if (frame := sys._getframe(1).f_back) is None:
        return None
    name = opcode.opname[frame.f_code.co_code[frame.f_lasti]]
    may_be_native = sys.version_info < (3, 13) or references > LEAST_REFERENCES
    is_native = may_be_native and name in ("CALL", "CALL_KW", "PRECALL")
    return frame if is_native or name == "CALL_FUNCTION_EX" else None


def do_nothing() -> None:
    """But give the trace function an event."""


def handlers() -> tuple[Any, ...]:
    # `signal.getsignal` is much slower.
    return tuple(map(_signal.getsignal, range(1, _signal.NSIG)))


def is_from_handler(error: BaseException, earlier: Iterable[Any]) -> bool:
    """For the frame that has caught it. Looking at that one's variables would keep them alive.

    `earlier` has the `handlers` from before the `try`, as one may remove itself.
    """
    return passes_through_handler(error.__traceback__ and error.__traceback__.tb_next, earlier)


class Suppress(contextlib.suppress):
    """But not what a signal's handler raises."""

    def __enter__(self) -> None:
        self.earlier = handlers()

    def __exit__(self, kind: Any, error: Any, traceback: TracebackType | None) -> bool:
        is_expected = bool(super().__exit__(kind, error, traceback))
        return is_expected and not is_from_handler(error, self.earlier)


def passes_through_handler(traceback: TracebackType | None, earlier: Iterable[Any]) -> bool:
    codes = handlers_code(earlier) if traceback else []
    while traceback and not is_handler(traceback.tb_frame, codes):
        traceback = traceback.tb_next
    return traceback is not None


def begins_with_handler(traceback: TracebackType, earlier: Iterable[Any]) -> bool:
    return is_handler(traceback.tb_frame, handlers_code(earlier))


def is_handler(frame: FrameType, codes: list[CodeType | None]) -> bool:
    """One is told by its code, or by its arguments: a number, and the frame that it interrupted."""
    import inspect

    if any(frame.f_code is code for code in codes):
        return True
    names, rest_name, _, values = inspect.getargvalues(frame)
    rest = values.get(rest_name or "")
    arguments = [*map(values.get, names), *(rest if type(rest) is tuple else ())]
    return frame.f_back is not None and any(
        isinstance(number, int) and interrupted is frame.f_back
        for number, interrupted in itertools.pairwise(arguments)
    )


def is_interruption(frame: FrameType, codes: list[CodeType | None]) -> bool:
    """A handler or a finalizer, which the frame above it has not called."""
    return frame.f_code.co_name == "__del__" or is_handler(frame, codes)


def handlers_code(earlier: Iterable[Any]) -> list[CodeType | None]:
    return [_code_of(handler) for handler in (*earlier, *handlers()) if callable(handler)]


def _code_of(handler: Any) -> CodeType | None:
    """Not that of a decorator, which other functions may share."""
    import inspect

    handler = inspect.unwrap(handler)
    if isinstance(handler, functools.partial):
        return _code_of(handler.func)
    if inspect.ismethod(handler):
        return _code_of(handler.__func__)
    function = handler if inspect.isfunction(handler) else inspect.unwrap(type(handler).__call__)
    return getattr(function, "__code__", None)
