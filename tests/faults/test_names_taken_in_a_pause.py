"""A node that can't say who has a name does not have its holder called gone."""

import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

import moorings
from support import demand
from support.faults import paused

CALLS = {
    "recv": lambda worker: worker.recv(sender="member", timeout=5),
    "watch": lambda worker: worker.watch("member", timeout=5).result(0),
}


@pytest.mark.parametrize("call", CALLS)
def test_a_worker_that_starts_while_the_askers_node_is_paused_is_not_gone(
    cluster, connect, a, call
):
    a.published()  # Its node has found the leader.
    with ThreadPoolExecutor(1) as pool:
        asking = pool.submit(CALLS[call], a)
        time.sleep(2)
        with paused(cluster.nodes[0].pid):
            connect(cluster.nodes[1], "member").send(a.id, "ready")
            wait([asking], timeout=8)
        demand(not isinstance(asking.exception(), moorings.PeerGone), asking.exception())
