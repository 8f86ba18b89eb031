"""Ends the tickets that a pool leaves unread when it is terminated, or an executor when it breaks.

A task's tickets are remembered until its result comes, since a child may have taken the task from
the pipe and not yet have loaded it. To end one that has been loaded does nothing. This reads
private parts of `multiprocessing` and `concurrent.futures`.
"""

from __future__ import annotations

import contextlib
import functools
import os
import pickle
import sys
import threading
import weakref
from collections.abc import Callable
from typing import Any

from . import _pools, _waiting

Tickets = list[tuple[bytes, str]]
"""Each with its maker's address."""

_NAME = "moorings_unread"


def note(task: Any, ticket: tuple[bytes, str]) -> None:
    """Called as `multiprocessing` pickles a handle on another thread than the main one."""
    thread = threading.current_thread()
    if arguments := _waiting.task_handlers_arguments(thread):
        *_, jobs = arguments
        if ending := watch_pool():
            ending.note(jobs.get(task[0]), task[0], task[1], ticket)
        if not (ending and ending.is_to_come()):
            _pools.abandon([ticket])
    elif (futures := _executors_futures(thread)) is not None:
        if item := futures.get(task.work_id):
            item.future.add_done_callback(functools.partial(_abandon_if_broken, [ticket]))
        else:
            _pools.abandon([ticket])


def watch_pool() -> Ending | None:
    """For one of a pool's own threads. None if that pool has begun to end."""
    thread = threading.current_thread()
    if _NAME not in vars(thread):
        finalizers = getattr(sys.modules.get("multiprocessing.util"), "_finalizer_registry", {})
        for finalizer in list(finalizers.values()):
            terminate, arguments = finalizer._callback, finalizer._args
            if terminate and any(each is thread for each in arguments or ()):
                # Both of the pool's threads may get here.
                ending = vars(finalizer).setdefault(
                    _NAME, Ending(terminate, finalizer.still_active)
                )
                finalizer._callback = vars(thread)[_NAME] = ending
                # No thread can start once the interpreter is ending, as it may be by then.
                with contextlib.suppress(RuntimeError):
                    _pools.Abandoned.of_this_process()
    return vars(thread).get(_NAME)


class Ending:
    """Takes the place of what a pool calls once, when it is terminated or collected, or at exit."""

    def __init__(self, terminate: Callable[..., None], is_to_come: Callable[[], bool]) -> None:
        self._terminate, self.is_to_come = terminate, is_to_come
        self._tickets: dict[tuple[int, int], Tickets] = {}

    def note(self, job: Any, number: int, index: int, ticket: tuple[bytes, str]) -> None:
        self._tickets.setdefault((number, index), []).append(ticket)
        if job is not None and "_set" not in vars(job):
            # A cycle would keep the job's results alive.
            job._set = functools.partial(self._take_result, weakref.ref(job))

    def _take_result(self, reference: weakref.ref[Any], index: int, result: Any) -> None:
        if (job := reference()) is not None:
            self._tickets.pop((job._job, index), None)
            type(job)._set(job, index, result)

    def __call__(self, jobs: Any, tasks: Any, results: Any, *rest: Any) -> None:
        self._terminate(jobs, tasks, results, *rest)
        unanswered, self._tickets = self._tickets, {}
        _pools.abandon([ticket for tickets in unanswered.values() for ticket in tickets])
        _drain(results._reader)


def _drain(reader: Any) -> None:
    """Loads what is in the pipe, as the pool does with up to ten. The last may be cut off."""
    with contextlib.suppress(OSError, EOFError):
        os.set_blocking(reader.fileno(), False)
        while reader.poll():
            data = reader.recv_bytes()
            with contextlib.suppress(Exception):
                pickle.loads(data)


def _executors_futures(thread: threading.Thread) -> dict[int, Any] | None:
    """Its unfinished tasks, if this is the thread that pickles those of a `ProcessPoolExecutor`."""
    queues: list[Any] = [getattr(it, "__self__", None) for it in _waiting.feeders_arguments(thread)]
    return next((it.pending_work_items for it in queues if hasattr(it, "pending_work_items")), None)


def _abandon_if_broken(tickets: Tickets, future: Any) -> None:
    broken = sys.modules["concurrent.futures"].BrokenExecutor
    if not future.cancelled() and isinstance(future.exception(), broken):
        _pools.abandon(tickets)
    tickets.clear()  # A future keeps its callbacks.
