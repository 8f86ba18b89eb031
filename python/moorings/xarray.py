"""xarray objects whose numbers stay in the store until they are selected and read."""

from __future__ import annotations

import contextlib
import copy
import sys
from collections.abc import Iterable, Iterator
from typing import Any, TypeVar

import numpy
import xarray
from xarray.backends import BackendArray
from xarray.core import indexing

from . import Handle, Refused, Worker
from ._compat import _comparisons, _xarray_errors

__all__ = ["store"]

Labelled = TypeVar("Labelled", xarray.Dataset, xarray.DataArray, "xarray.DataTree")


def store(
    worker: Worker,
    data: Labelled,
    *,
    to: str | Worker | Iterable[str | Worker] | None = None,
    timeout: float | None = None,
) -> Labelled:
    """Puts each variable as a value of its own, and returns a lazy copy that holds their handles.

    Send, put or publish that copy, or any selection from it. Only its indexes, scalars and
    attributes travel with it. `to` and `timeout` are as in `put`, for each variable.
    """
    if not isinstance(data, (xarray.Dataset, xarray.DataArray, xarray.DataTree)):
        raise Refused(f"a {type(data).__name__} is not one of xarray's; use put")
    to = to if to is None or isinstance(to, str | Worker) else list(to)
    lazy = data.copy(deep=False)
    for variable, is_indexed in _variables(lazy):
        if isinstance(variable, xarray.IndexVariable):
            continue  # It is in memory, and has to stay there.
        # One at a time, so that a dataset on disk need not fit in this process.
        if variable.load().ndim and not is_indexed and type(variable.data) is numpy.ndarray:
            stored = StoredArray(worker.put(variable.data, to=to, timeout=timeout))
            selectable: Any = Selection(stored)
            variable.data = Assignable(selectable)
    # What travels with it must not change with the original. Stored arrays are not copied.
    return lazy.copy(deep=True)


def _variables(data: Any) -> Iterator[tuple[xarray.Variable, bool]]:
    """Each, and whether it has an index. Even then it may be lazy."""
    if isinstance(data, xarray.DataArray):
        yield data.variable, False
        data = data.coords
    for node in data.subtree if isinstance(data, xarray.DataTree) else [data]:
        for name, each in node.variables.items():
            # A transform, as of a `RangeIndex`, is a formula that has no values to read.
            if not hasattr(node.xindexes.get(name), "transform"):
                yield each, name in node.xindexes


class Assignable(indexing.CopyOnWriteArray):
    """xarray's deep copy would share the array that the first assignment has brought here."""

    __slots__ = ()

    def __array__(self, *arguments: Any, **options: Any) -> Any:
        try:
            return super().__array__(*arguments, **options)
        except Exception as error:
            if not _comparisons.would_hide_an_error():
                raise
            return _comparisons.raising(error, self.shape)

    def __deepcopy__(self, memo: dict[int, Any]) -> Assignable:
        array: Any = self.array
        if isinstance(array, indexing.NumpyIndexingAdapter):
            array = copy.deepcopy(array.array, memo)
            duplicate = Assignable(array)
            duplicate._copied = True
            return duplicate
        return Assignable(array)


class Selection(indexing.LazilyIndexedArray):
    """xarray misreads a backward slice that selects nothing, so it is given a forward one."""

    __slots__ = ()

    def _updated_key(self, new_key: indexing.ExplicitIndexer) -> Any:
        parts = indexing.expanded_indexer(new_key.tuple, self.ndim)
        key = super()._updated_key(type(new_key)(_forward_if_empty(parts, self.shape)))
        return type(key)(_forward_if_empty(key.tuple, self.array.shape))

    def transpose(self, order: Any) -> Any:
        return Points(self.array, self.key).transpose(order)

    def _vindex_get(self, indexer: indexing.VectorizedIndexer) -> Any:
        return Points(self.array, self.key).vindex[indexer]


class Points(indexing.LazilyVectorizedIndexedArray):
    """A selection by arrays of indices. xarray forgets to broadcast them to pick one element."""

    __slots__ = ()

    def __getitem__(self, indexer: indexing.ExplicitIndexer) -> Any:
        if any(isinstance(part, slice) for part in indexer.tuple):
            return super().__getitem__(indexer)
        point = (numpy.broadcast_to(each, self.shape)[indexer.tuple] for each in self.key.tuple)
        return Selection(self.array, indexing.BasicIndexer(tuple(point)))


def _forward_if_empty(index: tuple[Any, ...], shape: Iterable[int]) -> tuple[Any, ...]:
    return tuple(
        slice(0, 0) if isinstance(part, slice) and not range(length)[part] else part
        for part, length in zip(index, shape, strict=True)
    )


def _is_one_index(part: Any) -> bool:
    return getattr(part, "shape", None) == ()


class StoredArray(BackendArray):
    """What xarray reads, as it would a variable in a file."""

    def __init__(self, handle: Handle) -> None:
        self.handle = handle
        self.shape: Any = handle.shape
        self.dtype: Any = handle.dtype

    def __getitem__(self, key: indexing.ExplicitIndexer) -> Any:
        parts: Any = key.tuple
        if isinstance(key, indexing.VectorizedIndexer) and all(map(_is_one_index, parts)):
            key = indexing.BasicIndexer(tuple(map(int, parts)))  # xarray fails to reshape it.
        basic = indexing.IndexingSupport.BASIC
        selected = indexing.explicit_indexing_adapter(key, self.shape, basic, self._read)
        if isinstance(selected, numpy.ndarray):
            selected.flags.writeable = False  # The next read would know nothing of a write.
        return selected

    def _read(self, index: tuple[Any, ...]) -> Any:
        # A whole fetch leaves one copy for all the workers on this host, and a part does not.
        axes = zip(index, map(range, self.shape), strict=True)
        is_whole = all(isinstance(part, slice) and axis[part] == axis for part, axis in axes)
        return self.handle.fetch() if is_whole else self.handle[(*index, ...)]


# Any other wrapper may change the numbers, as decoding does.
_SELECTORS = (
    indexing.CopyOnWriteArray,
    indexing.MemoryCachedArray,
    indexing.LazilyIndexedArray,
    indexing.LazilyVectorizedIndexedArray,
)


def _place(variable: Any) -> list[Any] | None:
    """How it is selected, and from which value. None unless it only selects stored numbers."""
    steps: list[Any] = []
    array = variable._data
    while isinstance(array, _SELECTORS):
        if key := getattr(array, "key", None):
            steps.append((type(key).__name__, key.tuple))
        array = array.array
    return [*steps, array.handle] if isinstance(array, StoredArray) else None


def _describe_to_dask() -> None:
    """Dask would read all of a variable to learn its size, and again to make its token."""
    from dask.sizeof import sizeof
    from dask.tokenize import normalize_token

    plain_size = sizeof.dispatch(xarray.Variable)

    def size(labelled: Any) -> int:
        is_stored = _place(getattr(labelled, "variable", labelled))
        return sys.getsizeof(labelled) if is_stored else plain_size(labelled)

    def token(variable: Any) -> Any:
        if place := _place(variable):
            return normalize_token((type(variable), variable.dims, place, variable.attrs))
        return variable.__dask_tokenize__()

    sizeof.register((xarray.Variable, xarray.DataArray), size)
    normalize_token.register(xarray.Variable, token)


_xarray_errors.guard()
with contextlib.suppress(ImportError):
    _describe_to_dask()
