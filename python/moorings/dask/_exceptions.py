"""The handles in a task's exception.

Dask pickles that once, and keeps the bytes. So the task does not end while a fault that may pass
would leave a `LostHandle` in them. The worker's event loop runs on meanwhile.
"""

from __future__ import annotations

import asyncio
import time
from typing import Any

import distributed.worker
from distributed.core import Status, error_message

from ._pickles import handles_in, is_spoilt
from ._retries import RETRY_SECONDS

_plain_run: Any = distributed.worker._run_task_simple
_plain_run_async: Any = distributed.worker._run_task_async


def install() -> None:
    distributed.worker._run_task_simple = run
    distributed.worker._run_task_async = run_async


def run(*arguments: Any, **keywords: Any) -> Any:
    outcome = _plain_run(*arguments, **keywords)
    while not is_pickled_well(outcome) and not is_worker_closing():
        time.sleep(RETRY_SECONDS)
    return outcome


async def run_async(*arguments: Any, **keywords: Any) -> Any:
    outcome = await _plain_run_async(*arguments, **keywords)
    while "actual_exception" in outcome and not await asyncio.to_thread(is_pickled_well, outcome):
        await asyncio.sleep(RETRY_SECONDS)
    return outcome


def is_pickled_well(outcome: dict[str, Any]) -> bool:
    """It pickles an exception with handles in it anew, to see."""
    if "actual_exception" not in outcome or not handles_in(outcome["actual_exception"]):
        return True
    is_spoilt.set(False)
    outcome["exception"] = error_message(outcome["actual_exception"])["exception"]
    return not is_spoilt.get()


def is_worker_closing() -> bool:
    try:
        return distributed.worker.get_worker().status in (Status.closing, Status.closed)
    except ValueError:  # In a pool of processes, which ends with its worker.
        return False
