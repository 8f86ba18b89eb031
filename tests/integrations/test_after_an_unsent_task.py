"""Bugs 4163 and 4164: what is left of a task that could not be sent for one of its handles."""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor

import numpy as np

import moorings
from support.open_bugs import demand_soon, run_apart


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
