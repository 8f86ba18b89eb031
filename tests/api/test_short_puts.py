"""A short value goes through its worker's ring, and to its backup and its readers on the link."""

import numpy as np
import pytest

import moorings
from support import MB, await_empty, noise
from support.faults import paused
from support.network import cut_off, isolated, shell

LONGEST = 32 << 10


def test_short_values_of_every_size_survive_their_owner(start, connect):
    owner, *others = start(3).nodes
    producer, consumer = connect(owner), connect(others[0])
    arrays = [noise(size) for size in 10 * (LONGEST + 1, LONGEST, 9001, 4096, 1000, 1, 0)]
    handles = [producer.put(array) for array in arrays]
    handles += [future.result(60) for future in [producer.put_async(array) for array in arrays]]
    producer.send(consumer.id, handles)
    held = consumer.recv(timeout=60).body
    owner.kill()
    for handle, array in zip(held, 2 * arrays, strict=True):
        assert np.array_equal(handle.fetch(timeout=60), array)


def test_a_full_store_holds_back_short_puts_that_do_not_wait_and_loses_none(start, connect):
    worker = connect(start(1, memory=8 * MB, copies=1).nodes[0])
    all_the_room = worker.create(8 * MB, np.uint8)
    arrays, futures = [noise(LONGEST) for _ in range(32)], []
    with pytest.raises(moorings.StoreFull):
        for array in arrays:
            futures.append(worker.put_async(array, timeout=0.2))
    assert 0 < len(futures) <= 4 and not any(future.done() for future in futures)
    del all_the_room
    for future, array in zip(futures, arrays, strict=False):
        with future.result(60) as handle:
            assert np.array_equal(handle.fetch(), array)
    await_empty(worker)


@pytest.mark.slow
@isolated
def test_messages_pass_a_wrong_mtu_that_begins_while_puts_go_on_the_link(start, connect, tmp_path):
    """With no third host to go through."""
    shell("ip link set lo mtu 9000 gso_max_segs 1")
    near, far = start(2).nodes
    writer, reader = connect(near), connect(far)
    value = bytes(range(250)) * 80
    for _ in range(3):
        writer.put(value).drop()
    cut_off([near], [far], "meta length > 1500 drop")
    writer.put_async(value)
    for body in "behind the put", value:
        writer.send(reader, body)
        assert reader.recv(timeout=25).body == body


def test_short_values_of_every_size_are_fetched_right_and_leave_nothing(start, connect):
    producer, consumer = map(connect, start(2, copies=1).nodes)
    # Together they are more than a link takes.
    arrays = [noise(size) for size in 150 * (LONGEST + 1, LONGEST, LONGEST, 9001, 1000, 1, 0)]
    for fetch in consumer.fetch_many, lambda handles: [each.fetch() for each in handles]:
        producer.send(consumer.id, [producer.put(array) for array in arrays])
        assert all(map(np.array_equal, fetch(consumer.recv(timeout=60).body), arrays))
    await_empty(consumer)


def test_a_short_fetch_goes_round_a_source_that_has_just_stopped(start, connect):
    nodes = start(4).nodes
    producer, consumer = connect(nodes[0]), connect(nodes[1])
    arrays = [noise(20_000) for _ in range(60)]
    producer.send(consumer.id, [producer.put(array) for array in arrays])
    handles = consumer.recv(timeout=60).body
    fetched = [handle.fetch(timeout=60) for handle in handles[:30]]
    with paused(nodes[0].pid):
        fetched += consumer.fetch_many(handles[30:], timeout=20)
    assert all(map(np.array_equal, fetched, arrays))
