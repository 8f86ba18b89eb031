"""Bug 3532: a repeated `attach` succeeds without setting up a worker."""

import os
import subprocess
import sys

from support import await_empty, demand

SOURCE = """
import gc, os, subprocess, sys, time
import numpy as np
import moorings, moorings.dask
from distributed import Client, wait

def double(sst):
    return moorings.current_worker().put(2 * sst.fetch())

def tell(word):
    print(word, flush=True)
    input()

with Client(n_workers=0, dashboard_address="127.0.0.1:0") as client:
    words = [sys.executable, "-m", "distributed.cli.dask_worker", client.scheduler.address]
    words += "--no-nanny --no-dashboard --host 127.0.0.1 --nthreads 1 --memory-limit 2GB".split()
    settings = {"MOORINGS_NODE": sys.argv[1], "DASK_DISTRIBUTED__WORKER__MEMORY__TARGET": "0.01"}
    # In place of 10,000 more tasks. Until then, a traceback in its log keeps each result.
    settings["DASK_DISTRIBUTED__ADMIN__LOG_LENGTH"] = "1"
    dask_worker = subprocess.Popen(words, env=os.environ | settings, stderr=subprocess.DEVNULL)
    try:
        client.wait_for_workers(1, timeout=60)
        try:
            moorings.dask.attach(client)
        except moorings.Unavailable:
            pass
        tell("started")
        moorings.dask.attach(client)
        with moorings.connect().put(np.ones(50_000)) as sst:
            wait(doubled := client.submit(double, sst))
        wait(others := client.map(np.ones, range(1_000_000, 1_000_005)))  # Dask spills.
        client.run(gc.collect)
        time.sleep(2)
        try:
            print(doubled.result(30).fetch().sum())
        except moorings.Error as error:
            print(repr(error))
    finally:
        dask_worker.terminate()
        dask_worker.wait()
"""


def test_an_attach_that_is_repeated_after_a_fault_sets_up_every_worker(start, connect):
    clients, _, workers = start(3, memory="64MiB").nodes
    workers.kill()
    with subprocess.Popen(
        [sys.executable, "-c", SOURCE, workers.address],
        env=os.environ | {"MOORINGS_NODE": clients.address},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as program:
        assert program.stdout.readline() == "started\n"
        workers.restart()
        answer, _ = program.communicate("\n")
    assert program.returncode == 0
    demand(answer == "100000.0\n", answer.strip())
    await_empty(connect(clients))
