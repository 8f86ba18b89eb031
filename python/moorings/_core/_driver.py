"""Runs one worker's calls on an event loop.

A native call pauses wherever the blocking one would sleep. It advances only within a step of the
task that awaits it, so a cancellation comes either before it has taken anything or after its
result has been returned.
"""

from __future__ import annotations

import asyncio
import weakref
from typing import Any, TypeVar

from .. import _native
from ..errors import Refused

Result = TypeVar("Result")

# The loop only logs what a signal's handler raises in a callback, so each wake-up has a second try.
_RETRIES = 0, 0.1


class Driver:
    def __init__(self, worker: _native.Worker | None) -> None:
        """With no worker, calls are resumed by their timers alone."""
        self._worker = worker
        self._bell: _native.Bell | None = None
        self._is_listening = False
        self._user: weakref.ref[object] | None = None
        self._loop: asyncio.AbstractEventLoop | None = None
        # Each loop has its own of these, as a closed one's tasks may be collected at any time.
        self._running: dict[_native.Call[Any], None] = {}
        self._paused: dict[_native.Call[Any], asyncio.Future[None]] = {}
        # Those that wait for their turn are not asked whether they are due, since the bell says.
        self._asked: dict[_native.Call[Any], asyncio.Future[None]] = {}
        self._sleepers: dict[int, _native.Call[Any]] = {}

    async def run(self, call: _native.Call[Result]) -> Result:
        loop = asyncio.get_running_loop()
        if loop is not self._loop:
            self._move_to(loop)
        running = self._running
        running[call] = None
        try:
            try:
                while (seconds := call.resume()) is not None:
                    await self._pause(loop, call, seconds)
            finally:
                del running[call]
                if not self._running and self._worker and not self._worker.alive:
                    self._move_to(None)
        except BaseException:
            call.close()
            raise
        # This closes it. An error can be a result too, such as the one report of a lost message.
        return call.result

    def leave_closed_loop(self) -> None:
        """Cancels the calls of the tasks that it left unfinished."""
        if self._loop and self._loop.is_closed():
            self._move_to(None)

    def end_with(self, user: object) -> None:
        """Or the loop would keep the bell, which has a thread, for as long as it runs."""
        self._user = weakref.ref(user)

    def _listen(self, loop: asyncio.AbstractEventLoop) -> None:
        """Until a call has paused, the loop keeps nothing of ours."""
        if self._bell and not self._is_listening:
            if self._user and (user := self._user()):
                # A callback in Python would swallow whatever a signal's handler raised in it.
                self._user = weakref.ref(user, self._bell.ring)
            loop.add_reader(self._bell, self._on_bell, self._bell)
            self._is_listening = True

    async def _pause(
        self, loop: asyncio.AbstractEventLoop, call: _native.Call[Any], seconds: float
    ) -> None:
        self._listen(loop)
        woken = loop.create_future()
        timers = [loop.call_later(seconds + more, self._wake, call, woken) for more in _RETRIES]
        paused, asked, sleepers, number = self._paused, self._asked, self._sleepers, call.sleeps_as
        paused[call] = woken
        if number is None:
            asked[call] = woken
        else:
            sleepers[number] = call
        try:
            await woken
        finally:
            del paused[call]
            if number is None:
                del asked[call]
            else:
                del sleepers[number]
            for timer in timers:
                timer.cancel()

    def _move_to(self, loop: asyncio.AbstractEventLoop | None) -> None:
        if self._running and self._loop and not self._loop.is_closed():
            raise Refused("this worker is in use on another event loop; connect one for each loop")
        for left in self._running:
            left.close()
        self._running, self._paused, self._asked, self._sleepers = {}, {}, {}, {}
        self._is_listening = False
        if self._user and (user := self._user()):
            self.end_with(user)  # The earlier reference would keep the bell.
        if self._loop and self._bell and not self._loop.is_closed():
            self._loop.remove_reader(self._bell)
        self._loop = self._bell = None
        if loop and self._worker:
            self._bell = _native.Bell(self._worker)
        self._loop = loop

    def _on_bell(self, bell: _native.Bell) -> None:
        # Before the bell is silenced, so that it rings again if a signal stops this.
        if self._user and self._user() is None and not self._running:
            self._move_to(None)
            return
        try:
            bell.silence()
            for call, woken in self._asked.items():
                if not woken.done() and call.is_due():
                    self._wake(call, woken)
            for number in bell.woken() if self._sleepers else ():
                if (sleeper := self._sleepers.get(number)) and sleeper in self._paused:
                    self._wake(sleeper, self._paused[sleeper])
        except BaseException:
            for call, woken in self._paused.items():
                woken.get_loop().call_soon(self._wake, call, woken)
            raise

    def _wake(self, call: _native.Call[Any], woken: asyncio.Future[None]) -> None:
        if woken.done():
            return
        # The future forgets its task's next step before the loop has it.
        steps = list(getattr(woken, "_callbacks", None) or ())
        try:
            woken.set_result(None)
        except BaseException:
            woken.get_loop().call_soon(self._step_if_forgotten, call, woken, steps)
            raise

    def _step_if_forgotten(
        self, call: _native.Call[Any], woken: asyncio.Future[None], steps: list[Any]
    ) -> None:
        """The loop runs callbacks in order, so a step that it was given has been taken by now."""
        if woken.done() and self._paused.get(call) is woken:
            for step, context in steps:
                context.run(step, woken)
