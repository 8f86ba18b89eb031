"""The collective calls on arrays. They need no MPI: the ranks' workers speak to each other."""

from __future__ import annotations

from functools import cached_property
from typing import TYPE_CHECKING, Any, TypeAlias

from .. import _global_array, _native
from .._core import _values
from .._global_array import GlobalArray, lengths
from .._worker import _site
from . import _plans, _steps
from ._plans import AsyncBlockPlan, AsyncPlan, BlockPlan, Plan, _or_error, _significant
from ._steps import AsyncTeamWriter, TeamWriter

if TYPE_CHECKING:
    from collections.abc import Coroutine, Iterable, Sequence

    from numpy.typing import ArrayLike

    from .. import aio
    from .._core._streams import WhenFull
    from .._native import Handle
    from .._worker import Worker

    _Lengths: TypeAlias = int | Iterable[int]
    _Box: TypeAlias = slice | Sequence[slice]
    _Wanted: TypeAlias = _Box | None


# Each call ends by reading a `result`, which is what makes it over. Python runs no signal's handler
# between that and the return, so nothing may be put there: not even the end of a `with`.


class _Members:
    def __init__(self, worker: Worker, ids: Iterable[str], name: str | None) -> None:
        if not isinstance(name, str | None):
            raise TypeError(f"a team's name is text, such as 'step 7', and not {name!r}")
        self._adopt(_native.Team(worker, tuple(ids), name or ""), name)

    def _adopt(self, native: _native.Team, name: str | None) -> None:
        self._native, self.name = native, name
        self.rank, self.size = native.rank_and_size

    @cached_property
    def ids(self) -> tuple[str, ...]:
        """Each rank's worker."""
        return tuple(self._native.ids)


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

    @staticmethod
    def join(
        worker: Worker, name: str, rank: int, size: int, *, timeout: float | None = None
    ) -> Team:
        """Makes a team of the workers that are waiting under `name`, once each rank is there.

        A later join as the same rank displaces this one, which raises `Refused`. The name can be
        joined again at any time, as after a death, and that makes another team.
        """
        team = Team.__new__(Team)
        team._adopt(_native.Team.join(worker, (name, rank, size), timeout, False), name)
        team.worker = worker
        return team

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
        periodic: _Lengths = (),
        fill_value: Any = None,
        timeout: float | None = None,
    ) -> Plan:
        """Works out how to move a field from the box that each rank has to the one that it wants.

        It is collective. `wanted` is a tuple of slices. A rank that has nothing, or wants nothing,
        gives `None` for that. The field ends where its last tiles do, unless `shape` is given.
        On the `periodic` axes `wanted` may pass either edge, and -1 is the point before the first.
        """
        return self._native.plan(
            _or_error(_plans.one_box, offset, tile_shape, wanted, shape, periodic, fill_value),
            lambda boxes, native: Plan(native, boxes, fill_value),
            timeout,
            False,
        ).result

    def plan_blocks(
        self,
        has: Iterable[_Box],
        wants: Iterable[_Box],
        *,
        shape: _Lengths,
        periodic: _Lengths = (),
        fill_value: Any = None,
        timeout: float | None = None,
    ) -> BlockPlan:
        """The same for lists of boxes, each a tuple of slices. Its `run` takes and gives lists."""
        return self._native.plan(
            _or_error(_plans.blocks, has, wants, shape, periodic, fill_value),
            lambda boxes, native: BlockPlan(native, boxes, fill_value),
            timeout,
            False,
        ).result

    def writer(
        self,
        name: str,
        *,
        keep: int = 8,
        when_full: WhenFull = "wait",
        cursors: Iterable[str] = (),
        end: bool = True,
        resume: bool = False,
        timeout: float | None = None,
    ) -> TeamWriter:
        """Opens a stream for the team's steps, and closes any other team's writer of it.

        It is collective, and the arguments are those of `Worker.writer`.
        """
        return self._native.writer(
            _or_error(_steps.opening, name, keep, when_full, cursors, end, resume),
            lambda _, native: TeamWriter(name, native, self.rank),
            timeout,
            False,
        ).result


class AsyncTeam(_Members):
    """`moorings.Team`, for asyncio. One team may have ranks of both kinds."""

    def __init__(self, worker: aio.Worker, ids: Iterable[str], *, name: str | None = None) -> None:
        super().__init__(worker.blocking, ids, name)
        self.worker = worker

    @staticmethod
    async def join(
        worker: aio.Worker, name: str, rank: int, size: int, *, timeout: float | None = None
    ) -> AsyncTeam:
        """Makes a team of the workers that are waiting under `name`, once each rank is there."""
        call = _native.Team.join(worker.blocking, (name, rank, size), timeout, True)
        team = AsyncTeam.__new__(AsyncTeam)
        team._adopt(await worker._run(call), name)
        team.worker = worker
        return team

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
        periodic: _Lengths = (),
        fill_value: Any = None,
        timeout: float | None = None,
    ) -> AsyncPlan:
        """Works out how to move a field from the box that each rank has to the one it wants."""
        call = self._native.plan(
            _or_error(_plans.one_box, offset, tile_shape, wanted, shape, periodic, fill_value),
            lambda boxes, native: AsyncPlan(native, boxes, fill_value, self.worker),
            timeout,
            True,
        )
        return (await self.worker._run(call)).result

    async def plan_blocks(
        self,
        has: Iterable[_Box],
        wants: Iterable[_Box],
        *,
        shape: _Lengths,
        periodic: _Lengths = (),
        fill_value: Any = None,
        timeout: float | None = None,
    ) -> AsyncBlockPlan:
        """The same for lists of boxes, each a tuple of slices. Its `run` takes and gives lists."""
        call = self._native.plan(
            _or_error(_plans.blocks, has, wants, shape, periodic, fill_value),
            lambda boxes, native: AsyncBlockPlan(native, boxes, fill_value, self.worker),
            timeout,
            True,
        )
        return (await self.worker._run(call)).result

    async def writer(
        self,
        name: str,
        *,
        keep: int = 8,
        when_full: WhenFull = "wait",
        cursors: Iterable[str] = (),
        end: bool = True,
        resume: bool = False,
        timeout: float | None = None,
    ) -> AsyncTeamWriter:
        """Opens a stream for the team's steps, and closes any other team's writer of it.

        It is collective, and the arguments are those of `Worker.writer`.
        """
        call = self._native.writer(
            _or_error(_steps.opening, name, keep, when_full, cursors, end, resume),
            lambda _, native: AsyncTeamWriter(name, native, self.rank, self.worker._run),
            timeout,
            True,
        )
        return (await self.worker._run(call)).result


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
