"""No call fails for time while the work ahead of it is moving."""

import time

import numpy as np
import pytest

import moorings
from support import MB
from support.network import isolated, shell
from support.open_bugs import begin

pytestmark = pytest.mark.slow

EXPEL_AFTER = 5
PATIENCE_SECONDS = EXPEL_AFTER + 15


def cap_the_link():
    """At 1 MB/s, in all."""
    shell("ip link set lo mtu 1500; tc qdisc add dev lo root tbf rate 8mbit burst 64k latency 20ms")
    return time.monotonic()


@isolated
def test_ranks_that_put_at_once_are_all_saved(start, connect, tmp_path):
    """Bug 5102."""
    cluster = start(2, memory="256MiB", expel_after=EXPEL_AFTER)
    ranks = [connect(cluster.nodes[0]) for _ in range(4)]
    began = cap_the_link()
    puts = [begin(rank.put, bytes(6 * MB)) for rank in ranks]
    assert all(len(put.result(120).hosts) == 2 for put in puts)
    assert time.monotonic() - began > PATIENCE_SECONDS


@isolated
def test_a_fetch_a_part_and_a_long_message_outlast_it_too(start, connect, tmp_path):
    cluster = start(1, memory="256MiB", copies=1, expel_after=EXPEL_AFTER)
    maker, far = connect(cluster.nodes[0]), cluster.add_node(memory="256MiB")
    reader, receiver = connect(far), connect(far)
    maker.send(reader.id, [maker.put(np.ones(MB)) for _ in range(2)])
    whole, other = reader.recv().body
    began = cap_the_link()
    calls = [
        begin(whole.fetch),
        begin(other.fetch_slab, np.s_[1:]),
        begin(maker.send, receiver.id, bytes(8 * MB)),
    ]
    fetched, part, _ = (call.result(120) for call in calls)
    assert (fetched.sum(), part.sum(), len(receiver.recv().body)) == (MB, MB - 1, 8 * MB)
    assert time.monotonic() - began > PATIENCE_SECONDS


@isolated
def test_a_lookup_waits_for_a_repair_that_is_moving(start, connect, tmp_path):
    """Bug 5104."""
    cluster = start(3, memory="256MiB", expel_after=EXPEL_AFTER)
    worker = connect(owner := cluster.nodes[0])
    worker.publish("state", state := worker.put(bytes(28 * MB)))
    backup = next(it for it in cluster.nodes if it is not owner and it.id in state.hosts)
    began = cap_the_link()
    backup.kill()
    # By then the repair has begun, and with it an epoch that the dead keeper will never confirm.
    time.sleep(4)
    assert worker.lookup("state").id == state.id
    assert time.monotonic() - began > PATIENCE_SECONDS


@isolated
def test_a_publish_ends_though_small_hosts_copy_a_little_in_turn(start, connect, tmp_path):
    """Bug 5552."""
    cluster = start(2, memory="1GiB", expel_after=EXPEL_AFTER)
    worker = connect(cluster.nodes[0])
    handles = [worker.put(bytes(size * MB)) for size in (2, 2, 2, 2, 100)]
    for _ in range(3):
        cluster.add_node(memory="16MiB")
    cap_the_link()
    cluster.nodes[1].kill()
    assert isinstance(begin(worker.publish, "state", handles).exception(120), moorings.Unavailable)
