"""The handles in an exception, which are held as the result or the answer would have been.

Dask pickles a task's exception once, and keeps the bytes. So the task does not end while a fault
that may pass would leave a `LostHandle` in them. The worker's event loop runs on meanwhile.
"""

from __future__ import annotations

import asyncio
import contextlib
import threading
import time
from collections.abc import Mapping
from typing import Any

import distributed.worker
from distributed.core import Status, error_message
from distributed.utils import thread_state

from ._pickles import is_spoilt, with_keepers
from ._retries import RETRY_SECONDS

_plain_run: Any = distributed.worker._run_task_simple
_plain_run_async: Any = distributed.worker._run_task_async


class Running(threading.local):
    inputs: Mapping[Any, Any] = {}
    """Those of this thread's task, by key."""


running = Running()


def install() -> None:
    distributed.worker._run_task_simple = run
    distributed.worker._run_task_async = run_async
    vars(distributed.worker)["error_message"] = describe


def describe(error: BaseException, status: str = "error") -> Any:
    """Dask's description of an error. Its pickle has its keepers, until they are taken."""
    is_spoilt.set(False)
    message, keepers = with_keepers(lambda: error_message(error, status))
    vars(message["exception"]).update(moorings_keepers=keepers, moorings_is_spoilt=is_spoilt.get())
    return message


def take_keepers(answer: dict[str, Any]) -> list[Any]:
    keepers: list[Any] = getattr(answer.get("exception"), "__dict__", {}).pop(
        "moorings_keepers", []
    )
    return keepers


def run(task: Any, data: Any, time_delay: float) -> Any:
    earlier, running.inputs = running.inputs, data
    try:
        outcome = _plain_run(task, data, time_delay)
    finally:
        running.inputs = earlier
    while not is_pickled_well(outcome) and not is_worker_closing():
        time.sleep(RETRY_SECONDS)
        pickle_again(outcome)
    return noted(getattr(thread_state, "key", task.key), outcome)


async def run_async(task: Any, data: Any, time_delay: float) -> Any:
    outcome = await _plain_run_async(task, data, time_delay)
    while not is_pickled_well(outcome):
        await asyncio.sleep(RETRY_SECONDS)
        await asyncio.to_thread(pickle_again, outcome)
    return noted(task.key, outcome)


def is_pickled_well(outcome: dict[str, Any]) -> bool:
    return not getattr(outcome.get("exception"), "moorings_is_spoilt", False)


def pickle_again(outcome: dict[str, Any]) -> None:
    outcome["exception"] = describe(outcome["actual_exception"])["exception"]


def noted(key: Any, outcome: dict[str, Any]) -> dict[str, Any]:
    if keepers := take_keepers(outcome):
        with contextlib.suppress(ValueError, KeyError):  # There is no worker here, or no plugin.
            plugin: Any = distributed.worker.get_worker().plugins["moorings"]
            plugin.raised[key] = keepers
    return outcome


def is_worker_closing() -> bool:
    try:
        return distributed.worker.get_worker().status in (Status.closing, Status.closed)
    except ValueError:  # In a pool of processes, which ends with its worker.
        return False
