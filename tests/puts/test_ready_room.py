"""A node with much mail lays out room for its workers' puts before they ask."""

import contextlib

import numpy as np

import moorings
from support import MB, await_empty, eventually, noise
from support.faults import await_pools_only, paused


def keep_busy(worker):
    for _ in range(2000):
        worker.send(worker.id, None)
    for _ in range(2000):
        worker.recv(timeout=60)


def put_in_ready_room(node, worker, array, room=MB):
    """Only with room that is ready can a value be copied while its node stands still."""

    def attempt():
        worker.put(np.zeros(room, np.uint8), timeout=60).drop()
        keep_busy(worker)
        with paused(node.pid), contextlib.suppress(moorings.Timeout, moorings.StoreFull):
            return worker.put_async(array, timeout=0.05)

    return eventually(attempt, 120).result(60)


def test_values_that_are_shorter_than_their_room_stay_right_and_survive_their_owner(start, connect):
    owner, other, _ = start(3, memory=256 * MB).nodes
    producer, consumer = connect(owner), connect(other)
    arrays = [noise(size) for size in (256 << 10, 300_001, MB + 4097, 2 * MB - 1, 2 * MB)]
    handles = [put_in_ready_room(owner, producer, array, 2 * MB) for array in arrays]
    for handle, array in zip(handles, arrays, strict=True):
        assert np.array_equal(handle.fetch(timeout=60), array)
    producer.send(consumer.id, handles)
    held = consumer.recv(timeout=60).body
    owner.kill()
    for handle, array in zip(held, arrays, strict=True):
        assert np.array_equal(handle.fetch(timeout=60), array)


def test_ready_room_makes_way_for_a_put_and_goes_back_to_the_system(start, connect):
    memory = 384 * MB
    (node,) = start(1, memory=memory, copies=1).nodes
    workers = [connect(node) for _ in range(10)]  # Their room is more than an idle node may keep.

    def lay_out():
        workers[0].put(np.zeros(32 * MB, np.uint8)).drop()  # Only warm pages are laid out.
        await_empty(workers[0])
        for worker in workers:
            put_in_ready_room(node, worker, noise(MB), 2 * MB).drop()

    lay_out()
    workers[0].create(memory, np.uint8, timeout=60)
    lay_out()
    await_pools_only(node)
