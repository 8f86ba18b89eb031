"""Bug 3537: a manager's queue keeps a value that has been taken from it."""

import multiprocessing
import time

import numpy as np
import pytest

from support import WrongAnswer, demand


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3537")
def test_a_value_that_has_left_a_managers_queue_is_freed(start, connect):
    worker, context = (
        connect(start(2, memory="64MiB").nodes[0]),
        multiprocessing.get_context("spawn"),
    )
    with context.Manager() as manager:
        queue = manager.Queue()
        with worker.put(np.ones(50_000)) as sent:
            queue.put(sent)
        with queue.get() as received:
            assert received.fetch().sum() == 50_000
        deadline = time.monotonic() + 15
        while (values := worker.stats()["values"]) and time.monotonic() < deadline:
            time.sleep(0.2)
        demand(values == 0, f"{values} value is left")
