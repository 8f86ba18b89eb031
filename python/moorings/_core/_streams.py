"""Streams: writers, readers and items, blocking and for asyncio."""

from __future__ import annotations

import operator
from typing import TYPE_CHECKING, Any, Literal, NoReturn, Self

from .. import _native
from .._foreign import loaded
from ..errors import Refused

if TYPE_CHECKING:
    from collections.abc import Awaitable, Callable, Iterable

    _Run = Callable[[Any], Awaitable[Any]]

WhenFull = Literal["wait", "drop"]

_ABSENT: Any = object()


def _count(what: str, count: int) -> int:
    if not 1 <= operator.index(count) < 2**32:
        raise Refused(f"{what} must be from 1 to {2**32 - 1}, and not {count}")
    return count


def terms(
    keep: int, when_full: WhenFull, cursors: Iterable[str], end: bool, resume: bool
) -> tuple[int, bool, list[str], bool, bool]:
    """Checks a writer's arguments."""
    if when_full not in ("wait", "drop"):
        raise Refused(f'when_full must be "wait" or "drop", and not {when_full!r}')
    if isinstance(cursors, str):
        raise TypeError(f"cursors must be a list of names; write [{cursors!r}]")
    return _count("keep", keep), when_full == "drop", list(cursors), bool(end), bool(resume)


def open_reader(
    worker: _native.Worker, name: str, cursor: str | None, hold: int, how: _native._How
) -> Any:
    return _native.open_reader(worker, name, cursor, _count("hold", hold), how)


class _Local:
    def __reduce__(self) -> NoReturn:
        raise TypeError(
            "a stream's writer, reader or item can't leave its process; "
            "send the stream's name, or the item's body"
        )


class _Writer(_Local):
    def __init__(self, name: str, native: _native.StreamWriter) -> None:
        self.name = name
        self.last_step = native.last_step
        """The stream's highest step when this was opened, or None."""
        self._native = native

    def __repr__(self) -> str:
        return f"<Writer of {self.name!r}>"


class Writer(_Writer):
    """Adds items to a stream. `Worker.writer` opens one.

    The end of `with` closes it. After an exception it counts as having died instead.
    """

    def append(
        self, obj: object, *, step: int | None = None, timeout: float | None = None
    ) -> int | None:
        """Adds an object, with its handles, and returns its number once it is confirmed.

        It returns None for a step that `resume` skips. After `Unconfirmed` the append goes on, and
        `flush` confirms it. After any other `Timeout`, as for room, nothing was added.
        """
        number: int | None = self._native.append(obj, step, (timeout, False))
        return number

    def flush(self, *, timeout: float | None = None) -> None:
        """Returns once all that was appended is confirmed."""
        self._native.flush((timeout, False))

    def close(self, *, timeout: float | None = None) -> None:
        """Flushes and closes. It stays open if the flush fails."""
        self._native.close((timeout, False))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, raised: object, *_: object) -> None:
        try:
            if raised is None:
                self.close()
        finally:
            self._native.abort()


class AsyncWriter(_Writer):
    """`moorings.Writer`, for asyncio. An append that is cancelled goes on."""

    def __init__(self, name: str, native: _native.StreamWriter, run: _Run) -> None:
        super().__init__(name, native)
        self._run = run

    async def append(
        self, obj: object, *, step: int | None = None, timeout: float | None = None
    ) -> int | None:
        """Adds an object, with its handles, and returns its number once it is confirmed."""
        number: int | None = await self._run(self._native.append(obj, step, (timeout, True)))
        return number

    async def flush(self, *, timeout: float | None = None) -> None:
        """Returns once all that was appended is confirmed."""
        await self._run(self._native.flush((timeout, True)))

    async def close(self, *, timeout: float | None = None) -> None:
        """Flushes and closes. It stays open if the flush fails."""
        await self._run(self._native.close((timeout, True)))

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, raised: object, *_: object) -> None:
        try:
            if raised is None:
                await self.close()
        finally:
            self._native.abort()


def _hold_queued_fields(is_repeatable: bool) -> None:
    from .._pools import _queues  # That imports this module, by way of the worker's.

    _queues.hold_fields(is_repeatable=is_repeatable)


class _Item(_Local):
    _is_async = False

    def __init__(self, native: _native.StreamItem) -> None:
        self._native = native
        self._body, self._has_fields = _ABSENT, False

    @property
    def number(self) -> int:
        """Its place in the stream, from 0."""
        return self._native.facts()[0]

    @property
    def step(self) -> int | None:
        return self._native.facts()[1]

    @property
    def attempt(self) -> int:
        """How often its cursor has lent it, from 1."""
        return self._native.facts()[2]

    @property
    def missed(self) -> int:
        """How many items just before this one its cursor, or a reader with none, never got."""
        return self._native.facts()[3]

    @property
    def body(self) -> Any:
        """What was appended. One that can't be loaded raises here, and not in `read`."""
        if self._body is _ABSENT:
            body = self._native.body(self._is_async)
            # A step's fields come before its other values.
            first = next(iter(body.values()), None) if type(body) is dict else None
            is_array = type(first) is loaded("moorings._global_array", "GlobalArray")
            self._body, self._has_fields = body, is_array
        return self._body

    def give_back(self) -> None:
        """Lets any reader of the cursor have it again. It does nothing after `done`."""
        self._before_the_end(is_repeatable=False)
        self._native.give_back()

    def _before_the_end(self, *, is_repeatable: bool) -> None:
        if self._has_fields:
            _hold_queued_fields(is_repeatable)

    def __repr__(self) -> str:
        return f"<Item {self.number}, step {self.step}, attempt {self.attempt}>"


class Item(_Item):
    """One item of a stream, on loan. `with` does it if the block ends well, or gives it back."""

    def done(self, *, state: object = _ABSENT, timeout: float | None = None) -> None:
        """Ends the loan for good, and stores any `state` in the same step. It can be repeated."""
        self._before_the_end(is_repeatable=True)
        self._native.done(None if state is _ABSENT else (state,), (timeout, False))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, raised: object, *_: object) -> None:
        if raised is not None:
            self.give_back()
        elif self._native.is_open():
            self.done()


class AsyncItem(_Item):
    """`moorings.Item`, for asyncio."""

    _is_async = True

    def __init__(self, native: _native.StreamItem, run: _Run) -> None:
        super().__init__(native)
        self._run = run

    async def done(self, *, state: object = _ABSENT, timeout: float | None = None) -> None:
        """Ends the loan for good, and stores any `state` in the same step. It can be repeated."""
        self._before_the_end(is_repeatable=True)
        await self._run(self._native.done(None if state is _ABSENT else (state,), (timeout, True)))

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, raised: object, *_: object) -> None:
        if raised is not None:
            self.give_back()
        elif self._native.is_open():
            await self.done()


class _Reader(_Local):
    def __init__(self, name: str, native: _native.StreamReader) -> None:
        self.name = name
        self._native = native

    @property
    def state(self) -> Any:
        """A copy of what the cursor had when this opened, or this has stored since, or None."""
        return self._native.state()

    def __repr__(self) -> str:
        return f"<Reader of {self.name!r}>"


class Reader(_Reader):
    """Borrows a stream's items. `Worker.reader` opens one."""

    def read(self, *, timeout: float | None = None) -> Item | None:
        """The next item, or None at the end.

        If a writer has died instead of closing, it raises `PeerGone` there, once.
        """
        native = self._native.read((timeout, False))
        if native is None:
            return None
        try:
            item = Item(native)
        except BaseException:
            native.unread()  # Or the traceback would keep its loan.
            raise
        return item if native.is_returned else None

    def close(self, *, timeout: float | None = None) -> None:
        """Gives back all that it has."""
        _hold_queued_fields(is_repeatable=True)
        self._native.close((timeout, False))

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Item:
        if item := self.read():
            return item
        raise StopIteration

    def __enter__(self) -> Self:
        return self

    def __exit__(self, raised: object, *_: object) -> None:
        if raised is None:
            self.close()
        else:
            self._native.abort()


class AsyncReader(_Reader):
    """`moorings.Reader`, for asyncio. A read that is cancelled takes nothing."""

    def __init__(self, name: str, native: _native.StreamReader, run: _Run) -> None:
        super().__init__(name, native)
        self._run = run

    async def read(self, *, timeout: float | None = None) -> AsyncItem | None:
        """The next item, or None at the end."""
        native = await self._run(self._native.read((timeout, True)))
        if native is None:
            return None
        try:
            item = AsyncItem(native, self._run)
        except BaseException:
            native.unread()
            raise
        return item if native.is_returned else None

    async def close(self, *, timeout: float | None = None) -> None:
        """Gives back all that it has."""
        _hold_queued_fields(is_repeatable=True)
        await self._run(self._native.close((timeout, True)))

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> AsyncItem:
        if item := await self.read():
            return item
        raise StopAsyncIteration

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, raised: object, *_: object) -> None:
        if raised is None:
            await self.close()
        else:
            self._native.abort()
