"""Finding the handles that a queue, an executor or a pool has taken, and has yet to pickle.

This reads private parts of `multiprocessing`, `concurrent.futures` and `mpi4py.futures`.
"""

from __future__ import annotations

import contextlib
import dis
import functools
import gc
import itertools
import queue
import sys
import threading
import time
from collections.abc import Iterator
from types import CodeType, FrameType, FunctionType, GeneratorType, ModuleType
from typing import Any

from .._native import Handle
from . import _initializers

# These are pickled by name or not at all, and lead to the whole program.
_OPAQUE = (type, ModuleType, FunctionType, FrameType, GeneratorType)
# These can say how far they have come.
_COUNTING_ITERATORS = "list_iterator", "tuple_iterator", "iterator"
_COLLECTIONS = list, tuple, set, frozenset, dict, *map(type, ({}.keys(), {}.values(), {}.items()))
_POLL_SECONDS = 0.001


class StandIn:
    """It is found as a handle is."""


def may_have_items() -> bool:
    for thread in threading.enumerate():
        if arguments := feeders_arguments(thread):
            items, not_empty, *_ = arguments
            if items or not not_empty._waiters:
                return True
        elif pool := _mpi_pool_of(thread):
            if pool.queue or any(_frames(thread, "send")):
                return True
        elif _tasks_of(thread) or _jobs_of(thread):
            return True
    return _initializers.may_have_handles()


def is_pickler(thread: threading.Thread) -> bool:
    return bool(feeders_arguments(thread) or _jobs_of(thread) or _mpi_pool_of(thread))


def _arguments(thread: Any, function: str) -> tuple[Any, ...]:
    runs_it = getattr(vars(thread).get("_target"), "__qualname__", None) == function
    return vars(thread).get("_args", ()) if runs_it else ()


def feeders_arguments(thread: Any) -> tuple[Any, ...]:
    return _arguments(thread, "Queue._feed")


def task_handlers_arguments(thread: Any) -> tuple[Any, ...]:
    return _arguments(thread, "Pool._handle_tasks")


def _jobs_of(thread: Any) -> queue.SimpleQueue[Any] | None:
    """What a pool of processes has yet to begin pickling, if it has unfinished work."""
    if arguments := task_handlers_arguments(thread):
        jobs, _, results, _, unfinished = arguments
        if unfinished and type(results) is not queue.SimpleQueue:
            return jobs
    return None


def _mpi_pool_of(thread: Any) -> Any:
    arguments = vars(thread).get("_args")
    pool = arguments[0] if type(arguments) is tuple and arguments else None
    is_pool = (type(pool).__module__, type(pool).__name__) == ("mpi4py.futures._core", "Pool")
    return pool if is_pool else None


def _mpi_tasks(thread: threading.Thread) -> list[Any] | None:
    """None if one is out of sight just now."""
    if not (pool := _mpi_pool_of(thread)):
        return []
    items = list(pool.queue)
    for frame in _frames(thread, "send"):
        if frame.f_lineno in _lines_that_name("task_queue", frame.f_code):
            return None
        items.append(_variables(frame, "item", "task", "future")["item"])
    return [item[1] for item in items if item]


def is_executors_manager(thread: threading.Thread) -> bool:
    return type(thread).__name__ == "_ExecutorManagerThread"


def _tasks_of(thread: Any) -> dict[int, Any]:
    return thread.pending_work_items if is_executors_manager(thread) else {}


def handles(kinds: Any = Handle | StandIn) -> list[Any]:
    """It follows references as the garbage collector does, and so runs none of the items' code."""
    while (objects := _waiting_items()) is None:
        time.sleep(_POLL_SECONDS)
    found = _reached_from(objects) + _initializers.handles()
    for thread in threading.enumerate():
        for job in _unsent_jobs(thread):
            found += _reached_from(*_rest_of(job))
    return [it for it in found if issubclass(type(it), kinds)]


def _reached_from(objects: list[Any], chunk: int | None = None) -> list[Any]:
    """With `chunk`, what an iterator gave before its last so many does not count."""
    numpy = sys.modules.get("numpy")
    seen: dict[int, Any] = {}

    while objects:
        if id(found := objects.pop()) not in seen and not issubclass(type(found), _OPAQUE):
            seen[id(found)] = found
            objects += _rest_of_iterator(found, chunk) if chunk else gc.get_referents(found)
            if numpy and type(found) is numpy.flatiter:
                objects.append(found.base)
            if numpy and type(found) is numpy.nditer:
                with contextlib.suppress(ValueError):  # It has been closed.
                    objects += found.operands
            for kind in (numpy.ndarray, numpy.void) if numpy else ():
                if issubclass(type(found), kind) and found.dtype.hasobject:
                    objects.append(kind.tolist(found))
    return list(seen.values())


def _rest_of_iterator(found: Any, chunk: int) -> list[Any]:
    if type(found).__name__ in _COUNTING_ITERATORS and type(found).__module__ == "builtins":
        _, (collection,), *given = found.__reduce__()
        return [_after(collection, sum(given) - chunk)]
    return gc.get_referents(found)


def _after(collection: Any, count: int) -> Any:
    """All of it, unless it is of a kind whose first items can be told from the rest."""
    if type(collection) in (*_COLLECTIONS, getattr(sys.modules.get("numpy"), "ndarray", None)):
        with contextlib.suppress(RuntimeError, TypeError):  # It has changed, or has no axis.
            return list(itertools.islice(collection, max(count, 0), None))
    return collection


def _unsent_jobs(thread: threading.Thread) -> list[Any]:
    if not (jobs := _jobs_of(thread)):
        return []
    # Before 3.13 a queue has a list of its items.
    parts = [list(it) if type(it) is list else [it] for it in gc.get_referents(jobs)]
    queued = [it[0] for it in itertools.chain(*parts) if type(it) is tuple]
    is_idle = None
    while frames := list(_frames(thread, "_handle_tasks")):
        if job := _variables(frames[0], "taskseq", "task", "set_length")["taskseq"]:
            return [*queued, job]
        # A job is out of sight on its way to the thread. An empty one behind it shows that none is.
        if not is_idle:
            is_idle = threading.Event()
            jobs.put(((), lambda _, done=is_idle.set: done()))
        if is_idle.wait(_POLL_SECONDS):
            break
    return queued


def _rest_of(job: Any) -> tuple[list[Any], int | None]:
    """What the pool has yet to send of it, and how many items it takes at a time."""
    if type(job) is not GeneratorType:
        return [job], None
    tasks = _variables(job.gi_frame, "x")
    items, first = tasks.get("iterable"), [tasks.get("func"), tasks["x"]]
    if type(items) is not GeneratorType or items.__qualname__ != "Pool._get_tasks":
        return [*first, _after(items, tasks.get("i", 0))], 1
    chunks = _variables(items.gi_frame, "x")
    return [*first, chunks.get("func"), chunks.get("it"), chunks["x"]], chunks.get("size", 1)


def _variables(frame: FrameType | None, *passing: str) -> dict[str, Any]:
    """Before 3.13 the frame keeps a copy of them, which must not keep the passing ones alive."""
    variables = frame.f_locals if frame else {}
    copy = variables.copy()
    for name in passing if type(variables) is dict else ():
        variables.pop(name, None)
    return dict.fromkeys(passing) | copy


def _waiting_items() -> list[Any] | None:
    """None if one is out of sight just now. Each place is looked at before those that follow it."""
    items: list[object] = []
    for thread in threading.enumerate():
        if (mpi_tasks := _mpi_tasks(thread)) is None:
            return None
        items += mpi_tasks
        if tasks := list(_tasks_of(thread).values()):
            unsent = [it for it in tasks if not it.future.running() and not it.future.done()]
            items += [(it.fn, it.args, it.kwargs) for it in unsent]
            if any(_frames(thread, "add_call_item_to_queue")):
                return None
    for thread in threading.enumerate():
        if arguments := feeders_arguments(thread):
            items += arguments[0]
            for frame in _frames(thread, "_feed"):
                if frame.f_lineno in _lines_that_name("bpopleft", frame.f_code):
                    return None
                # An idle thread still has its last item, if it failed to send that.
                if frame.f_lineno not in _lines_that_name("nwait", frame.f_code):
                    items.append(_variables(frame, "obj")["obj"])
    return items


def _frames(thread: threading.Thread, function: str) -> Iterator[FrameType]:
    frame = sys._current_frames().get(thread.ident or 0)
    while frame:
        if frame.f_code.co_name == function:
            yield frame
        frame = frame.f_back


@functools.cache
def _lines_that_name(name: str, code: CodeType) -> set[int | None]:
    steps = dis.get_instructions(code)
    return {it.positions.lineno for it in steps if it.positions and it.argval == name}
