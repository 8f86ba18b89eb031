"""Repairs while another node's stop waits for its mail."""

import os
import signal
import time

import pytest

from support import eventually
from support.faults import paused
from support.open_bugs import demand_soon


@pytest.mark.slow
def test_a_repair_goes_round_a_node_that_is_stopping(start, connect):
    cluster = start(4, memory="256MiB")
    workers = [connect(node) for node in cluster.nodes[1:]]
    _held = [worker.put(bytes(100_000)) for worker in workers for _ in range(9)]
    leaving, silent = cluster.add_node(), cluster.add_node(memory="16MiB")
    sender, receiver = connect(leaving), connect(silent)
    with paused(silent.pid):
        sender.send(receiver.id, "tide")
        os.kill(leaving.pid, signal.SIGTERM)
        eventually(lambda: not sender.alive)
        time.sleep(3)
        cluster.nodes[0].kill()
        demand_soon(lambda: not workers[0].stats()["under_replicated"], 10, "values lack a backup")
        assert leaving.running
