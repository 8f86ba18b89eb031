"""The node by which `up` proves another dead must leave, however late it joins."""

import os
import signal
import time

import moorings
from moorings._launch import _cluster, _local_node
from support import demand, eventually


def test_a_successor_that_could_not_join_in_time_does_not_stay(start, monkeypatch):
    cluster, said = start(1, memory="32MiB"), []
    joining = {"join": cluster.join, "secret_file": cluster.secret_file}
    with (
        moorings.LocalCluster(1, memory="32MiB", **joining) as added,
        _cluster.announcing_deaths(added, said.append),
    ):
        monkeypatch.setattr(_local_node, "START_SECONDS", 1)
        os.kill(cluster.arbiter.pid, signal.SIGSTOP)
        try:
            os.kill(added.nodes[0].pid, signal.SIGKILL)
            eventually(lambda: said, 20)
            time.sleep(3)
        finally:
            os.kill(cluster.arbiter.pid, signal.SIGCONT)
        deadline = time.monotonic() + 8
        while added.nodes[0].running and time.monotonic() < deadline:
            time.sleep(0.1)
        demand(not added.nodes[0].running, "the successor still runs, and nobody watches it")
