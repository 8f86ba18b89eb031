"""Plans, which move a field from one decomposition to another."""

from __future__ import annotations

import functools
import operator
from typing import TYPE_CHECKING, Any

from .. import _global_array, _native, _pickling
from .._core import _parts, _signals
from .._core._fill_values import X87_BYTES, X87_FRACTION_BITS
from .._global_array import lengths
from .._worker import _site
from ..errors import BadIndex, Refused, Timeout, Unavailable

if TYPE_CHECKING:
    from collections.abc import Callable, Coroutine, Iterable

    from numpy.typing import ArrayLike, NDArray

    from .. import aio


# As in `_teams`, nothing may be put between reading a call's `result` and returning it.


class _Routes:
    def __init__(self, native: _native.Plan, boxes: Any, fill_value: Any) -> None:
        self._native, self._fill_value = native, fill_value
        self._shapes = [*map(tuple, native.shapes)]
        self._ascending: list[Any] = [
            (*(slice(None, None, -1 if (step or 1) < 0 else 1) for _, _, step in cuts), ...)
            for cuts in boxes[1]
        ]

    def _arrays(self, tiles: list[Any], outs: list[Any], step: Any, site: str) -> tuple[Any, ...]:
        """What the native run takes, the last of which is the arrays to fill."""
        import numpy

        tiles = [_global_array.plain(tile, "the tile") for tile in tiles]
        given = [tile for tile in tiles if tile.size]
        # A rank that gives nothing may take any dtype.
        models = given or [out for out in outs if isinstance(out, numpy.ndarray)] or tiles
        dtype = models[0].dtype if models else numpy.dtype(float)
        if others := [tile.dtype for tile in given if tile.dtype != dtype]:
            raise Refused(f"one tile has dtype {dtype} and one {others[0]}; convert them to one")
        for out, shape in zip(outs, self._shapes, strict=False):
            _parts.check_out(out, shape, dtype)
        if tiles and not outs:
            outs = [_array_like(models[0], shape) for shape in self._shapes]
        into = [_global_array.plain(out, "`out`") for out in outs]
        into[: len(self._shapes)] = map(operator.getitem, into, self._ascending)
        fill = _global_array.element(self._fill_value, dtype) if outs else None
        code = str(dtype) if dtype.kind == "V" else dtype.str
        return tiles, into, code, _significant(dtype), fill, step, site, outs


class _OneBox(_Routes):
    def __init__(self, native: _native.Plan, boxes: Any, fill_value: Any) -> None:
        super().__init__(native, boxes, fill_value)
        self.shape = self._shapes[0] if self._shapes else None
        """The shape of what this rank wants."""

    def _given(self, tile: Any, out: Any, step: Any, site: str) -> tuple[Any, ...]:
        return self._arrays(
            [] if tile is None else [tile], [] if out is None else [out], step, site
        )


class _Blocks(_Routes):
    def __init__(self, native: _native.Plan, boxes: Any, fill_value: Any) -> None:
        super().__init__(native, boxes, fill_value)
        self.shapes = list(self._shapes)
        """The shape of each box that this rank wants."""

    def _given(self, tiles: Any, out: Any, step: Any, site: str) -> tuple[Any, ...]:
        outs = [] if out is None else _listed(out, "`out`", "arrays")
        if out is not None and len(outs) != len(self._shapes):
            raise Refused(f"`out` has {len(outs)} arrays, for {len(self._shapes)} wanted boxes")
        return self._arrays(_listed(tiles, "`tiles`", "arrays"), outs, step, site)


class Plan(_OneBox):
    """Moves a field from one decomposition to another. `Team.plan` makes one."""

    def run(
        self,
        tile: ArrayLike | None,
        *,
        out: NDArray[Any] | None = None,
        step: int | None = None,
        timeout: float | None = None,
    ) -> Any:
        """Gives the parts of `tile` to those who want them, and returns what this rank wants.

        Every rank of the team calls it, at any step and with any dtype. `out` is an array or a
        view to fill, and `tile` may be a view of it. A rank with no tile gives `None`, and `out`.
        `step` is the program's own number for the call. If the ranks' differ, the team ends.
        """
        return self._native.run(
            _or_error(self._given, tile, out, step, _site()), _filled, timeout, False
        ).result


class AsyncPlan(_OneBox):
    """`moorings.Plan`, for asyncio."""

    def __init__(
        self, native: _native.Plan, boxes: Any, fill_value: Any, worker: aio.Worker
    ) -> None:
        super().__init__(native, boxes, fill_value)
        self._worker = worker

    def run(
        self,
        tile: ArrayLike | None,
        *,
        out: NDArray[Any] | None = None,
        step: int | None = None,
        timeout: float | None = None,
    ) -> Coroutine[Any, Any, Any]:
        """Returns what this rank wants. `tile` must not change until then."""
        site = _site()

        async def run() -> Any:
            call = self._native.run(
                _or_error(self._given, tile, out, step, site), _filled, timeout, True
            )
            return (await self._worker._run(call)).result

        return run()


class BlockPlan(_Blocks):
    """A plan in which a rank has any number of boxes. `Team.plan_blocks` makes one."""

    def run(
        self,
        tiles: Iterable[ArrayLike],
        *,
        out: Iterable[NDArray[Any]] | None = None,
        step: int | None = None,
        timeout: float | None = None,
    ) -> list[Any]:
        """As `Plan.run`, with a list of arrays for the boxes that this rank has, and one for
        those that it wants.
        """
        return self._native.run(
            _or_error(self._given, tiles, out, step, _site()), _all_filled, timeout, False
        ).result


class AsyncBlockPlan(_Blocks):
    """`moorings.BlockPlan`, for asyncio."""

    def __init__(
        self, native: _native.Plan, boxes: Any, fill_value: Any, worker: aio.Worker
    ) -> None:
        super().__init__(native, boxes, fill_value)
        self._worker = worker

    def run(
        self,
        tiles: Iterable[ArrayLike],
        *,
        out: Iterable[NDArray[Any]] | None = None,
        step: int | None = None,
        timeout: float | None = None,
    ) -> Coroutine[Any, Any, list[Any]]:
        """Returns what this rank wants. `tiles` must not change until then."""
        site = _site()

        async def run() -> list[Any]:
            call = self._native.run(
                _or_error(self._given, tiles, out, step, site), _all_filled, timeout, True
            )
            return (await self._worker._run(call)).result

        return run()


def _or_error(make: Callable[..., Any], *given: Any) -> Any:
    """A rank's arguments, or why it has none. It takes part even then, so that no other waits."""
    try:
        return make(*given)
    except Exception as error:
        if isinstance(error, Timeout | Unavailable) or _signals.is_from_a_handler(error):
            raise
        return error


@functools.lru_cache(64)
def _significant(dtype: Any) -> bytes:
    """An element's bits that are not padding, which NumPy leaves unwritten. Empty means all."""
    import numpy

    def of(dtype: Any) -> NDArray[Any]:
        if dtype.subdtype:
            return numpy.resize(of(dtype.base), dtype.itemsize)
        bits = numpy.full(dtype.itemsize, 255 if dtype.names is None else 0, "u1")
        for field, at, *_ in (dtype.fields or {}).values():
            bits[at : at + field.itemsize] |= of(field)
        is_long = dtype.type in (numpy.longdouble, numpy.clongdouble)
        if is_long and numpy.finfo("g").nmant == X87_FRACTION_BITS:
            parts = bits.reshape(-1, numpy.dtype("g").itemsize)
            parts[:, :: 1 if dtype.isnative else -1][:, X87_BYTES:] = 0
        return bits

    return b"" if (bits := of(dtype)).all() else bits.tobytes()


def _filled(arrays: tuple[Any, ...], _: None) -> Any:
    return arrays[-1][0] if arrays[-1] else None


def _all_filled(arrays: tuple[Any, ...], _: None) -> list[Any]:
    return list(arrays[-1])


def _array_like(tile: NDArray[Any], shape: tuple[int, ...]) -> NDArray[Any]:
    import numpy

    if _pickling.in_fortran_order(tile):  # NumPy can't tell that of one row, or of none.
        return _parts.new_array(shape, tile.dtype, "F")
    return numpy.empty_like(tile, shape=shape)


def _listed(given: Any, name: str, items: str) -> list[Any]:
    if not hasattr(given, "__iter__"):
        raise Refused(f"{name} must be a list of {items}, and not {given!r}")
    return list(given)


def one_box(offset: Any, own_shape: Any, wanted: Any, *field: Any) -> tuple[Any, ...]:
    """What the native plan takes."""
    has = []
    if own_shape is not None:
        has = [(lengths(offset, "the offset"), lengths(own_shape, "the tile's shape"))]
    return has, [] if wanted is None else [_cuts(wanted)], *_field(*field)


def blocks(has: Any, wants: Any, shape: Any, *rest: Any) -> tuple[Any, ...]:
    """The same, of lists of boxes."""
    for name, given in ("`has`", has), ("`wants`", wants):
        if isinstance(given, tuple) and any(isinstance(it, slice) for it in given):
            raise Refused(f"{name} must be a list of boxes, and {given!r} is one box")
    shape = lengths(shape, "the shape")
    regions = [_region(_cuts(box), shape) for box in _listed(has, "`has`", "boxes")]
    return regions, [*map(_cuts, _listed(wants, "`wants`", "boxes"))], *_field(shape, *rest)


def _field(shape: Any, periodic: Any, fill_value: Any) -> tuple[Any, ...]:
    axes = list(periodic) if hasattr(periodic, "__iter__") else [periodic]
    if not all(hasattr(it, "__index__") and not isinstance(it, bool) for it in axes):
        raise Refused(f"`periodic` has the numbers of axes, such as (1,), and not {periodic!r}")
    return None if shape is None else lengths(shape, "the shape"), axes, fill_value is not None


def _region(cuts: list[list[Any]], shape: tuple[int, ...]) -> tuple[tuple[int, ...], ...]:
    """The offset and the shape of a box that a rank has. One that passes an edge is not clipped."""
    if len(cuts) > len(shape) or any(step not in (None, 1) for _, _, step in cuts):
        raise Refused(f"a box in `has` has a slice with no step for each of {len(shape)} axes")
    offset, own = [0] * len(shape), list(shape)
    for axis, (start, stop, _) in enumerate(cuts):
        offset[axis] = start or 0
        own[axis] = (shape[axis] if stop is None else stop) - offset[axis]
    return lengths(offset, "the start of a box in `has`"), lengths(own, "the shape of that box")


def _cuts(box: Any) -> list[list[int | None]]:
    return [*map(_cut, box if isinstance(box, tuple | list) else [box])]


def _cut(part: Any) -> list[int | None]:
    if not isinstance(part, slice):
        raise BadIndex(f"what a rank wants is a tuple of slices, and {part!r} is no slice")
    numbers, most = (part.start, part.stop, part.step), 2**63 - 1
    return [None if it is None else max(-most, min(operator.index(it), most)) for it in numbers]
