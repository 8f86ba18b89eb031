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

# Each pool by its `id`, with its handles by theirs.
_noted: dict[int, tuple[weakref.ref[Any], dict[int, weakref.ref[Any]]]] = {}
os.register_at_fork(after_in_child=_noted.clear)


def note(handle: object) -> None:
    """Called as any handle is pickled."""
    if frame := _spawning_frame(_STARTERS):
        key = id(pool := frame.f_locals["self"])
        _, its = _noted.setdefault(key, (weakref.ref(pool, functools.partial(_noted.pop, key)), {}))
        its[id(handle)] = weakref.ref(handle, functools.partial(its.pop, id(handle)))


def may_have_handles() -> bool:
    """Each `drop` asks this, so it looks at no handle."""
    return any(its and _may_start(pool()) for pool, its in list(_noted.values()))


def handles() -> list[Any]:
    """Those that a pool or an executor may yet pickle."""
    lists = [list(its.values()) for pool, its in list(_noted.values()) if _may_start(pool())]
    return [handle for refs in lists for ref in refs if (handle := ref()) is not None]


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
    """A child's death is not provided for, or no `drop` could free a value while its pool runs."""
    thread: threading.Thread | None = None
    if getattr(pool, "_maxtasksperchild", None):
        thread = getattr(pool, "_worker_handler", None)
    elif hasattr(pool, "_executor_manager_thread"):
        # One that has all its children replaces none that dies.
        is_full = len(pool._processes or ()) >= pool._max_workers
        thread = pool._executor_manager_thread if pool._max_tasks_per_child or not is_full else None
        if pool._max_tasks_per_child and not thread:  # `shutdown` forgets one that still runs.
            thread = next((it for it in threading.enumerate() if _executor_of(it) is pool), None)
    return thread is not None and thread.is_alive()


def _executor_of(thread: threading.Thread) -> Any:
    return (reference := vars(thread).get("executor_reference")) and reference()
