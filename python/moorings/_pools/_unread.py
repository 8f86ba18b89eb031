"""Ends the tickets that a pool leaves unread when it is terminated, or an executor when it breaks.

A task's tickets are remembered until its result comes, since a child may have taken the task from
the pipe and not yet have loaded it. To end one that has been loaded does nothing. This reads
private parts of `multiprocessing` and `concurrent.futures`.

Invariant: no ticket is ended that anyone but a dead child could load. A stand-in may pass its
ticket on, so a child claims that first, through the pipe of results. Tickets are ended only once
the children are gone and that pipe has been read.
"""

from __future__ import annotations

import contextlib
import functools
import os
import pickle
import sys
import threading
import weakref
from collections.abc import Callable, Hashable
from types import FrameType
from typing import Any

from .. import _pickling
from . import _unloaded, _waiting

Ticket = tuple[bytes, str]
"""With its maker's address."""

_NAME = "moorings_unread"
_claimed: set[bytes] = set()


def note(pickler: FrameType, ticket: Ticket) -> None:
    """Called as `multiprocessing` pickles a handle on another thread than the main one.

    The program's generators and reducers run on a pool's thread too, and may send what is no task.
    """
    thread, task = threading.current_thread(), pickler.f_locals["obj"]
    arguments = _waiting.task_handlers_arguments(thread)
    if arguments and _callers(pickler, 2) == ["_ConnectionBase.send", "Pool._handle_tasks"]:
        *_, jobs = arguments
        if (unread := _watch_pool(thread)) and not unread.has_ended:
            unread.note_pools(jobs.get(task[0]), task[0], task[1], ticket)
        else:
            _unloaded.abandon([ticket])
    elif _callers(pickler, 1) == ["Queue._feed"] and (manager := _manager_fed_by(thread)):
        item = manager.pending_work_items.get(task.work_id)
        _watch_executor(manager).note_executors(item and item.future, task.work_id, ticket)


def watch() -> None:
    """Called as a pool or an executor loads a handle in a result."""
    thread = threading.current_thread()
    (_watch_executor if _waiting.is_executors_manager(thread) else _watch_pool)(thread)


def claim(ticket: bytes, reader: FrameType) -> None:
    """Called before a ticket gets a stand-in. Each pool ignores the result that this sends it."""
    if caller := reader.f_back:
        name = caller.f_globals.get("__name__"), caller.f_code.co_name
        claiming = _pickling.Reduced((_take_claim, (ticket,)))
        with contextlib.suppress(OSError):  # The parent has gone.
            if name == ("multiprocessing.pool", "worker"):
                caller.f_locals["outqueue"].put((None, None, claiming))
            elif name == ("concurrent.futures.process", "_process_worker"):
                caller.f_locals["result_queue"].put(claiming)


def _take_claim(ticket: bytes) -> None:
    _claimed.add(ticket)


class Unread:
    """The tickets of one pool's or executor's unanswered tasks."""

    def __init__(self) -> None:
        self._tickets: dict[Hashable, list[Ticket]] = {}
        self.has_ended = False
        # No thread can start once the interpreter is ending, as it may be by the pool's end.
        with contextlib.suppress(RuntimeError):
            _unloaded.Abandoned.of_this_process()

    def note_pools(self, job: Any, number: int, index: int, ticket: Ticket) -> None:
        self._tickets.setdefault((number, index), []).append(ticket)
        if job is not None and "_set" not in vars(job):
            # A cycle would keep the job's results alive.
            job._set = functools.partial(self._take_result, weakref.ref(job))

    def note_executors(self, future: Any, number: int, ticket: Ticket) -> None:
        is_first = number not in self._tickets
        self._tickets.setdefault(number, []).append(ticket)
        if future and is_first:
            future.add_done_callback(functools.partial(self._take_outcome, number))

    def _take_result(self, reference: weakref.ref[Any], index: int, result: Any) -> None:
        if (job := reference()) is not None:
            self._take((job._job, index))
            type(job)._set(job, index, result)

    def _take_outcome(self, number: int, future: Any) -> None:
        if not isinstance(future.exception(), sys.modules["concurrent.futures"].BrokenExecutor):
            self._take(number)

    def _take(self, task: Hashable) -> list[Ticket]:
        """Forgets the task, and gives those of its tickets that no child has claimed."""
        tickets = self._tickets.pop(task, [])
        unclaimed = [ticket for ticket in tickets if ticket[0] not in _claimed]
        _claimed.difference_update(data for data, _ in tickets)
        return unclaimed

    def terminate(
        self, terminate: Callable[..., None], jobs: Any, tasks: Any, results: Any, *rest: Any
    ) -> None:
        """Takes the place of what a pool calls when it is terminated or collected, or at exit."""
        terminate(jobs, tasks, results, *rest)
        self._end(results)

    def terminate_broken(self, *cause: Any, **details: Any) -> None:
        manager: Any = threading.current_thread()
        type(manager).terminate_broken(manager, *cause, **details)
        self._end(manager.result_queue)

    def _end(self, results: Any) -> None:
        self.has_ended = True
        _drain(results._reader)
        _unloaded.abandon([ticket for task in list(self._tickets) for ticket in self._take(task)])


def _watch_pool(thread: threading.Thread) -> Unread | None:
    """For one of a pool's own threads. None if that pool had already begun to end."""
    if _NAME not in vars(thread):
        finalizers = getattr(sys.modules.get("multiprocessing.util"), "_finalizer_registry", {})
        for finalizer in list(finalizers.values()):
            terminate, arguments = finalizer._callback, finalizer._args
            if terminate and any(each is thread for each in arguments or ()):
                # Both of the pool's threads may get here.
                if (unread := vars(finalizer).setdefault(_NAME, new := Unread())) is new:
                    finalizer._callback = functools.partial(unread.terminate, terminate)
                if finalizer.still_active():
                    vars(thread)[_NAME] = unread
    return vars(thread).get(_NAME)


def _watch_executor(manager: Any) -> Unread:
    unread: Unread = vars(manager).get(_NAME) or vars(manager).setdefault(_NAME, Unread())
    manager.terminate_broken = unread.terminate_broken
    return unread


def _drain(reader: Any) -> None:
    """Loads what is in the pipe, as a pool does with up to ten. The last may be cut off."""
    with contextlib.suppress(OSError, EOFError):
        os.set_blocking(reader.fileno(), False)
        while reader.poll():
            data = reader.recv_bytes()
            with contextlib.suppress(Exception):
                pickle.loads(data)


def _manager_fed_by(feeder: threading.Thread) -> Any:
    """The thread of the `ProcessPoolExecutor` whose tasks this one pickles, if there is one."""
    queues = [getattr(it, "__self__", None) for it in _waiting.feeders_arguments(feeder)]
    managers: Any = filter(_waiting.is_executors_manager, threading.enumerate())
    return next((it for it in managers if it.call_queue in queues), None)


def _callers(frame: FrameType, count: int) -> list[str]:
    caller = frame.f_back
    return [caller.f_code.co_qualname, *_callers(caller, count - 1)] if caller and count else []
