"""Repairs while another node's stop waits for its mail."""

import os
import signal

import pytest

from support import MB, eventually
from support.open_bugs import demand_soon


@pytest.mark.slow
def test_a_repair_goes_round_a_node_that_is_stopping(start, connect):
    cluster = start(4, memory="256MiB")
    workers = [connect(node) for node in cluster.nodes[1:]]
    _held = [worker.put(bytes(100_000)) for worker in workers for _ in range(9)]
    leaving, small = cluster.add_node(), cluster.add_node(memory="16MiB")
    sender = connect(leaving)
    for receiver in [connect(small) for _ in range(10)] * 4:
        sender.send(receiver.id, bytes(MB))
    os.kill(leaving.pid, signal.SIGTERM)
    eventually(lambda: not sender.alive)
    cluster.nodes[0].kill()
    demand_soon(lambda: not workers[0].stats()["under_replicated"], 10, "values lack a backup")
