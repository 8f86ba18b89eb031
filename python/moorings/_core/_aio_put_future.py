"""The future of an asyncio worker's put."""

from __future__ import annotations

import asyncio

from .. import _native
from .._fused import Sendable
from .._native import Handle
from ..errors import Refused
from ._driver import Driver


class Uncopied(Exception):
    """A send must wait for this event, and then encode its body again."""


class PutFuture(Sendable, asyncio.Future[Handle]):
    def __init__(
        self, driver: Driver, copying: _native.Call[tuple[Handle, _native.Call[Handle]]]
    ) -> None:
        super().__init__(loop=asyncio.get_running_loop())
        self._copied = asyncio.Event()
        self._task: asyncio.Task[Handle] | None = asyncio.create_task(self._put(driver, copying))
        self._task.add_done_callback(self._end)

    async def _put(
        self, driver: Driver, copying: _native.Call[tuple[Handle, _native.Call[Handle]]]
    ) -> Handle:
        self._pledge, saving = await driver.run(copying)
        self._copied.set()
        return await driver.run(saving)

    def _end(self, task: asyncio.Task[Handle]) -> None:
        self._task = None
        self._copied.set()
        error = None if task.cancelled() else task.exception()
        if task.cancelled() or self.done():
            self.cancel()
        elif error:
            self._let_go_of_contents()
            self.set_exception(error)
            return
        else:
            self.set_result(task.result())
        self._pledge = None

    def cancel(self, msg: object = None) -> bool:
        if self._task:
            self._task.cancel()
        return super().cancel(msg)

    def _stand_in(self) -> Handle:
        if self.cancelled():
            raise Refused("this put was cancelled before it was sent; put the value again")
        if not self._copied.is_set():
            raise Uncopied(self._copied)
        return self.result() if self._pledge is None else self._pledge
