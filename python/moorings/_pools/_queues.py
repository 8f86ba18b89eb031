"""Holding a handle that is dropped, or whose worker closes, while a queue has yet to pickle it.

A `multiprocessing.Queue`, a `Pool` and a `ProcessPoolExecutor` pickle on threads of their own, and
none of our code runs in `put` or `submit`. So such a handle gets a *spare*, which is pickled in its
place. The handle itself ends at once, as ever.

Invariant: a spare lasts only while its handle exists and a waiting item may refer to that.
"""

from __future__ import annotations

import contextlib
import functools
import os
import sys
import threading
import time
import weakref
from types import FrameType
from typing import Any

from .._native import Handle
from .._worker import Worker, _forget, _pools_worker_beside
from ..errors import Error, HandleDropped, Timeout, Unavailable, ValueLost
from . import _initializers, _waiting

LEAST_REST_SECONDS, MOST_REST_SECONDS = 0.05, 5
# How many times as long as a search the rest after it is.
REST_FACTOR = 10
# As long as any close waits for its node.
CLOSE_SECONDS = 5
_NAME = "moorings-queues"
_PICKLER = "multiprocessing.reduction", "dumps"
_OWN_REDUCERS = "moorings._pools._unloaded", "moorings.dask._pickles"

# By the `id` of the handle, since handles to one value are equal.
_spares: dict[int, tuple[weakref.ref[Handle], Handle]] = {}
_sweeping = threading.Lock()
# By the id of each closed worker whose handles are being passed on: set once they have been.
_leaving: dict[str, threading.Event] = {}


def spare_of(handle: object) -> Any:
    """Only a queue's own thread gets it, or a pool as it starts a child."""
    if not (_waiting.is_pickler(threading.current_thread()) or _initializers.is_starting_a_child()):
        return None
    if type(handle) is Handle and (has_left := _leaving.get(handle.holder)):
        has_left.wait()
    return _spares.get(id(handle), (None, None))[1]


def has_spare(handle: Handle) -> bool:
    return spare_of(handle) is not None


def before_ticket(handle: Handle) -> None:
    _initializers.note(handle)


def after_ticket(made: tuple[bytes, str]) -> None:
    """It is given the ticket and its maker's address."""
    if frame := _message_frame(sys._getframe().f_back):
        from . import _unread

        tickets_in_message(frame).append(made)
        _unread.note(frame, made)


def tickets_in_message(frame: FrameType | None) -> list[tuple[bytes, str]]:
    """Those so far in the pickle that this frame is making, if an error would leave it unsent."""
    frame = _message_frame(frame)
    return vars(frame.f_locals["buf"]).setdefault(_NAME, []) if frame else []


def _message_frame(frame: FrameType | None) -> FrameType | None:
    """That of `multiprocessing`'s own pickler, if no code of the program's is in between.

    Otherwise a ticket need not be in the message.
    """
    while frame and frame.f_globals.get("__name__") in _OWN_REDUCERS:
        frame = frame.f_back
    is_pickler = frame and (frame.f_globals.get("__name__"), frame.f_code.co_name) == _PICKLER
    return frame if is_pickler else None


def before_drop(handle: Handle) -> None:
    """A search for each drop would take the square of a queue's length, so that comes later."""
    if _waiting.may_have_items():
        with contextlib.suppress(Error):
            keep(handle, handle.__copy__())


def hold_fields(*, is_repeatable: bool = False) -> None:
    """Before a loan ends. A field of a team's step has no handles until it needs them."""
    fields = sys.modules.get("moorings._global_array")
    if not fields or not _waiting.may_have_items():
        return
    for field in _waiting.handles(fields.GlobalArray):
        try:
            field._held()
        except Error as error:
            if is_repeatable and isinstance(error, Timeout | Unavailable):
                raise


def before_close(worker: Worker) -> bool:
    """Says whether it sees to the worker's leaving, which a fault may put off beyond the call."""
    if not _waiting.may_have_items() or not worker.alive:
        return False
    hold_fields()
    pairs = []
    for handle in {id(it): it for it in _waiting.handles()}.values():
        with contextlib.suppress(Error):
            _, held = _spares.get(id(handle), (None, handle))
            if type(held) is Handle and held.holder == worker.id:
                # A copy, since the program may yet drop the handle of its closed worker.
                pairs.append((handle, held.__copy__()))
    if not pairs:
        return False
    _forget(worker)
    if _leaving.setdefault(worker.id, has_left := threading.Event()) is not has_left:
        return True
    leaving = threading.Thread(target=_leave, args=(worker, pairs), name=_NAME, daemon=True)
    try:
        leaving.start()
    except RuntimeError:  # The interpreter is ending.
        leaving.run()
    else:
        leaving.join(CLOSE_SECONDS)
    return True


def _leave(worker: Worker, pairs: list[tuple[Handle, Handle]]) -> None:
    worker._shut()
    try:
        # After any other error, the queue could not have pickled them either.
        with contextlib.suppress(Error):
            while worker.alive:
                with contextlib.suppress(Timeout, Unavailable):
                    heir = _pools_worker_beside(worker, worker.id.partition("-")[0])
                    return _pass_on(pairs, worker, heir)
                time.sleep(LEAST_REST_SECONDS)
    finally:
        _leaving.pop(worker.id).set()
        worker._leave()


def _pass_on(pairs: list[tuple[Handle, Handle]], worker: Worker, heir: Worker) -> None:
    try:
        spares = heir.loads(worker.dumps([held for _, held in pairs], to=heir.id))
    except (HandleDropped, ValueLost):
        for pair in pairs if len(pairs) > 1 else []:
            _pass_on([pair], worker, heir)
    else:
        for (handle, _), spare in zip(pairs, spares, strict=True):
            keep(handle, spare)


def keep(handle: Any, spare: Any) -> None:
    _spares[id(handle)] = weakref.ref(handle, functools.partial(_spares.pop, id(handle))), spare
    if not _sweeping.locked():
        # An interpreter that is ending starts no thread, and lets go of everything.
        with contextlib.suppress(RuntimeError):
            threading.Thread(target=_sweep, name=_NAME, daemon=True).start()


def _sweep() -> None:
    took = 0.0
    while _spares and _sweeping.acquire(blocking=False):
        try:
            time.sleep(min(LEAST_REST_SECONDS + REST_FACTOR * took, MOST_REST_SECONDS))
            began = time.monotonic()
            _release_needless_spares()
            took = time.monotonic() - began
        finally:
            _sweeping.release()


def _release_needless_spares() -> None:
    # While they are held, no other handle can get the `id` of one.
    handles = [handle() for handle, _ in list(_spares.values())]
    if handles:
        for needless in set(map(id, handles)) - set(map(id, _waiting.handles())):
            _spares.pop(needless, None)


def _forget_the_parents() -> None:
    global _sweeping
    _sweeping = threading.Lock()
    _spares.clear()
    _leaving.clear()


os.register_at_fork(after_in_child=_forget_the_parents)
