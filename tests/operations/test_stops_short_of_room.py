"""A stop loses nothing if the hosts that stay have room for one copy of everything."""

import os
import signal

import pytest

import moorings
from support import WrongAnswer
from support.open_bugs import demand_soon

pytestmark = pytest.mark.slow


def publish_mebibytes(nodes, count):
    for node in nodes:
        with moorings.connect(node.address) as worker:
            for i in range(count):
                worker.publish(f"{node.id}/{i}", worker.put(bytes(1 << 20)))


def demand_a_handover(nodes):
    """A node that ends within its patience has handed everything over."""
    for node in nodes:
        os.kill(node.pid, signal.SIGTERM)
    try:
        demand_soon(lambda: not any(it.running for it in nodes), 12, "last copies have no heir")
    finally:
        for node in nodes:
            node.kill()


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3341")
def test_a_stop_spreads_its_values_over_smaller_hosts(start):
    cluster = start(2, memory="128MiB")
    old = list(cluster.nodes)
    publish_mebibytes(old[:1], 80)
    for _ in range(3):
        cluster.add_node(memory="64MiB")
    demand_a_handover(old)


# Not strict: the last copies may happen to be moved first.
@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 3342")
def test_last_copies_get_room_before_backups(start):
    cluster = start(9, memory="64MiB")
    publish_mebibytes(cluster.nodes, 11)
    demand_a_handover(cluster.nodes[2:])
