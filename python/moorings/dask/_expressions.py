"""Dask keeps one DataFrame expression for each token, and equal handles have the same token.

Invariant: an expression has the very handles that it was made from. So a scheduler in the client's
process has those of its own load, which the user can't drop.
"""

from __future__ import annotations

from typing import Any

from dask._expr import Expr, SingletonExpr

from . import _columns
from ._pickles import Search

_plain_new: Any = SingletonExpr.__new__


def install() -> None:
    SingletonExpr.__new__ = staticmethod(new)  # type: ignore[method-assign, assignment]


def new(cls: Any, *operands: Any, **keywords: Any) -> Any:
    _columns.install()
    made = Expr.__new__(cls, *operands, **keywords)
    known = _plain_new(cls, *made.operands, _determ_token=made._determ_token)
    if all(map(is_interchangeable, made.operands, known.operands)):
        return known
    cls._instances[made._name] = made
    return made


def is_interchangeable(operand: Any, equal: Any) -> bool:
    if operand is equal:
        return True
    if isinstance(operand, Expr):  # Dask would have given the same one, but for its handles.
        return False
    if type(operand) in (list, tuple) and type(equal) is type(operand):
        return all(map(is_interchangeable, operand, equal))
    found = Search(equal)
    return found.is_complete and not found.handles and not found.lost
