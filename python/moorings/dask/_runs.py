"""The handles that `Client.run` returns.

A ticket would stay for good if its worker died before it had answered. So, like a task's result, an
answer is held by both the worker and the scheduler, until the client has read it or is gone.
"""

from __future__ import annotations

import uuid
import weakref
from typing import Any, NamedTuple

from distributed.core import Status

from .. import Error, Handle
from . import _pickles
from ._exceptions import take_keepers
from ._pickles import Anchor, holding, own_worker
from ._requests import Handlers, UnreadAnswers

# With a run's id, it follows the pickle of the function. A worker without the plugin ignores it.
MARK = b"moorings-run-"
ID_BYTES = 16
RELEASE = "moorings_release_answer"
TELL_SECONDS = 5


class Answer(NamedTuple):
    """One worker's, to one call of `run`."""

    run: bytes
    worker: str
    """Its id. The scheduler may know it by another address than it does itself."""


class WorkersAnswers:
    def __init__(self, handlers: Handlers, plugin: Any) -> None:
        self.handlers, self.plugin = handlers, plugin
        self.unread: dict[bytes, list[Anchor]] = {}
        handlers.replace("run", self._run)
        handlers.server.handlers[RELEASE] = self._release

    async def _run(self, comm: Any, *, serializers: Any = None, **request: Any) -> Any:
        answer = await self.handlers.plain["run"](comm, **request)
        function = request["function"]
        if not isinstance(function, bytes) or not function[:-ID_BYTES].endswith(MARK):
            return answer
        has_failed = False

        def hold(anchors: list[Anchor]) -> bool:
            nonlocal has_failed  # Each item of an answer would wait again.
            has_failed = has_failed or not self._hold(function[-ID_BYTES:], anchors)
            return not has_failed

        if anchors := [it for it in take_keepers(answer) if isinstance(it, Anchor)]:
            hold(anchors)
        earlier = _pickles.hold_answer.set(hold)
        try:
            await comm.write(answer, serializers=serializers)
        finally:
            _pickles.hold_answer.reset(earlier)
        return Status.dont_reply

    def _hold(self, run: bytes, anchors: list[Anchor]) -> bool:
        held = self.unread.setdefault(run, [])
        held += anchors
        try:
            self._tell(run, anchors)
            own_worker().flush(timeout=TELL_SECONDS)
        except Error:
            del held[-len(anchors) :]
            if not held:
                self._release(run)
            return False
        return True

    def tell_all(self) -> None:
        for run, anchors in list(self.unread.items()):
            self._tell(run, anchors)

    def _tell(self, run: bytes, anchors: list[Anchor]) -> None:
        body = Answer(run, self.handlers.server.id), holding(each.handle for each in anchors)
        own_worker().send(self.plugin.scheduler, body, timeout=TELL_SECONDS)

    def _release(self, run: bytes) -> None:
        self.unread.pop(run, None)


class Run:
    """It lasts for as long as the client may yet read the answers."""

    def __init__(self) -> None:
        self.handles: list[Handle] = []
        self.workers: set[str] = set()


class SchedulersAnswers:
    def __init__(self, handlers: Handlers, unread: UnreadAnswers) -> None:
        self.handlers, self.unread = handlers, unread
        self.runs: weakref.WeakValueDictionary[bytes, Run] = weakref.WeakValueDictionary()
        handlers.replace("broadcast", self._broadcast)

    async def _broadcast(self, comm: Any, *, msg: Any, serializers: Any = None, **rest: Any) -> Any:
        if msg.get("op") == "run" and isinstance(msg.get("function"), bytes):
            run = uuid.uuid4().bytes
            self.unread.by_comm[comm] = self.runs[run] = Run()
            msg = msg | {"function": msg["function"] + MARK + run}
        return await self.handlers.plain["broadcast"](msg=msg, serializers=serializers, **rest)

    def hold(self, answer: Answer, handles: list[Handle]) -> None:
        run = self.runs.get(answer.run) or Run()  # One that is over ends again at once.
        run.handles += handles
        if answer.worker not in run.workers:
            run.workers.add(answer.worker)
            loop = self.handlers.server.loop
            weakref.finalize(run, loop.add_callback, self._release, answer).atexit = False

    async def _release(self, answer: Answer) -> None:
        scheduler = self.handlers.server
        known = scheduler.workers.values()
        if addresses := [each.address for each in known if each.server_id == answer.worker]:
            request = {"op": RELEASE, "run": answer.run}
            await scheduler.broadcast(msg=request, workers=addresses, on_error="ignore")
