"""A handle in a plain pickle that fails to load.

The pickle's earlier handles have been spent by then. So after a fault that may pass, the load is
put off until the handle is used, and gives a stand-in.

In a process pool, or a queue of `multiprocessing`, so it is after any of our errors.
An error there would end the child, or the parent's thread that reads results, and `Pool` would wait
for ever. A queue's item would be gone. So the load is tried again for a while, and then put off
until the handle is used. A queue also throws away an item that it fails to pickle, so its thread
waits for a fault to pass, and a handle whose ticket can never be made goes as a stand-in that
raises the reason.
"""

from __future__ import annotations

import contextlib
import logging
import operator
import os
import queue
import sys
import threading
import time
import weakref
from typing import Any

from .. import _worker
from .._compat import _comparisons
from .._core import _elements
from .._native import Handle, ticket_value
from .._worker import _is_pool_reading, _pools_worker_beside, _programs_worker_in
from ..errors import BadHandle, Error, Expelled, HandleDropped, NotSaved, StoreFull, Unavailable
from . import _initializers, _queues, _waiting

PATIENCE_SECONDS = 10
RETRY_SECONDS = 0.2
PASSING = NotSaved, StoreFull, Unavailable

Ticket = tuple[bytes, str, str]
"""With its cluster, and its maker's address."""

_last_given_up = -float("inf")


def after_failure(ticket: Ticket, error: Error) -> Handle | UnloadedHandle:
    """What the load gives, unless it raises the error."""
    if reader := _worker._pools_reader():
        if (handle := _load_again(ticket)) is not None:
            return handle
        from . import _unread

        _unread.claim(ticket[0], reader)
        return UnloadedHandle(ticket)
    if isinstance(error, Unavailable | Expelled):
        return UnloadedHandle(ticket, is_pools=False)
    raise error


def _load_again(ticket: Ticket) -> Handle | None:
    global _last_given_up
    # One outage is waited for once, and not for each handle.
    is_hopeful = time.monotonic() > _last_given_up + PATIENCE_SECONDS
    deadline = time.monotonic() + PATIENCE_SECONDS
    while True:
        try:
            return _load(ticket)
        except (Unavailable, Expelled):
            if not is_hopeful or time.monotonic() > deadline:
                _last_given_up = time.monotonic()
                return None
        except Error:
            return None
        time.sleep(RETRY_SECONDS)


def _load(ticket: Ticket, is_pools: bool = True) -> Handle:
    data, cluster, address = ticket
    worker = _programs_worker_in(cluster, address)
    return (_pools_worker_beside(worker, cluster) if is_pools else worker)._load_handle(data)


class UnloadedHandle(_waiting.StandIn):
    """Its ticket holds the value. Each use tries to load that, and raises if it can't."""

    def __init__(self, ticket: Ticket, is_pools: bool = True) -> None:
        self._ticket, self._is_pools, self._pid = ticket, is_pools, os.getpid()
        self.id, self._hash, self._meta = ticket_value(ticket[0])
        self._handle: Handle | None = None
        self._lock = threading.RLock()
        self._abandon = weakref.finalize(self, Abandoned.of_this_process().tickets.put, ticket)
        self._abandon.atexit = False

    def _loaded(self) -> Handle:
        if os.getpid() != self._pid:
            raise BadHandle("this handle is the parent process's; pickle it for the child")
        with self._lock:
            if self._handle is None:
                if not self._abandon.alive:
                    raise HandleDropped("this handle was dropped; drop it after its last use")
                self._handle = _load(self._ticket, self._is_pools)
                self._abandon.detach()
            return self._handle

    def drop(self) -> None:
        with self._lock:
            if self._abandon.alive and os.getpid() == self._pid and _waiting.may_have_items():
                self._abandon.detach()
                _queues.keep(self, UnloadedHandle(self._ticket))
            self._abandon()
            if self._handle is not None:
                self._handle.drop()

    def __getattr__(self, name: str) -> Any:
        if name.startswith("_"):
            raise AttributeError(name)
        return getattr(self._loaded(), name)

    __iter__ = None  # Or Python would iterate by index, which it does for no handle.

    def __getitem__(self, index: Any) -> Any:
        return self._loaded()[index]

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> Any:
        return _comparisons.array_of(self._loaded, dtype, copy)

    def __dlpack__(self, **options: Any) -> Any:
        return self._loaded().__dlpack__(**options)

    def __dlpack_device__(self) -> tuple[int, int]:
        return self._loaded().__dlpack_device__()

    @property
    def _mask(self) -> Any:
        handle: Any = self._loaded()
        return handle._mask

    def __bool__(self) -> bool:
        return _is_pool_reading() or bool(self._loaded())

    def __str__(self) -> str:
        return repr(self) if _is_pool_reading() else str(self._loaded())

    def __complex__(self) -> complex:
        handle: Any = self._loaded()
        return complex(handle)

    def __enter__(self) -> Handle:
        return self._loaded()

    def __exit__(self, *_: object) -> None:
        self.drop()

    def __eq__(self, other: object) -> Any:
        if other is self:
            return _elements.compare_with_itself(self, self._meta)
        if isinstance(other, Handle | UnloadedHandle):
            return self.id == other.id
        return _elements.compare(self._meta, other)

    def __ne__(self, other: object) -> Any:
        return _elements.negate(self.__eq__(other))

    def __hash__(self) -> int:
        return self._hash

    def _reduce(self) -> Any:
        return operator.getitem, ((self._loaded(),), 0)

    def _hand_over(self) -> Any:
        """Reduces it to its own ticket, if it still has that. It counts as dropped from then on."""
        with self._lock:
            data, _, address = self._ticket
            return self._abandon.detach() and (_worker.load_handle, (data, address))

    def __reduce__(self) -> Any:
        try:
            return self._reduce()
        except Error as error:
            if unsent := reduce_unsent(self, error):
                return unsent
            raise

    def __deepcopy__(self, _memo: object = None) -> Handle:
        return self._loaded().__copy__()

    __copy__ = __deepcopy__


class UnsentHandle(UnloadedHandle):
    """It has no ticket, so it holds nothing, and each use raises why."""

    def __init__(self, id: str, hashed: int, meta: bytes, error: Error) -> None:
        self.id, self._hash, self._meta, self._error = id, hashed, meta, error

    def _loaded(self) -> Handle:
        raise type(self._error)(*self._error.args)

    def drop(self) -> None:
        pass


def _would_lose_an_item() -> bool:
    """Whether a queue, or a manager that may have one, is pickling what it can't pickle again."""
    frame: Any = sys._getframe(1)
    while caller := frame.f_back:
        if caller.f_code.co_qualname == "Queue._feed":
            # An executor's queue fails the task's future instead.
            arguments = _waiting.feeders_arguments(threading.current_thread())
            names = [getattr(each, "__qualname__", None) for each in arguments]
            return "Queue._on_queue_feeder_error" in names
        if caller.f_code.co_qualname == "Server.serve_client":
            return bool(frame.f_code.co_qualname == "_ConnectionBase.send")
        frame = caller
    return False


def reduce_unsent(handle: Handle | UnloadedHandle, error: BaseException) -> Any:
    """None if the error can be raised."""
    tried: Any = handle
    has_warned, deadline = False, time.monotonic() + PATIENCE_SECONDS
    while isinstance(error, Error):
        # Its worker may close meanwhile, and leave another spare.
        if (spare := _queues.spare_of(handle)) is not None and spare is not tried:
            tried = spare
        elif not (_would_lose_an_item() or _initializers.is_replacing_a_child()):
            break
        elif type(tried) is UnsentHandle or not isinstance(error, PASSING):
            reason = type(error)(f"the queue's sender could not pickle this handle: {error}")
            return UnsentHandle, (handle.id, hash(handle), handle._meta, reason)
        elif _has_no_node(tried) and _gives_up(deadline) and (reduced := tried._hand_over()):
            return reduced
        elif has_warned:
            time.sleep(RETRY_SECONDS)
        else:
            has_warned = True
            logging.getLogger("moorings").warning("a queue waits to send %s: %s", handle.id, error)
        try:
            return tried._reduce()
        except Error as again:
            error = again.with_traceback(None)  # The cycle would keep the handle alive.
    if isinstance(error, Error):
        _abandon_the_message()
    return None


def _abandon_the_message() -> None:
    """The error is about to end its pickling, so nobody would load its earlier tickets."""
    abandon(_queues.tickets_in_message(sys._getframe()))


def abandon(tickets: list[tuple[bytes, str]]) -> None:
    """Takes each ticket, with its maker's address, out of the list and spends it."""
    if not tickets:
        return
    abandoned = Abandoned.of_this_process().tickets
    is_behind = not abandoned.empty()
    while tickets:
        data, address = tickets.pop()
        cluster = ticket_value(data)[0].partition("-")[0]
        abandoned.put((data, cluster, address))
    # The program may end at once. One outage is waited for once, and not for each message.
    if not is_behind:
        abandoned.put(were_tried := threading.Event())
        were_tried.wait(_queues.CLOSE_SECONDS)


def _has_no_node(handle: Handle | UnloadedHandle) -> bool:
    """Then its cluster may have ended, and no wait would."""
    cluster = handle.id.partition("-")[0]
    has_worker = any(it.alive and it.id.startswith(cluster) for it in _worker._workers)
    return type(handle) is UnloadedHandle and not has_worker


def _gives_up(deadline: float) -> bool:
    """One outage is waited for once, and not for each handle."""
    global _last_given_up
    if _last_given_up + PATIENCE_SECONDS < time.monotonic() < deadline:
        return False
    _last_given_up = time.monotonic()
    return True


class Abandoned:
    """Spends the tickets of unloaded handles that have been let go of, once a node answers.

    A forked child has no thread for its parent's, so its copies of those handles spend nothing.
    """

    latest: Abandoned | None = None

    def __init__(self) -> None:
        self.tickets: queue.SimpleQueue[Ticket | threading.Event] = queue.SimpleQueue()
        self.thread = threading.Thread(target=self._spend, name="moorings-pools", daemon=True)
        self.thread.start()

    @classmethod
    def of_this_process(cls) -> Abandoned:
        if not cls.latest or not cls.latest.thread.is_alive():
            cls.latest = cls()
        return cls.latest

    def _spend(self) -> None:
        while ticket := self.tickets.get():
            if isinstance(ticket, threading.Event):
                ticket.set()
                continue
            with contextlib.suppress(Error):
                try:
                    _load(ticket)  # It lingers, in case its pickle is being loaded again.
                except (Unavailable, Expelled):
                    self.tickets.put(ticket)
                    time.sleep(RETRY_SECONDS)
