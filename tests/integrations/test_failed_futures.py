"""Bug 3824: a failed Dask task keeps its arguments once `result()` has raised."""

import os
import subprocess
import sys

import pytest

from support import WrongAnswer, demand

SOURCE = """
import contextlib, gc, sys, time, numpy as np, moorings, moorings.dask
from distributed import Client

def forecast(state):
    raise FloatingPointError("the member has blown up")

def try_member():
    with worker.put(np.ones(50_000)) as state, contextlib.suppress(FloatingPointError):
        future = client.submit(forecast, state)
        future.exception() if sys.argv[1] == "True" else future.result()

worker = moorings.connect()
with Client(n_workers=1, dashboard_address="127.0.0.1:0") as client:
    moorings.dask.attach(client)
    for _ in range(5):
        try_member()
    deadline = time.monotonic() + float(sys.argv[2])
    while (left := worker.stats()["values"]) and time.monotonic() < deadline:
        gc.collect()
        time.sleep(0.2)
    print(left)
"""


def scene(cluster, control=False, seconds=30):
    words = [sys.executable, "-c", SOURCE, str(control), str(seconds)]
    settings = {"MOORINGS_NODE": cluster.nodes[0].address}
    left = int(subprocess.check_output(words, env=os.environ | settings, timeout=100))
    return left and f"{left} values are still there after {seconds} s"


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3824")
def test_the_arguments_of_a_task_whose_result_raised_are_freed(cluster):
    wrong = scene(cluster, seconds=10)
    demand(not wrong, wrong)
