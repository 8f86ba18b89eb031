"""A stop loses nothing if the hosts that stay have room for one copy of everything."""

import os
import signal

import pytest

import moorings
from support import eventually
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


def test_a_stop_spreads_its_values_over_smaller_hosts(start):
    cluster = start(2, memory="128MiB")
    old = list(cluster.nodes)
    publish_mebibytes(old[:1], 80)
    for _ in range(3):
        cluster.add_node(memory="64MiB")
    demand_a_handover(old)


def test_a_cluster_shrinks_host_by_host_to_room_for_one_copy(start, connect):
    cluster = start(5, memory="32MiB")
    publish_mebibytes(cluster.nodes, 10)
    worker = connect(cluster.nodes[0])
    for node in cluster.nodes[2:]:
        os.kill(node.pid, signal.SIGTERM)
        eventually(lambda node=node: not node.running, 50)
    assert [len(worker.lookup(name).fetch()) for name in worker.published()] == [1 << 20] * 50


def test_last_copies_get_room_before_backups(start):
    cluster = start(9, memory="64MiB")
    publish_mebibytes(cluster.nodes, 11)
    demand_a_handover(cluster.nodes[2:])
