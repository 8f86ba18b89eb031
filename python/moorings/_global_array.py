"""One array made of many values. Saves name this module's `load`, so that must stay."""

from __future__ import annotations

import copy
import operator
import sys
from typing import TYPE_CHECKING, Any, NoReturn, Self

from . import _foreign, _native
from ._core import _dtype_codes, _elements, _parts, _slabs, _values
from ._core._fill_values import element as element
from ._pools import _queues
from ._worker import _real
from .errors import Refused

if TYPE_CHECKING:
    from collections.abc import Callable, Hashable, Iterable, Sequence

    import dask.array
    import xarray
    from numpy.typing import NDArray

    from ._native import Handle


class GlobalArray:
    """One array made of `(offset, handle)` tiles of any sizes, which may lie on any hosts.

    It is sent, put and published like any object with handles in it. Tiles must not overlap.
    Reading a gap between them gives `fill_value`, or raises `Refused` without one.
    """

    __slots__ = ("__weakref__", "_handles", "_step", "_tiling")

    # A field of a team's step is read through that, until it needs handles.
    _step: _native.StepField | None

    def __init__(
        self,
        shape: int | Iterable[int],
        tiles: Iterable[tuple[int | Iterable[int], Handle]],
        *,
        fill_value: Any = None,
    ) -> None:
        import numpy

        shape, tiles = lengths(shape, "the shape"), list(tiles)
        offsets = [lengths(offset, f"tile {n}'s offset") for n, (offset, _) in enumerate(tiles)]
        self._handles, self._step = tuple(handle for _, handle in tiles), None
        if not tiles and fill_value is None:
            raise Refused("an array with no tiles needs a fill_value, which gives it its dtype")
        dtype = common_dtype(self._handles) if tiles else _foreign.to_numpy(fill_value).dtype
        metas = [handle._meta for handle in self._handles]
        places, fill = list(zip(offsets, metas, strict=True)), element(fill_value, dtype)
        meta = metas[0] if tiles else _values.describe((), dtype, False)
        if not tiles and numpy.dtype(code_in(meta)) != dtype:
            raise Refused(f"only a tile can give an array the dtype {dtype}; give an empty one")
        self._tiling = _native.Tiling(shape, (code_in(meta), dtype.itemsize), places, fill)

    @property
    def shape(self) -> tuple[int, ...]:
        return self._tiling.shape

    @property
    def ndim(self) -> int:
        return len(self.shape)

    @property
    def dtype(self) -> Any:
        if not self._tiling.is_packed and self._handles:
            first = self._handles[0]
            return _values.layout(getattr(first, "_meta", None) or _real(first)._meta).dtype
        return _dtype_codes.dtype_of(self._tiling.dtype)

    @property
    def fill_value(self) -> Any:
        """What a gap reads as, or `None`."""
        import numpy

        fill = self._tiling.fill
        return None if fill is None else numpy.frombuffer(fill, self.dtype)[0]

    @property
    def tiles(self) -> list[tuple[tuple[int, ...], Handle]]:
        """Each tile's offset and handle, in the order in which they were given."""
        if self._tiling.is_packed:
            raise Refused(
                "this array's tiles share their values with the other fields of a step, "
                "so they have no handles of their own; read it by indexing"
            )
        offsets = (offset for offset, _ in self._tiling.tiles)
        return list(zip(offsets, self._handles, strict=True))

    def read(
        self, index: Any = ..., *, out: NDArray[Any] | None = None, timeout: float | None = None
    ) -> Any:
        """A new NumPy array, by basic indexing. Only those elements move.

        `out` is an array or a view to fill instead, of the same shape and dtype.
        """
        reading, result = self._prepare(index, out)
        reading.run(None, timeout)
        return result()

    def _prepare(self, index: Any, out: Any) -> tuple[_native.Reading, Callable[[], Any]]:
        selection, reading = _slabs.select(index, self.shape), _native.Reading()
        place = _parts.place_for(selection, self.dtype, self._tiling.order, out)
        if step := self._step:
            reading.add_step(step, selection.ranges, place)
        else:
            reading.add_global(self._tiling, self._held(), selection.ranges, place)
        return reading, lambda: place[selection.then] if out is None else out

    def _held(self) -> tuple[Handle, ...]:
        """Each tile's handle."""
        if step := self._step:
            self._handles, self._step = tuple(step.hold()), None
        if len(self._handles) != len(self._tiling):
            raise Refused("this global array has been dropped")
        return self._handles

    def to_dask(self) -> dask.array.Array:
        """A lazy array, with one chunk for each tile where the tiles form a grid.

        With `moorings.dask`, a chunk's task prefers a host that has it.
        """
        from . import _chunks

        return _chunks.to_dask(self)

    def to_xarray(self, dims: str | Iterable[Hashable], coords: Any = None) -> xarray.DataArray:
        """The same, with names for its dimensions."""
        import xarray

        array = xarray.DataArray(self.to_dask(), coords, dims)
        array.name = None  # It would be Dask's token.
        return array

    def drop(self) -> None:
        """Drops every tile's handle. Doing so again does nothing."""
        if self._step:
            _queues.hold_fields()
        self._step = None
        for handle in self._handles:
            handle.drop()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.drop()

    def __getitem__(self, index: Any) -> Any:
        return self.read(index)

    __iter__ = None  # Or Python would read it row by row.

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> NDArray[Any]:
        if copy is False:
            raise Refused("a global array can't be read without a copy")
        dtype = self.dtype if dtype is None else dtype
        return _values.guarded_array(
            self, self._described, lambda: self.read().astype(dtype, copy=False)
        )

    @property
    def _described(self) -> bytes:
        """The `meta` that a handle to all its elements would have."""
        return _values.describe(self.shape, self.dtype, False)

    def __eq__(self, other: object) -> Any:
        if other is self:
            return _elements.compare_with_itself(self, self._described, "a global array", "g[...]")
        if isinstance(other, GlobalArray | _native.Handle):
            _elements.check_unequal(self._described)
        return _elements.compare(self._described, other, "a global array", "g[...]")

    def __ne__(self, other: object) -> Any:
        return _elements.negate(self.__eq__(other))

    def __bool__(self) -> bool:
        return _elements.convert(self, self._described, bool) is not False

    def __str__(self) -> str:
        text = _elements.convert(self, self._described, str)
        return repr(self) if text is None else text

    def __complex__(self) -> complex:
        if (number := _elements.convert(self, self._described, complex)) is None:
            raise TypeError("a global array is not a number; use g[...]")
        return complex(number)

    __hash__ = object.__hash__

    def __repr__(self) -> str:
        return f"<GlobalArray of shape {self.shape} and {self.dtype}, in {len(self._tiling)} tiles>"

    def __copy__(self) -> GlobalArray:
        return assemble(self._tiling, [*map(copy.copy, self._held())])

    def __reduce__(self) -> tuple[Any, ...]:
        return load, self._form()

    def _form(self) -> tuple[bytes, list[Handle]]:
        return self._tiling.text, list(self._held())


GlobalArray.__module__ = "moorings"


def load(text: bytes, handles: Sequence[Handle]) -> GlobalArray:
    return assemble(_native.Tiling.from_text(text), handles)


def assemble(tiling: _native.Tiling, handles: Sequence[Handle]) -> GlobalArray:
    if len(tiling) != len(handles):
        raise Refused(f"a global array of {len(tiling)} tiles came with {len(handles)} handles")
    array = GlobalArray.__new__(GlobalArray)
    array._tiling, array._handles, array._step = tiling, tuple(handles), None
    return array


def of_step(tiling: _native.Tiling, field: _native.StepField) -> GlobalArray:
    array = GlobalArray.__new__(GlobalArray)
    array._tiling, array._handles, array._step = tiling, (), field
    return array


def lengths(given: Any, name: str) -> tuple[int, ...]:
    try:
        numbers = tuple(map(operator.index, given if hasattr(given, "__iter__") else [given]))
    except TypeError:
        raise Refused(f"{name} must be one integer for each axis, and not {given!r}") from None
    if not all(0 <= number < 2**63 for number in numbers):
        raise Refused(f"{name} is out of bounds: {numbers} has a negative number, or a huge one")
    return numbers


def common_dtype(handles: Sequence[Handle]) -> Any:
    first = None
    for number, handle in enumerate(handles):
        if not isinstance(meta := getattr(handle, "_meta", None), bytes):
            raise Refused(
                f"tile {number} is a {type(handle).__name__}; put it, and give the handle"
            )
        if not (layout := _values.layout(meta)).order:
            refuse_as_not_plain(f"tile {number}")
        first = layout.dtype if first is None else first
        if layout.dtype != first:
            raise Refused(
                f"tile {number} has dtype {layout.dtype}, and tile 0 has {first}; "
                "convert them to one"
            )
    return first


def refuse_as_not_plain(name: str) -> NoReturn:
    raise Refused(
        f"{name} is not a plain array; give one with no mask, and no Python objects in it"
    )


def code_in(meta: bytes) -> str:
    array, _ = _native.read_description(meta)
    return array[0] if array else refuse_as_not_plain("the tile")


def plain(given: Any, name: str) -> NDArray[Any]:
    """A tile's elements. One that is lazy shows its mask only once it has been read."""
    import numpy

    array = _foreign.to_numpy(given)
    # Importing `numpy.ma` here could turn a signal's exception into another error.
    if (
        isinstance(given, getattr(sys.modules.get("numpy.ma"), "MaskedArray", ()))
        or array.dtype.hasobject
        or (type(array) is not numpy.ndarray and _values.hides_something(array))
    ):
        refuse_as_not_plain(name)
    return numpy.asarray(array)


def with_roots_fill_value(array: GlobalArray, fill_value: Any) -> GlobalArray:
    """A root with no tile learns only from the others' what dtype its fill value has."""
    own, others = element(fill_value, array.dtype), array._tiling.fill
    if own is None or own == others:
        return array
    if others is None:
        return GlobalArray(array.shape, array.tiles, fill_value=fill_value)
    with array:
        raise Refused(
            f"the root gives the fill value {fill_value!r}, and another rank {array.fill_value}"
        )
