"""Large hosts that once kept much, and now keep little, are stopped beside small ones."""

import os
import signal

import pytest

from support import MB
from support.open_bugs import demand_soon, let_loose_values_go


@pytest.mark.slow
def test_a_stop_spreads_what_was_put_beside_values_that_have_since_gone(start, connect):
    cluster = start(2, memory="2GiB")
    old = list(cluster.nodes)
    with connect(old[0]) as worker:
        scratch = [worker.put(bytes(MB)) for _ in range(800)]
        worker.publish("all", [worker.put(bytes(MB)) for _ in range(80)])
        del scratch
    let_loose_values_go(old[0], held=81)
    for _ in range(6):
        cluster.add_node(memory="32MiB")
    for node in old:
        os.kill(node.pid, signal.SIGTERM)
    try:
        demand_soon(lambda: not any(it.running for it in old), 12, "last copies have no heir")
    finally:
        for node in old:
            node.kill()
