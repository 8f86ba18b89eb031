"""Bug 3543: a Dask scheduler that dies in a shuffle leaves its values for good."""

import os
import signal
import subprocess
import sys
import time

import pytest

from support import WrongAnswer, demand

SOURCE = """
import sys, time
import dask.array, numpy as np
import moorings, moorings.dask
from distributed import Client

def member(block_id=None):
    time.sleep(60 * block_id[0])  # The second is slow.
    row = np.empty((1, 2), object)
    for day in range(2):
        row[0, day] = moorings.current_worker().put(np.ones(50_000))
    return row

settings = dict(n_workers=1, threads_per_worker=2, dashboard_address="127.0.0.1:0")
with Client(**settings) as client:
    moorings.dask.attach(client)
    rows = dask.array.map_blocks(member, chunks=((1, 1), (2,)), meta=np.empty((0, 0), object))
    days = client.compute(rows.rechunk((2, 1), method="p2p"))
    tasks = client.cluster.scheduler.tasks
    while not any("transfer" in str(it.key) and it.state == "memory" for it in [*tasks.values()]):
        time.sleep(0.05)
    time.sleep(0.5)
    print("shuffling", flush=True)
    sys.stdin.read()
"""


@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 3543")
def test_a_job_that_is_ended_in_a_shuffle_leaves_no_value(start, connect):
    worker = connect(start(2, memory="64MiB").nodes[0])
    with subprocess.Popen(
        [sys.executable, "-c", SOURCE],
        env=os.environ | {"MOORINGS_NODE": worker.address},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        process_group=0,
    ) as job:
        assert job.stdout.readline() == "shuffling\n"
        os.killpg(job.pid, signal.SIGTERM)
    deadline = time.monotonic() + 12
    while (stats := worker.stats())["values"] and time.monotonic() < deadline:
        time.sleep(0.2)
    assert stats["values"] == 0 or stats["workers"] == 1
    demand(stats["values"] == 0, f"{stats['values']} values are left")
