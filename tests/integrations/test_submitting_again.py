"""Bug 3541: a task that is submitted again keeps the scheduler's void handles."""

import os
import subprocess
import sys

import pytest

from support import WrongAnswer, demand

SOURCE = (
    """
import os, subprocess, sys
import numpy as np
import moorings, moorings.dask
from distributed import Client, Event

SCHEDULER = """
    + '''"""
import distributed, sys
with distributed.LocalCluster(n_workers=1, threads_per_worker=2, dashboard_address="127.0.0.1:0",
                              env={"MOORINGS_NODE": sys.argv[1]}) as cluster:
    print(cluster.scheduler_address, flush=True)
    sys.stdin.read()
"""'''
    + """

def total(sst, _):
    return sst.fetch().sum()

worker = moorings.connect()
with subprocess.Popen(
    [sys.executable, "-c", SCHEDULER, worker.address],
    env=os.environ | {"MOORINGS_NODE": sys.argv[1]},
    stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
) as scheduler, Client(scheduler.stdout.readline().strip()) as client:
    moorings.dask.attach(client)
    sst, gate = worker.put(np.ones(50_000)), client.submit(lambda: Event("go").wait())
    future = client.submit(total, sst, gate)
    while future.key not in client.run_on_scheduler(lambda dask_scheduler: [*dask_scheduler.tasks]):
        pass
    print("submitted", flush=True)
    input()
    future = client.submit(total, sst, gate, pure=sys.argv[2] == "pure")
    client.submit(abs, 1).result()
    Event("go").set()
    print(future.exception(60) or future.result())
"""
)


@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 3541")
def test_a_task_can_be_submitted_again_after_the_schedulers_node_restarts(start, connect):
    clients, _, schedulers = start(3, memory="64MiB").nodes
    with subprocess.Popen(
        [sys.executable, "-c", SOURCE, schedulers.address, "pure"],
        env=os.environ | {"MOORINGS_NODE": clients.address},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as program:
        assert program.stdout.readline() == "submitted\n"
        schedulers.restart()
        answer, _ = program.communicate("\n")
    assert program.returncode == 0
    demand(answer == "50000.0\n", answer.strip())
