"""A team's writer, and the bodies of its steps."""

from __future__ import annotations

import collections
import functools
from collections.abc import ItemsView, Mapping, ValuesView
from types import GeneratorType, NoneType
from typing import TYPE_CHECKING, Any, NoReturn, Self

from .. import _global_array, _native
from .._core import _dtype_codes, _streams
from .._global_array import lengths
from .._pickling import in_fortran_order
from .._worker import _site
from ..errors import Refused
from ._plans import _or_error, _significant

if TYPE_CHECKING:
    from collections.abc import Awaitable, Callable, Coroutine, Iterable

    from numpy.typing import ArrayLike


class Tile:
    """For a team's writer: an `array` that lies at `offset` in a field of `shape`.

    It may be a view, and is not copied until it is written. Gaps read as `fill_value`.
    """

    __slots__ = ("array", "fill_value", "offset", "shape")

    def __init__(
        self,
        array: ArrayLike,
        offset: int | Iterable[int],
        shape: int | Iterable[int],
        *,
        fill_value: Any = None,
    ) -> None:
        self.array, self.offset, self.shape, self.fill_value = array, offset, shape, fill_value

    def __reduce__(self) -> NoReturn:
        raise TypeError(
            "only a team's writer takes a Tile, as a value of its dict or in a list there"
        )


class _Writer(_streams._Local):
    def __init__(self, name: str, native: _native.TeamWriter, rank: int) -> None:
        self.name = name
        self.last_step = native.last_step
        """The stream's highest step when this was opened, or None."""
        self._native, self._rank = native, rank

    def __repr__(self) -> str:
        return f"<TeamWriter of {self.name!r}>"

    def _fields(self, fields: Any, step: Any, site: str) -> tuple[Any, ...]:
        """What the native write takes."""
        if not isinstance(fields, Mapping):
            raise Refused(f"a step is a dict of its fields, and not a {type(fields).__name__}")
        tiles: list[tuple[Any, ...]] = []
        others: list[str] = []
        empties: list[str] = []
        values = {}
        for key, value in fields.items():
            if not isinstance(key, str):
                raise Refused(f"a field's name is text, and not {key!r}")
            if isinstance(value, Tile):
                tiles.append(_described(key, value))
                continue
            listed = value if isinstance(value, (list, tuple)) else (value,)
            own = [_described(key, it) for it in listed if isinstance(it, Tile)]
            if own and len(own) < len(listed):
                raise Refused(f"the list for {key!r} has tiles and other things; give only tiles")
            tiles += own
            if not own:
                values[key] = value
                # An empty list may stand for no tiles.
                (others if listed else empties).append(key)
                if self._rank != 0 and _may_hide_a_tile(value):
                    raise Refused(
                        f"the value of {key!r} has a Tile inside it, or is an iterator; "
                        "give a Tile as a value of the step's dict, or in a list there"
                    )
        return tiles, (others, empties), values if values and self._rank == 0 else None, step, site


class TeamWriter(_Writer):
    """Adds one item to a stream for each step of a team. `Team.writer` opens one.

    The end of `with` closes it. After an exception it counts as having died instead.
    """

    def write(
        self, fields: Mapping[str, Any], *, step: int | None = None, timeout: float | None = None
    ) -> None:
        """Adds one step, and returns once this rank's arrays are copied. Every rank calls it.

        Readers get a `GlobalArray` for each key whose value is a `Tile` or a list of them, and
        otherwise rank 0's value. After a `Timeout` or an interruption, repeat the call.
        """
        return self._native.write(
            _or_error(self._fields, fields, step, _site()), _nothing, timeout, False
        ).result

    def flush(self, *, timeout: float | None = None) -> None:
        """Returns once all that this rank has written is confirmed."""
        self._native.flush((timeout, False))

    def close(self, *, timeout: float | None = None) -> None:
        """Returns once all is confirmed and every rank has closed. It can be repeated."""
        self._native.close((timeout, False))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, raised: object, *_: object) -> None:
        try:
            if raised is None:
                self.close()
        finally:
            self._native.abort()


class AsyncTeamWriter(_Writer):
    """`moorings.TeamWriter`, for asyncio."""

    def __init__(
        self, name: str, native: _native.TeamWriter, rank: int, run: Callable[[Any], Awaitable[Any]]
    ) -> None:
        super().__init__(name, native, rank)
        self._run = run

    def write(
        self, fields: Mapping[str, Any], *, step: int | None = None, timeout: float | None = None
    ) -> Coroutine[Any, Any, None]:
        """Adds one step. The arrays must not change until it returns."""
        site = _site()

        async def write() -> Any:
            given = _or_error(self._fields, fields, step, site)
            return (await self._run(self._native.write(given, _nothing, timeout, True))).result

        return write()

    async def flush(self, *, timeout: float | None = None) -> None:
        """Returns once all that this rank has written is confirmed."""
        await self._run(self._native.flush((timeout, True)))

    async def close(self, *, timeout: float | None = None) -> None:
        """Returns once all is confirmed and every rank has closed. It can be repeated."""
        await self._run(self._native.close((timeout, True)))

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, raised: object, *_: object) -> None:
        try:
            if raised is None:
                await self.close()
        finally:
            self._native.abort()


def opening(name: str, *terms: Any) -> tuple[Any, ...]:
    return name, _streams.terms(*terms)


def _nothing(*_: object) -> None:
    pass


_SCALARS = frozenset({int, float, str, bytes, bool, NoneType})
_COLLECTIONS = list, tuple, set, frozenset, collections.deque, ValuesView, ItemsView


def _may_hide_a_tile(value: Any) -> bool:
    """Only rank 0 pickles its values, which refuses such a tile. The others have to look."""
    unseen, seen = [value], {}
    while unseen:
        if type(it := unseen.pop()) in _SCALARS or id(it) in seen:
            continue
        seen[id(it)] = it
        if isinstance(it, (Tile, GeneratorType, map)):
            return True
        if isinstance(it, dict):
            unseen += it.values()
        elif isinstance(it, _COLLECTIONS):
            unseen += it
    return False


def _described(key: str, tile: Tile) -> tuple[Any, ...]:
    import numpy

    array: Any = tile.array
    if type(array) is not numpy.ndarray:
        array = _global_array.plain(array, f"the tile of {key!r}")
    dtype, offset, shape, fill = array.dtype, tile.offset, tile.shape, tile.fill_value
    head = key, array, in_fortran_order(array)
    if dtype.kind not in "biufcmMSU" or dtype.metadata:
        # Equal dtypes may differ in their metadata, and fields can be renamed in place.
        return *head, *_place(key, dtype, offset, shape, fill)
    if (
        type(offset) is type(shape) is tuple
        # Other integers, such as a tensor of one element, may have changed since the last step.
        and {*map(type, offset + shape)} <= {int, numpy.intp}
        and isinstance(fill, (NoneType, int, float))
    ):
        # Its text tells -0.0 from 0.0.
        return *head, *_known_place(key, dtype, offset, shape, fill, fill == 0 and str(fill))
    return *head, *_place(key, dtype, offset, shape, fill)


def _place(
    key: str, dtype: Any, offset: Any, shape: Any, fill_value: Any, *_: object
) -> tuple[Any, ...]:
    if not (code := _dtype_codes.code_of(dtype)):
        raise Refused(
            f"the tile of {key!r} has dtype {dtype}, which a step can't describe; "
            "write numbers, times, text or records of those, with no metadata"
        )
    place = lengths(offset, "the offset"), lengths(shape, "the shape")
    fill = _global_array.element(fill_value, dtype)
    return (code, dtype.itemsize), _significant(dtype), *place, fill


# Checking a small tile's place takes as long as copying it, and is the same at every step.
_known_place = functools.lru_cache(4096, typed=True)(_place)


def body(
    given: list[tuple[str, _native.Tiling, _native.StepField]], plain: dict[str, Any] | None
) -> dict[str, Any]:
    fields = {name: _global_array.of_step(tiling, field) for name, tiling, field in given}
    return fields | {key: value for key, value in (plain or {}).items() if key not in fields}
