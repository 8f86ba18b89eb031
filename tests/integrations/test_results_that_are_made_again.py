"""Bug 4025: the values of a Dask result that died with its worker stay beside the new ones."""

import os
import subprocess
import sys

import pytest

from support import WrongAnswer, demand

SOURCE = """
import gc, os, signal, sys, time, numpy as np, moorings, moorings.dask
from distributed import Client

def state(member):
    return moorings.current_worker().put(np.full(50_000, member))

def maker(handle):
    return os.getpid()

worker = moorings.connect()
with Client(n_workers=1, dashboard_address="127.0.0.1:0") as client:
    moorings.dask.attach(client)
    states = client.map(state, range(4))
    for kills_left in range(0 if sys.argv[1] == "True" else 2, -1, -1):
        pid, *_ = client.gather(client.map(maker, states, pure=False))
        if kills_left:
            time.sleep(0.5)
            os.kill(pid, signal.SIGKILL)
    deadline = time.monotonic() + float(sys.argv[2])
    while (values := worker.stats()["values"]) > 4 and time.monotonic() < deadline:
        gc.collect()
        time.sleep(0.2)
    print(values)
"""


def scene(cluster, control=False, seconds=40):
    words = [sys.executable, "-c", SOURCE, str(control), str(seconds)]
    settings = {"MOORINGS_NODE": cluster.nodes[0].address}
    values = int(subprocess.check_output(words, env=os.environ | settings, timeout=100))
    return values != 4 and f"4 results keep {values} values after {seconds} s"


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 4025")
def test_a_result_that_is_made_again_lets_go_of_its_earlier_value(cluster):
    wrong = scene(cluster, seconds=10)
    demand(not wrong, wrong)
