"""Runs one worker's calls on an event loop.

A native call pauses wherever the blocking one would sleep. It advances only within a step of the
task that awaits it, so a cancellation comes either before it has taken anything or after its
result has been returned.
"""

from __future__ import annotations

import asyncio
from typing import Any, TypeVar

from . import _native
from .errors import Refused

Result = TypeVar("Result")


class Driver:
    def __init__(self, worker: _native.Worker | None) -> None:
        """With no worker, calls are resumed by their timers alone."""
        self._worker = worker
        self._bell: _native.Bell | None = None
        self._loop: asyncio.AbstractEventLoop | None = None
        self._running = 0
        self._paused: dict[_native.Call[Any], asyncio.Future[None]] = {}

    async def run(self, call: _native.Call[Result]) -> Result:
        loop = asyncio.get_running_loop()
        if loop is not self._loop:
            self._move_to(loop)
        self._running += 1
        try:
            while True:
                seconds, result = call.resume()
                if seconds is None:
                    return result
                woken = self._paused[call] = loop.create_future()
                timer = loop.call_later(seconds, _wake, woken)
                try:
                    await woken
                finally:
                    timer.cancel()
                    del self._paused[call]
        finally:
            self._running -= 1
            call.close()
            if not self._running and self._worker and not self._worker.alive:
                self._move_to(None)

    def _move_to(self, loop: asyncio.AbstractEventLoop | None) -> None:
        if self._running and self._loop and not self._loop.is_closed():
            raise Refused("this worker is in use on another event loop; connect one for each loop")
        if self._loop and self._bell and not self._loop.is_closed():
            self._loop.remove_reader(self._bell)
        self._loop = self._bell = None
        if loop and self._worker:
            self._bell = _native.Bell(self._worker)
            loop.add_reader(self._bell, self._on_bell, self._bell)
        self._loop = loop

    def _on_bell(self, bell: _native.Bell) -> None:
        bell.silence()
        for call, woken in self._paused.items():
            if not woken.done() and call.is_due():
                woken.set_result(None)


def _wake(woken: asyncio.Future[None]) -> None:
    if not woken.done():
        woken.set_result(None)
