"""Holding a handle that is dropped, or whose worker closes, while a queue has yet to pickle it.

A `multiprocessing.Queue` and a `ProcessPoolExecutor` pickle on threads of their own, and none of
our code runs in `put` or `submit`. So such a handle gets a *spare*, which is pickled in its place.
The handle itself ends at once, as ever.

Invariant: a spare lasts only while its handle exists and a waiting item may refer to that.
"""

from __future__ import annotations

import contextlib
import dis
import functools
import gc
import os
import sys
import threading
import time
import weakref
from collections.abc import Iterator
from types import CodeType, FrameType, FunctionType, ModuleType
from typing import Any

from ._native import Handle
from ._worker import Worker, _forget, _pools_worker_beside
from .errors import Error, HandleDropped, ValueLost

LEAST_REST_SECONDS, MOST_REST_SECONDS = 0.05, 5
# How many times as long as a search the rest after it is.
REST_FACTOR = 10
# As long as any close waits for its node.
CLOSE_SECONDS = 5
_NAME = "moorings-queues"
# These are pickled by name or not at all, and lead to the whole program.
_OPAQUE = (type, ModuleType, FunctionType, FrameType)

# By the `id` of the handle, since handles to one value are equal.
_spares: dict[int, tuple[weakref.ref[Handle], Handle]] = {}
_sweeping = threading.Lock()


def spare_of(handle: object) -> Any:
    """Only a queue's own thread gets it."""
    _, spare = _spares.get(id(handle), (None, None))
    return spare if _feeders_arguments(threading.current_thread()) else None


def before_drop(handle: Handle) -> None:
    """A search for each drop would take the square of a queue's length, so that comes later."""
    if may_have_items():
        with contextlib.suppress(Error):
            _keep(handle, handle.__copy__())


def before_close(worker: Worker) -> bool:
    """Says whether it sees to the worker's leaving, which a fault may put off beyond the call."""
    if not may_have_items() or not worker.alive:
        return False
    pairs = [(it, _spares.get(id(it), (None, it))[1]) for it in _waiting_handles()]
    pairs = [(it, held) for it, held in pairs if held.holder == worker.id and not held.dropped]
    if not pairs:
        return False
    _forget(worker)
    leaving = threading.Thread(target=_leave, args=(worker, pairs), name=_NAME, daemon=True)
    try:
        leaving.start()
    except RuntimeError:  # The interpreter is ending.
        leaving.run()
    else:
        leaving.join(CLOSE_SECONDS)
    return True


def _leave(worker: Worker, pairs: list[tuple[Handle, Handle]]) -> None:
    # After such an error, the queue could not have pickled them either.
    with contextlib.suppress(Error):
        _pass_on(pairs, worker, _pools_worker_beside(worker, worker.id.partition("-")[0]))
    worker._leave()


def _pass_on(pairs: list[tuple[Handle, Handle]], worker: Worker, heir: Worker) -> None:
    try:
        spares = heir.loads(worker.dumps([held for _, held in pairs], to=heir.id))
    except (HandleDropped, ValueLost):
        for pair in pairs if len(pairs) > 1 else []:
            _pass_on([pair], worker, heir)
    else:
        for (handle, _), spare in zip(pairs, spares, strict=True):
            _keep(handle, spare)


def _keep(handle: Handle, spare: Handle) -> None:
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
        for needless in set(map(id, handles)) - set(map(id, _waiting_handles())):
            _spares.pop(needless, None)


def _forget_the_parents() -> None:
    global _sweeping
    _sweeping = threading.Lock()
    _spares.clear()


os.register_at_fork(after_in_child=_forget_the_parents)


def may_have_items() -> bool:
    for thread in threading.enumerate():
        if arguments := _feeders_arguments(thread):
            items, not_empty, *_ = arguments
            if items or not not_empty._waiters:
                return True
        elif _tasks_of(thread):
            return True
    return False


def _feeders_arguments(thread: Any) -> tuple[Any, ...]:
    is_feeder = getattr(vars(thread).get("_target"), "__qualname__", None) == "Queue._feed"
    return vars(thread).get("_args", ()) if is_feeder else ()


def _tasks_of(thread: Any) -> dict[int, Any]:
    is_manager = type(thread).__name__ == "_ExecutorManagerThread"
    return thread.pending_work_items if is_manager else {}


def _waiting_handles() -> list[Handle]:
    """It follows references as the garbage collector does, and so runs none of the items' code."""
    while (objects := _waiting_items()) is None:
        time.sleep(0.001)
    numpy = sys.modules.get("numpy")
    seen: dict[int, Any] = {}

    while objects:
        if id(found := objects.pop()) not in seen and not issubclass(type(found), _OPAQUE):
            seen[id(found)] = found
            objects += gc.get_referents(found)
            for kind in (numpy.ndarray, numpy.void) if numpy else ():
                if issubclass(type(found), kind) and found.dtype.hasobject:
                    objects.append(kind.tolist(found))
    return [it for it in seen.values() if type(it) is Handle]


def _waiting_items() -> list[Any] | None:
    """None if one is out of sight just now. Each place is looked at before those that follow it."""
    items: list[object] = []
    for thread in threading.enumerate():
        if tasks := list(_tasks_of(thread).values()):
            unsent = [it for it in tasks if not it.future.running() and not it.future.done()]
            items += [(it.fn, it.args, it.kwargs) for it in unsent]
            if any(_frames(thread, "add_call_item_to_queue")):
                return None
    for thread in threading.enumerate():
        if arguments := _feeders_arguments(thread):
            items += arguments[0]
            for frame in _frames(thread, "_feed"):
                if frame.f_lineno in _lines_that_pop(frame.f_code):
                    return None
                variables = frame.f_locals
                items.append(variables.get("obj"))
                if type(variables) is dict:  # Before 3.13, a copy that would keep the item alive.
                    variables.pop("obj", None)
    return items


def _frames(thread: threading.Thread, function: str) -> Iterator[FrameType]:
    frame = sys._current_frames().get(thread.ident or 0)
    while frame:
        if frame.f_code.co_name == function:
            yield frame
        frame = frame.f_back


@functools.cache
def _lines_that_pop(code: CodeType) -> set[int | None]:
    steps = dis.get_instructions(code)
    return {it.positions.lineno for it in steps if it.positions and it.argval == "bpopleft"}
