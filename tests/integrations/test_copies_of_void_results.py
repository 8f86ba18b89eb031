"""Bug 3544: a copy of a void result keeps Dask from computing it again."""

import os
import subprocess
import sys

import pytest

from support import WrongAnswer, demand

SOURCE = """
import sys
import numpy as np
import moorings, moorings.dask
from distributed import Client, Event, Nanny, Scheduler, SpecCluster, wait

def forecast():
    sst = moorings.current_worker().put(np.ones(50_000))
    Event("put").set()
    Event("go").wait()
    return sst

def total(sst):
    return sst.fetch().sum()

def on(node, **resources):
    options = {"nthreads": 1, "host": "127.0.0.1", "env": {"MOORINGS_NODE": node}}
    return {"cls": Nanny, "options": options | {"resources": resources}}

scheduler = {"cls": Scheduler, "options": {"host": "127.0.0.1", "dashboard_address": "127.0.0.1:0"}}
workers = {"struck": on(sys.argv[1], model=1), "sound": on(moorings.connect().address)}
with SpecCluster(workers, scheduler, silence_logs=50) as cluster, Client(cluster) as client:
    moorings.dask.attach(client)
    sst = client.submit(forecast, resources={"model": 1})
    Event("put").wait()
    print("running", flush=True)
    input()
    Event("go").set()
    wait(sst)
    if sys.argv[2] == "read":
        wait(client.submit(total, sst, workers=["sound"]))
    client.restart_workers(["struck"])
    again = client.submit(total, sst, workers=["sound"], pure=False)
    print(again.exception(60) or again.result())
"""


@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 3544")
def test_a_void_result_is_computed_again_though_another_worker_has_read_it(start, connect):
    sound, _, struck = start(3, memory="64MiB").nodes
    with subprocess.Popen(
        [sys.executable, "-c", SOURCE, struck.address, "read"],
        env=os.environ | {"MOORINGS_NODE": sound.address},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as program:
        assert program.stdout.readline() == "running\n"
        struck.restart()
        answer, _ = program.communicate("\n")
    assert program.returncode == 0
    demand(answer == "50000.0\n", answer.strip())
