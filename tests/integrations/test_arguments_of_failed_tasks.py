"""Bug 3538: an executor's child keeps the arguments of a task that failed."""

import multiprocessing
import time
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import pytest

from support import WrongAnswer, demand


def salinity(state):
    try:
        return state.fetch()["salt"]
    except KeyError as error:
        raise ValueError("this state has no salinity") from error


@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 3538")
def test_the_argument_of_a_task_that_failed_is_freed(start, connect):
    worker = connect(start(2, memory="64MiB").nodes[0])
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        with worker.put({"sst": np.ones(50_000)}) as state:
            assert type(executor.submit(salinity, state).exception()) is ValueError
        assert executor.submit(abs, -1).result() == 1
        deadline = time.monotonic() + 15
        while (values := worker.stats()["values"]) and time.monotonic() < deadline:
            time.sleep(0.2)
        demand(values == 0, f"{values} value is left")
