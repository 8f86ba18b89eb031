"""The handles in a pool's `initargs`, which it pickles again for each child that it starts.

They are noted as the first child's are pickled, so a pool that forks has none. This reads private
parts of `multiprocessing` and `concurrent.futures`.
"""

from __future__ import annotations

import functools
import os
import sys
import threading
import weakref
from types import FrameType
from typing import Any

_STARTERS = "Pool._repopulate_pool", "ProcessPoolExecutor._spawn_process"
_OWN_THREADS = "Pool._handle_workers", "_ExecutorManagerThread.run"

# By the `id` of the handle and of its pool.
_noted: dict[tuple[int, int], tuple[weakref.ref[Any], weakref.ref[Any]]] = {}
os.register_at_fork(after_in_child=_noted.clear)


def note(handle: object) -> None:
    """Called as any handle is pickled."""
    if frame := _spawning_frame(_STARTERS):
        key = id(handle), id(pool := frame.f_locals["self"])
        forget = functools.partial(_noted.pop, key)
        _noted[key] = weakref.ref(handle, forget), weakref.ref(pool, forget)


def handles() -> list[Any]:
    """Those that a pool or an executor may yet pickle."""
    pairs = [(handle(), pool()) for handle, pool in list(_noted.values())]
    return [handle for handle, pool in pairs if handle is not None and _may_start(pool)]


def is_starting_a_child() -> bool:
    return _spawning_frame(_STARTERS + _OWN_THREADS) is not None


def is_replacing_a_child() -> bool:
    """An error would end this thread, and its pool would wait for ever."""
    return _spawning_frame(_OWN_THREADS) is not None


def _spawning_frame(functions: tuple[str, ...]) -> FrameType | None:
    context = sys.modules.get("multiprocessing.context")
    frame = sys._getframe(1) if context and context.get_spawning_popen() else None
    while frame and frame.f_code.co_qualname not in functions:
        frame = frame.f_back
    return frame


def _may_start(pool: Any) -> bool:
    thread: threading.Thread | None = getattr(pool, "_worker_handler", None)
    if hasattr(pool, "_executor_manager_thread"):
        # One that has all its children replaces none that dies.
        is_full = len(pool._processes or ()) >= pool._max_workers
        thread = pool._executor_manager_thread if pool._max_tasks_per_child or not is_full else None
    return thread is not None and thread.is_alive()
