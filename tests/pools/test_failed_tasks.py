"""What is left of a task that has failed, or could not be sent."""

import multiprocessing
import time
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import pytest

import moorings
from support import WrongAnswer, demand
from support.open_bugs import demand_soon, run_apart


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


# Bugs 4163 and 4164: what is left of a task that could not be sent for one of its handles.


def test_a_program_that_ends_on_the_error_leaves_no_value(a):
    source = """
        import multiprocessing, sys, numpy as np, moorings

        worker = moorings.connect(sys.argv[1])
        handles = [worker.put(np.ones(3000)) for _ in range(500)]
        handles[-1].drop()
        with multiprocessing.get_context("fork").Pool(1) as pool:
            try:
                pool.apply(len, (handles,))
            except moorings.HandleDropped:
                sys.exit(7)
    """
    assert run_apart(source, a.address)[0] == 7
    demand_soon(lambda: not a.stats()["values"], 8, "values are still stored")


def test_an_idle_executor_keeps_nothing_of_it(a):
    (dropped := a.put(np.ones(50_000))).drop()
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        with a.put(np.ones(50_000)) as sound:
            future = executor.submit(len, [sound, dropped])
        assert isinstance(future.exception(30), moorings.HandleDropped)
        demand_soon(lambda: not a.stats()["values"], 8, "the value is still stored")
