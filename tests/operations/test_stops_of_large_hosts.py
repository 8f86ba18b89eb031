"""Large hosts that keep little are stopped, beside small ones that have room for it all."""

import os
import signal

import pytest

from support import MB
from support.open_bugs import demand_soon


@pytest.mark.slow
def test_a_stop_of_large_hosts_spreads_their_values_over_small_ones(start, connect):
    cluster = start(2, memory="2GiB")
    old = list(cluster.nodes)
    with connect(old[0]) as worker:
        worker.publish("all", [worker.put(bytes(MB)) for _ in range(80)])
    for _ in range(4):
        cluster.add_node(memory="48MiB")
    for node in old:
        os.kill(node.pid, signal.SIGTERM)
    try:
        demand_soon(lambda: not any(it.running for it in old), 12, "last copies have no heir")
    finally:
        for node in old:
            node.kill()
