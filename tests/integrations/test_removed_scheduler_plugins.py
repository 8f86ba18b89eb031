"""Bug 3823: a scheduler's plugin keeps its values after it is removed."""

import os
import subprocess
import sys

from support import demand

SOURCE = """
import gc, sys, time, numpy as np, moorings, moorings.dask
from distributed import Client, SchedulerPlugin

class Grid(SchedulerPlugin):
    def __init__(self, depth):
        self.depth = depth

worker = moorings.connect()
with Client(n_workers=1, threads_per_worker=1, dashboard_address="127.0.0.1:0") as client:
    moorings.dask.attach(client)
    with worker.put(np.ones(50_000)) as depth:
        client.register_plugin(Grid(depth), name="grid")
    if sys.argv[1] == "False":
        client.cluster.scale(2)
        client.wait_for_workers(2)
    client.unregister_scheduler_plugin("grid")
    deadline = time.monotonic() + float(sys.argv[2])
    while (left := worker.stats()["values"]) and time.monotonic() < deadline:
        gc.collect()
        time.sleep(0.2)
    print(left)
"""


def scene(cluster, control=False, seconds=15):
    words = [sys.executable, "-c", SOURCE, str(control), str(seconds)]
    settings = {"MOORINGS_NODE": cluster.nodes[0].address}
    left = int(subprocess.check_output(words, env=os.environ | settings, timeout=100))
    return left and f"its value is still there after {seconds} s"


def test_a_removed_plugin_lets_go_though_a_worker_has_joined(cluster):
    wrong = scene(cluster, seconds=8)
    demand(not wrong, wrong)
