"""Put, hand over, fetch and drop."""

import concurrent.futures
import gc
import time

import numpy as np
import pytest

import moorings
from support import (
    MB,
    SETTLE_SECONDS,
    WARM_POOL_BYTES,
    await_empty,
    await_stats,
    eventually,
    noise,
    shared_bytes,
)

pytestmark = pytest.mark.both_shapes


@pytest.mark.parametrize("size", [0, 1, 4097, MB, 9 * MB + 1])
def test_an_exchange_delivers_every_byte_and_frees_the_value(a, b, size):
    array = noise(size)
    handle = a.put(array)
    a.send("b", {"step": 3, "sst": handle})
    handle.drop()

    message = b.recv(timeout=10)
    assert (message.sender, message.body["step"]) == (a.id, 3)
    with message.body["sst"] as received:
        assert (received.id, received.nbytes) == (handle.id, size)
        assert np.array_equal(received.fetch(), array)
    await_empty(a)


def test_a_sole_handle_survives_a_long_relay(a, b, c):
    array, ring = noise(MB), [a, b, c]
    handle = a.put(array)
    for hop in range(300):
        sender, receiver = ring[hop % 3], ring[(hop + 1) % 3]
        sender.send(receiver.id, handle)
        handle.drop()
        handle = receiver.recv(timeout=10).body
        time.sleep(0.005)
    assert np.array_equal(handle.fetch(), array)
    handle.drop()
    await_empty(a)


def test_a_sender_may_close_at_once(a, b):
    array = noise(MB)
    a.send("b", a.put(array))
    a.close()
    time.sleep(SETTLE_SECONDS)
    assert np.array_equal(b.recv(timeout=10).body.fetch(), array)
    await_empty(b)


def test_each_handle_received_is_dropped_by_itself(a, b):
    with a.put(b"salt") as handle:
        a.send("b", handle)
        a.send("b", [handle, handle])
        a.send("b", [handle, handle, 1j])
    handles = [b.recv(timeout=10).body, *b.recv(timeout=10).body, *b.recv(timeout=10).body[:2]]
    for handle in handles[:-1]:
        handle.drop()
        handle.drop()
    time.sleep(SETTLE_SECONDS)
    assert handles[-1].fetch() == b"salt"
    handles[-1].drop()
    await_empty(a)


def test_garbage_collection_drops(a):
    cycle = [a.put(noise(MB))]
    cycle.append(cycle)
    await_stats(a, values=1, handles=1)
    del cycle
    gc.collect()
    await_empty(a)


def test_closing_drops_handles_and_unread_messages(a, b):
    kept = b.put(noise(MB))
    a.send("b", a.put(noise(MB)))
    a.flush(timeout=10)
    b.close()
    await_empty(a)
    with pytest.raises(moorings.Error):
        kept.fetch()


def test_an_array_outlives_its_handle_its_value_and_its_worker(cluster, connect, a, b):
    array = noise(4 * MB)
    a.send("b", a.put(array))
    kept = b.recv(timeout=10).body.fetch()
    b.close()
    await_stats(a, values=0)
    neighbour = connect(cluster.nodes[1])
    for _ in range(20):
        neighbour.put(noise(4 * MB))
    assert np.array_equal(kept, array)


def test_nested_handles_live_as_long_as_their_container(a, b):
    array = noise(MB)
    outer = a.put({"middle": a.put([a.put(array)])})
    a.send("b", outer)
    outer.drop()
    time.sleep(SETTLE_SECONDS)

    with b.recv(timeout=10).body as outer:
        outer.fetch()["middle"].drop()
        (inner,) = outer.fetch()["middle"].fetch()
    await_stats(a, values=1)
    assert np.array_equal(inner.fetch(), array)
    inner.drop()
    await_empty(a)


def test_put_async_has_copied_the_value_when_it_returns(a):
    array = np.zeros(MB, np.uint8)
    futures = []
    for fill in range(50):
        array[:] = fill
        futures.append(a.put_async(array))
    assert not concurrent.futures.wait(futures, timeout=30).not_done
    for fill, future in enumerate(futures):
        assert (future.result().fetch() == fill).all()
    del futures, future
    await_empty(a)


def test_fetch_many_keeps_the_order(a, b):
    values = [noise(MB).tobytes(), {"depth": 4000}, b"", "north"] * 5
    a.send("b", [a.put(value) for value in values])
    assert b.fetch_many(b.recv(timeout=10).body) == values
    assert b.fetch_many([]) == []


def test_a_value_survives_the_loss_of_its_owner(cluster, a, b):
    array = noise(4 * MB)
    a.send("b", a.put(array))
    handle = b.recv(timeout=10).body
    cluster.nodes[0].kill()
    assert np.array_equal(handle.fetch(timeout=60), array)
    with pytest.raises(moorings.Expelled):
        a.recv(timeout=10)


def test_stats_count_for_the_cluster_and_each_host(cluster, a, b):
    handle = a.put(noise(MB))
    a.send("b", handle)
    received = b.recv(timeout=10).body
    await_stats(a, values=1, handles=2, under_replicated=0, workers=2, expelled=0, handoffs=1)

    stats = b.stats()
    assert 2 * received.nbytes <= stats["stored_bytes"] < 2.1 * received.nbytes
    assert set(stats["hosts"]) == {node.id for node in cluster.nodes}
    for key in "values stored_bytes handles under_replicated workers handoffs".split():
        assert sum(host[key] for host in stats["hosts"].values()) == stats[key]
    for counts in [stats, *stats["hosts"].values()]:
        assert counts["bookkeeping_messages"] >= 0 and counts["expelled"] == 0


@pytest.mark.slow
def test_memory_goes_back_to_the_operating_system(cluster, a, b):
    before = [shared_bytes(node) for node in cluster.nodes]
    a.send("b", [a.put(noise(size)) for size in [200 * MB] + [MB] * 100 + [5000] * 1000])
    handles = b.recv(timeout=10).body
    b.fetch_many(handles)
    assert shared_bytes(*cluster.nodes) - sum(before) >= 600 * MB
    del handles

    def growth():
        return [shared_bytes(node) - then for node, then in zip(cluster.nodes, before, strict=True)]

    eventually(lambda: max(growth()) <= WARM_POOL_BYTES, explain=growth)
