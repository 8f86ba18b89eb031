"""Dask's requests, and the scheduler's answers to them.

The scheduler may let go of an item as soon as it has answered with it, and the answer's pickle
holds nothing. So it keeps each such answer until the asker has read it, or the connection closes.

After an error that may pass, an item is not stored, read or taken: its request raises that error.
"""

from __future__ import annotations

import contextlib
import inspect
import time
from contextvars import ContextVar
from typing import Any

import dask.config
import distributed.core
import distributed.worker
from distributed.client import Client, ClosedClientError
from distributed.core import error_message
from distributed.core import send_recv as plain_send_recv
from tornado.ioloop import PeriodicCallback

from . import _pickles

# The requests that are answered with what the user has left on the scheduler.
READS = "queue_get", "variable_get", "publish_get", "get_metadata"
WRITES = "queue_put", "variable_set", "set_metadata"
RUN = "run_function"
# It does nothing on a scheduler without the plugin, so it can be sent to any.
HAS_READ = "echo"
# With a queue's name, as the data of that request.
PUT_BACK = "moorings-put-back"
SWEEP_MS = 1000

# Dask records no code of these as that of the user who has submitted a graph.
LIBRARIES = "distributed.diagnostics.computations.ignore-modules"

# While this task scatters: the keys and the open tickets of each batch that a worker has taken.
sent_to_workers: ContextVar[list[Any] | None] = ContextVar("sent_to_workers", default=None)

_plain_send: Any = Client._send_to_scheduler
_plain_submit: Any = Client._graph_to_futures


def install() -> None:
    vars(distributed.core)["send_recv"] = send_recv
    vars(distributed.worker)["send_recv"] = send_recv
    Client._send_to_scheduler = send_to_scheduler  # type: ignore[method-assign]
    Client._graph_to_futures = submit_graph  # type: ignore[method-assign]
    if isinstance(libraries := dask.config.get(LIBRARIES), list) and __name__ not in libraries:
        dask.config.set({LIBRARIES: [*libraries, __name__]})


def submit_graph(self: Client, *arguments: Any, **options: Any) -> Any:
    """Dask may raise after it has serialized the graph, and nobody else would end its ticket."""
    tickets: list[bytes] = []
    earlier = _pickles.unsent.set(tickets)
    try:
        return _plain_submit(self, *arguments, **options)
    except BaseException:
        for ticket in tickets:
            _pickles.cancel(ticket)
        raise
    finally:
        _pickles.unsent.reset(earlier)


def send_to_scheduler(self: Client, msg: Any) -> None:
    # This comes first, since a signal can raise when the graph is already on its way.
    if msg.get("op") == "update-graph" and (tickets := _pickles.unsent.get()):
        tickets.clear()
    try:
        _plain_send(self, msg)
    except ClosedClientError:  # Nothing was sent, so nobody else would end a graph's ticket.
        for ticket in _pickles.tickets_in(getattr(msg.get("expr_ser"), "header", {})):
            _pickles.cancel(ticket)
        raise


async def send_recv(comm: Any, **request: Any) -> Any:
    asking = _pickles.Request(request.get("op"), [], [], time.monotonic())
    earlier = _pickles.request.set(asking)
    try:
        answer = await plain_send_recv(comm, **request)
        if asking.reasons:
            del answer
            comm.abort()  # Its sender waits to hear that the data has come.
            raise ConnectionError(asking.reasons[0])
        if asking.op in READS and (reason := _pickles.passing_error_in(answer)):
            del answer  # The traceback would keep its other handles.
            if asking.op == "queue_get":
                await plain_send_recv(comm, op=HAS_READ, data={PUT_BACK: request["name"]})
            raise reason
        if asking.op == "update_data" and asking.tickets:
            if (sent := sent_to_workers.get()) is not None:
                sent.append((list(request["data"]), asking.tickets))
        return answer
    except Exception as error:
        # It was never sent, or has been refused. If its connection broke, it may yet take effect,
        # except that Dask makes no use of a direct scatter that has failed.
        if not isinstance(error, OSError) or asking.op == "update_data":
            for ticket in asking.tickets:
                _pickles.cancel(ticket)
        raise
    finally:
        _pickles.request.reset(earlier)
        if asking.op in (*READS, RUN, "broadcast"):
            with contextlib.suppress(OSError):
                await comm.write({"op": HAS_READ, "reply": False})


class Handlers:
    """Those of a Dask server that a plugin has replaced."""

    def __init__(self, server: Any) -> None:
        self.server = server
        self.plain: dict[str, Any] = {}

    def replace(self, op: str, handler: Any) -> None:
        if op in self.server.handlers:  # A scheduler may run without some of its extensions.
            self.plain[op] = self.server.handlers[op]
            self._set(op, handler)

    def restore(self) -> None:
        for op, handler in self.plain.items():
            self._set(op, handler)

    def _set(self, op: str, handler: Any) -> None:
        self.server.handlers[op] = handler
        # A server remembers each handler that it has used.
        getattr(self.server, "_get_handler_cache", {}).pop(op, None)


class UnreadAnswers:
    """On the scheduler. A connection has one request at a time, so at most one such answer."""

    def __init__(self, handlers: Handlers) -> None:
        self.handlers = handlers
        self.by_comm: dict[Any, object] = {}
        for op in (*READS, RUN):
            handlers.replace(op, self._keeping(op))
        for op in WRITES:
            handlers.replace(op, self._refusing(op))
        handlers.replace(HAS_READ, self._has_read)
        self.sweeper = PeriodicCallback(self._sweep, SWEEP_MS)
        self.sweeper.start()

    def close(self) -> None:
        self.sweeper.stop()
        self.by_comm.clear()

    def _keeping(self, op: str) -> Any:
        async def answer_and_keep(comm: Any, **request: Any) -> Any:
            answer = self.handlers.plain[op](*([comm] if op == RUN else []), **request)
            if inspect.isawaitable(answer):
                answer = await answer
            # Metadata is changed in place, so to keep the answer would not keep its handles.
            self.by_comm[comm] = _pickles.handles_in(answer) if op == "get_metadata" else answer
            return answer

        return answer_and_keep

    def _refusing(self, op: str) -> Any:
        async def store_or_refuse(**request: Any) -> Any:
            if reason := _pickles.passing_error_in(request):
                # If it were raised, the scheduler's log would keep the request's other handles.
                return error_message(reason, "uncaught-error")
            answer = self.handlers.plain[op](**request)
            return await answer if inspect.isawaitable(answer) else answer

        return store_or_refuse

    def _has_read(self, comm: Any, data: Any = None) -> Any:
        answer = self.by_comm.pop(comm, None)
        if answer is not None and isinstance(data, dict) and PUT_BACK in data:
            self._put_back(data[PUT_BACK], answer if isinstance(answer, list) else [answer])
        return self.handlers.plain[HAS_READ](data=data)

    def _put_back(self, name: str, records: list[Any]) -> None:
        """At the front, even if the queue has filled up since. asyncio has no call for that."""
        if queue := self.handlers.server.extensions["queues"].queues.get(name):
            for record in reversed(records):
                queue._queue.appendleft(record)
                queue._wakeup_next(queue._getters)

    def _sweep(self) -> None:
        self.by_comm = {comm: kept for comm, kept in self.by_comm.items() if not comm.closed()}
