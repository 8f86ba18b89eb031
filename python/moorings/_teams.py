"""The collective calls on arrays. They need no MPI: the ranks' workers speak to each other."""

from __future__ import annotations

import contextlib
import operator
import threading
from typing import TYPE_CHECKING, Any, TypeAlias

from . import _global_array, _native, _parts, _values
from ._global_array import GlobalArray, lengths
from ._worker import _site
from .errors import BadIndex, NotSaved, Refused, Timeout, Unavailable

if TYPE_CHECKING:
    from collections.abc import Callable, Coroutine, Iterable, Iterator, Sequence

    from numpy.typing import ArrayLike, NDArray

    from . import aio
    from ._native import Handle
    from ._worker import Worker

    _Lengths: TypeAlias = int | Iterable[int]
    _Wanted: TypeAlias = slice | Sequence[slice] | None


class _Share:
    """A rank's arguments, for a `with` block that makes the call.

    A rank that can't make them still takes part, so that no other waits, and then raises why.
    """

    def __init__(self, make: Callable[..., Any], *given: Any) -> None:
        self.error: Exception | None = None
        try:
            self.arguments = make(*given)
        except (Timeout, Unavailable):
            raise
        except Exception as error:
            self.arguments, self.error = str(error), error

    def __enter__(self) -> Any:
        return self.arguments

    def __exit__(self, _kind: object, raised: object, _traceback: object) -> None:
        error, self.error = self.error, None
        if error and isinstance(raised, Refused):
            raise error from None


class _Members:
    def __init__(self, worker: Worker, ids: Iterable[str]) -> None:
        self.ids = tuple(ids)
        """Each rank's worker."""
        self._native = _native.Team(worker, self.ids)
        self.rank: int = self.ids.index(worker.id)
        self.size: int = len(self.ids)
        self._calling = threading.Lock()

    @contextlib.contextmanager
    def _turn(self) -> Iterator[None]:
        """It covers a call's put too, since two puts may end in another order on each rank."""
        if not self._calling.acquire(blocking=False):
            raise Refused("another thread or task is in a call of this team; make them in turn")
        try:
            yield
        finally:
            self._calling.release()

    def _root(self, root: int) -> int:
        if not 0 <= root < self.size:
            raise Refused(f"{root} is not a rank of a team of size {self.size}")
        return root


class Team(_Members):
    """Workers that make the same calls in the same order. `ids` has each one's id, by rank.

    `moorings.mpi.connect` makes one of a communicator. If a rank's arguments are wrong, it raises
    its own error, and those who were waiting for it raise `Refused`. A call that raises `Timeout`
    or `Unavailable`, or is interrupted while it waits, is not over: repeat it to carry it on.
    Every rank makes each team once. A new team hears nothing that was sent to an earlier one.
    """

    def __init__(self, worker: Worker, ids: Iterable[str]) -> None:
        super().__init__(worker, ids)
        self.worker = worker

    def put_global(
        self,
        tile: ArrayLike | None,
        offset: _Lengths | None,
        shape: _Lengths,
        *,
        root: int = 0,
        fill_value: Any = None,
        timeout: float | None = None,
    ) -> GlobalArray | None:
        """Puts each rank's tile. It gives the `GlobalArray` on `root`, and `None` elsewhere.

        It is collective. A rank that has no tile gives `None`.
        """
        root, site, deadline = self._root(root), _site(), _parts.Deadline(timeout)

        def put() -> Handle | None:
            packed = _packed(tile, site)
            with _repeatable_after(deadline):
                return packed and held.enter_context(self.worker._put(packed, timeout))

        with (
            self._turn(),
            contextlib.ExitStack() as held,
            _Share(_tile, put, offset, shape, fill_value) as given,
        ):
            return _array(self._native.gather_tiles(given, root, deadline(), False), fill_value)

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
        with self._turn(), _Share(_boxes, offset, tile_shape, wanted, shape, fill_value) as given:
            return Plan(self._native.plan(given, timeout, False), given, fill_value)


class AsyncTeam(_Members):
    """`moorings.Team`, for asyncio. One team may have ranks of both kinds."""

    def __init__(self, worker: aio.Worker, ids: Iterable[str]) -> None:
        super().__init__(worker.blocking, ids)
        self.worker = worker

    def put_global(
        self,
        tile: ArrayLike | None,
        offset: _Lengths | None,
        shape: _Lengths,
        *,
        root: int = 0,
        fill_value: Any = None,
        timeout: float | None = None,
    ) -> Coroutine[Any, Any, GlobalArray | None]:
        """Puts each rank's tile. It gives the `GlobalArray` on `root`, and `None` elsewhere."""
        root, site, run = self._root(root), _site(), self.worker._run

        async def put_global() -> GlobalArray | None:
            import asyncio

            deadline, put = _parts.Deadline(timeout), asyncio.Future[Any]()
            with self._turn(), contextlib.ExitStack() as held:
                try:
                    packed = _packed(tile, site)
                    saving = packed and run(self.worker._put(packed, timeout))
                    with _repeatable_after(deadline):
                        put.set_result(saving and held.enter_context(await saving))
                except Exception as error:
                    put.set_exception(error)
                with _Share(_tile, put.result, offset, shape, fill_value) as given:
                    gathering = self._native.gather_tiles(given, root, deadline(), True)
                    return _array(await run(gathering), fill_value)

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
        with self._turn(), _Share(_boxes, offset, tile_shape, wanted, shape, fill_value) as given:
            native = await self.worker._run(self._native.plan(given, timeout, True))
            return AsyncPlan(native, given, fill_value, self.worker)


class _Routes:
    def __init__(self, native: _native.Plan, boxes: Any, fill_value: Any) -> None:
        self._native, self._fill_value = native, fill_value
        self.shape = None if native.shape is None else tuple(native.shape)
        """The shape of what this rank wants."""
        steps = (-1 if (step or 1) < 0 else 1 for _, _, step in boxes[1] or ())
        self._ascending: Any = (*(slice(None, None, step) for step in steps), ...)

    def _arrays(self, tile: Any, out: Any, site: str) -> tuple[Any, ...]:
        """What the native run takes, the last of which is what to return."""
        import numpy

        tile = None if tile is None else _plain(tile, "the tile")
        # A rank that gives nothing may take any dtype.
        model = out if isinstance(out, numpy.ndarray) and (tile is None or not tile.size) else tile
        dtype = numpy.dtype(float) if model is None else model.dtype
        if self.shape is not None and out is not None:
            _parts.check_out(out, self.shape, dtype)
        elif self.shape is not None and tile is not None:
            out = numpy.empty_like(tile, shape=self.shape)
        into = None if out is None else _plain(out, "`out`")[self._ascending]
        fill = None if out is None else _global_array.element(self._fill_value, dtype)
        return tile, into, str(dtype) if dtype.kind == "V" else dtype.str, fill, site, out


class Plan(_Routes):
    """Moves a field from one decomposition to another. `Team.plan` makes one."""

    def run(
        self,
        tile: ArrayLike | None,
        *,
        out: NDArray[Any] | None = None,
        timeout: float | None = None,
    ) -> Any:
        """Gives the parts of `tile` to those who want them, and returns what this rank wants.

        It is collective, and can be called at every step, with any dtype. `out` is an array or a
        view to fill, and `tile` may be a view of it. A rank with no tile gives `None`, and `out`.
        """
        with _Share(self._arrays, tile, out, _site()) as given:
            self._native.run(given, timeout, False)
        return given[-1]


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
        timeout: float | None = None,
    ) -> Coroutine[Any, Any, Any]:
        """Returns what this rank wants. `tile` must not change until then."""
        site = _site()

        async def run() -> Any:
            with _Share(self._arrays, tile, out, site) as given:
                await self._worker._run(self._native.run(given, timeout, True))
            return given[-1]

        return run()


@contextlib.contextmanager
def _repeatable_after(deadline: _parts.Deadline) -> Iterator[None]:
    """A put that runs out of time has told no other rank, so its call can be repeated."""
    try:
        yield
    except NotSaved as error:
        if (left := deadline()) is None or left > 0:
            raise
        raise Timeout(str(error)) from None


def _plain(array: Any, name: str) -> NDArray[Any]:
    import numpy

    if numpy.ma.isMaskedArray(array) or (array := numpy.asarray(array)).dtype.hasobject:
        _global_array.refuse_as_not_plain(name)
    return array


def _packed(tile: Any, site: str) -> Any:
    return None if tile is None else (*_values.pack(_plain(tile, "the tile")), site, [])


def _tile(put: Callable[[], Any], offset: Any, shape: Any, fill_value: Any) -> tuple[Any, ...]:
    if (handle := put()) is None:
        return None, (), (), ("", 0), None
    dtype = _global_array.common_dtype([handle])
    element = _global_array.code_in(handle._meta), dtype.itemsize
    place = lengths(offset, "the offset"), lengths(shape, "the shape")
    return handle, *place, element, _global_array.element(fill_value, dtype)


def _array(
    gathered: tuple[_native.Tiling, list[Handle]] | None, fill_value: Any
) -> GlobalArray | None:
    if gathered is None:
        return None
    _global_array.common_dtype(gathered[1])  # Only Python can tell structured dtypes apart.
    array = _global_array.assemble(*gathered)
    if array.fill_value is None and fill_value is not None:
        # A root with no tile learns only now what dtype its fill value has.
        return GlobalArray(array.shape, array.tiles, fill_value=fill_value)
    return array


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
