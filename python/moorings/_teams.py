"""The collective calls on arrays. They need no MPI: the ranks' workers speak to each other."""

from __future__ import annotations

import functools
import operator
from typing import TYPE_CHECKING, Any, TypeAlias

from . import _global_array, _native, _parts, _pickling, _signals, _values
from ._fill_values import X87_BYTES, X87_FRACTION_BITS
from ._global_array import GlobalArray, lengths
from ._worker import _site
from .errors import BadIndex, Timeout, Unavailable

if TYPE_CHECKING:
    from collections.abc import Callable, Coroutine, Iterable, Sequence

    from numpy.typing import ArrayLike, NDArray

    from . import aio
    from ._native import Handle
    from ._worker import Worker

    _Lengths: TypeAlias = int | Iterable[int]
    _Wanted: TypeAlias = slice | Sequence[slice] | None


# Each call ends by reading a `result`, which is what makes it over. Python runs no signal's handler
# between that and the return, so nothing may be put there: not even the end of a `with`.


class _Members:
    def __init__(self, worker: Worker, ids: Iterable[str], name: str | None) -> None:
        if not isinstance(name, str | None):
            raise TypeError(f"a team's name is text, such as 'step 7', and not {name!r}")
        self.name = name
        self.ids = tuple(ids)
        """Each rank's worker."""
        self._native = _native.Team(worker, self.ids, name or "")
        self.rank: int = self.ids.index(worker.id)
        self.size: int = len(self.ids)


class Team(_Members):
    """Workers that make the same calls in the same order. `ids` has each one's id, by rank.

    `moorings.mpi.connect` makes one of a communicator. A call that raises `Timeout` or
    `Unavailable`, or is interrupted, is not over: repeat it to carry it on. An error that the ranks
    might not share ends the team and its plans, and every rank raises. They can then make a new
    team, which hears nothing that was sent to an earlier one.

    Teams of the same workers and `name` are matched in the order in which each rank makes them. If
    a rank leaves one unused, the later ones are refused. A team with a new name always works.
    """

    def __init__(self, worker: Worker, ids: Iterable[str], *, name: str | None = None) -> None:
        super().__init__(worker, ids, name)
        self.worker = worker

    def put_global(
        self,
        tile: ArrayLike | None,
        offset: _Lengths | None,
        shape: _Lengths,
        *,
        root: int = 0,
        fill_value: Any = None,
        step: int | None = None,
        timeout: float | None = None,
    ) -> GlobalArray | None:
        """Puts each rank's tile. It gives the `GlobalArray` on `root`, and `None` elsewhere.

        It is collective. A rank that has no tile gives `None`. `step` is as in `Plan.run`.
        """
        given = tile, offset, shape, root, fill_value, step, _site()
        return self._native.put_global(
            _or_error(_tile, *given), lambda _, it: _array(it, fill_value), timeout, False
        ).result

    def plan(
        self,
        offset: _Lengths | None,
        tile_shape: _Lengths | None,
        wanted: _Wanted,
        *,
        shape: _Lengths | None = None,
        fill_value: Any = None,
        timeout: float | None = None,
    ) -> Plan:
        """Works out how to move a field from the box that each rank has to the one that it wants.

        It is collective. `wanted` is a tuple of slices. A rank that has nothing, or wants nothing,
        gives `None` for that. The field ends where its last tiles do, unless `shape` is given.
        """
        return self._native.plan(
            _or_error(_boxes, offset, tile_shape, wanted, shape, fill_value),
            lambda boxes, native: Plan(native, boxes, fill_value),
            timeout,
            False,
        ).result


class AsyncTeam(_Members):
    """`moorings.Team`, for asyncio. One team may have ranks of both kinds."""

    def __init__(self, worker: aio.Worker, ids: Iterable[str], *, name: str | None = None) -> None:
        super().__init__(worker.blocking, ids, name)
        self.worker = worker

    def put_global(
        self,
        tile: ArrayLike | None,
        offset: _Lengths | None,
        shape: _Lengths,
        *,
        root: int = 0,
        fill_value: Any = None,
        step: int | None = None,
        timeout: float | None = None,
    ) -> Coroutine[Any, Any, GlobalArray | None]:
        """Puts each rank's tile. It gives the `GlobalArray` on `root`, and `None` elsewhere."""
        given = tile, offset, shape, root, fill_value, step, _site()

        def start() -> _native.Call[_native.Ready[GlobalArray | None]]:
            return self._native.put_global(
                _or_error(_tile, *given), lambda _, it: _array(it, fill_value), timeout, True
            )

        async def put_global() -> GlobalArray | None:
            return (await self.worker._run(start())).result

        return put_global()

    async def plan(
        self,
        offset: _Lengths | None,
        tile_shape: _Lengths | None,
        wanted: _Wanted,
        *,
        shape: _Lengths | None = None,
        fill_value: Any = None,
        timeout: float | None = None,
    ) -> AsyncPlan:
        """Works out how to move a field from the box that each rank has to the one it wants."""
        call = self._native.plan(
            _or_error(_boxes, offset, tile_shape, wanted, shape, fill_value),
            lambda boxes, native: AsyncPlan(native, boxes, fill_value, self.worker),
            timeout,
            True,
        )
        return (await self.worker._run(call)).result


class _Routes:
    def __init__(self, native: _native.Plan, boxes: Any, fill_value: Any) -> None:
        self._native, self._fill_value = native, fill_value
        self.shape = None if native.shape is None else tuple(native.shape)
        """The shape of what this rank wants."""
        steps = (-1 if (step or 1) < 0 else 1 for _, _, step in boxes[1] or ())
        self._ascending: Any = (*(slice(None, None, step) for step in steps), ...)

    def _arrays(self, tile: Any, out: Any, step: Any, site: str) -> tuple[Any, ...]:
        """What the native run takes, the last of which is what to return."""
        import numpy

        tile = None if tile is None else _global_array.plain(tile, "the tile")
        # A rank that gives nothing may take any dtype.
        model = out if isinstance(out, numpy.ndarray) and (tile is None or not tile.size) else tile
        dtype = numpy.dtype(float) if model is None else model.dtype
        if self.shape is not None and out is not None:
            _parts.check_out(out, self.shape, dtype)
        elif self.shape is not None and tile is not None:
            out = numpy.empty_like(tile, shape=self.shape)
            if _pickling.in_fortran_order(tile):  # NumPy can't tell that of one row, or of none.
                out = _parts.new_array(self.shape, dtype, "F")
        into = None if out is None else _global_array.plain(out, "`out`")[self._ascending]
        fill = None if out is None else _global_array.element(self._fill_value, dtype)
        code = str(dtype) if dtype.kind == "V" else dtype.str
        return tile, into, code, _significant(dtype), fill, step, site, out


class Plan(_Routes):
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
            _or_error(self._arrays, tile, out, step, _site()), _filled, timeout, False
        ).result


class AsyncPlan(_Routes):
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
                _or_error(self._arrays, tile, out, step, site), _filled, timeout, True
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
    return arrays[-1]


def _packed(tile: Any, site: str) -> Any:
    return (
        None if tile is None else (*_values.pack(_global_array.plain(tile, "the tile")), site, [])
    )


def _tile(
    tile: Any, offset: Any, shape: Any, root: Any, fill_value: Any, step: Any, site: str
) -> tuple[Any, ...]:
    if (packed := _packed(tile, site)) is None:
        return None, root, step, (), (), ("", 0), None if fill_value is None else b""
    parts, _, meta, *_ = packed
    code, dtype = _global_array.code_in(meta), _values.layout(meta).dtype
    place = lengths(offset, "the offset"), lengths(shape, "the shape")
    own = parts[0] if parts else b"", _significant(dtype), meta, site
    return own, root, step, *place, (code, dtype.itemsize), _global_array.element(fill_value, dtype)


def _array(
    gathered: tuple[_native.Tiling, list[Handle]] | None, fill_value: Any
) -> GlobalArray | None:
    if gathered is None:
        return None
    _global_array.common_dtype(gathered[1])  # Only Python can tell structured dtypes apart.
    return _global_array.with_roots_fill_value(_global_array.assemble(*gathered), fill_value)


def _boxes(
    offset: Any, own_shape: Any, wanted: Any, shape: Any, fill_value: Any
) -> tuple[Any, ...]:
    has = cuts = None
    if own_shape is not None:
        has = lengths(offset, "the offset"), lengths(own_shape, "the tile's shape")
    if wanted is not None:
        cuts = [*map(_cut, wanted if isinstance(wanted, tuple | list) else [wanted])]
    return has, cuts, None if shape is None else lengths(shape, "the shape"), fill_value is not None


def _cut(part: Any) -> list[int | None]:
    if not isinstance(part, slice):
        raise BadIndex(f"what a rank wants is a tuple of slices, and {part!r} is no slice")
    numbers, most = (part.start, part.stop, part.step), 2**63 - 1
    return [None if it is None else max(-most, min(operator.index(it), most)) for it in numbers]
