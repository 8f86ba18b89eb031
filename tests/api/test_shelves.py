"""A handle whose bytes are on its receiver's host comes with a pin that can be taken back."""

import contextlib

import numpy as np
import pytest

import moorings
from support import await_empty, await_stats, eventually, noise, shared_bytes
from support.faults import paused

MB = 1 << 20


def begin_fetching(worker):
    """Only a worker that has been fetching is given pins."""
    with worker.put(bytes(99_999)) as handle:
        worker.fetch_many([handle] * 64)


def hand_over(sender, receiver, value):
    with sender.put(value, to=receiver) as handle:
        sender.send(receiver, handle)


@pytest.fixture
def pair(start, connect):
    """Each of the two hosts has every value."""

    def pair(**settings):
        near, far = start(2, **settings).nodes
        begin_fetching(receiver := connect(far))
        return connect(near), receiver, far

    return pair


def test_a_fetch_of_what_was_delivered_does_not_wait_for_the_node(pair):
    sender, receiver, far = pair()
    values = [noise(nbytes) for nbytes in (0, 4096, MB)]
    for value in values:
        sender.send(receiver, sender.put_async(value, to=receiver))
    handles = [receiver.recv().body for _ in values]
    with paused(far.pid):
        fetched = [handles[0].fetch(timeout=5), *receiver.fetch_many(handles[1:], timeout=5)]
    assert np.array_equal(handles[2].fetch(), values[2])
    del handles
    await_stats(sender, values=0)
    for _ in range(8):
        receiver.put(noise(MB)).drop()
    assert all(map(np.array_equal, fetched, values))
    del fetched
    await_empty(sender)


def test_a_dropped_handle_takes_no_pin(pair):
    sender, receiver, _ = pair()
    kept = sender.put(noise(MB))
    sender.send(receiver, kept)
    (handle := receiver.recv().body).drop()
    with pytest.raises(moorings.HandleDropped):
        handle.fetch()


def test_values_that_displace_each_other_each_give_their_own_bytes(pair):
    sender, receiver, _ = pair(carry_limit=1)
    for _ in range(4):
        handles = [sender.put(b"%9d" % number) for number in range(300)]
        for step in 1, 64, 128:
            sender.send(receiver, handles[::step] * 2)
            wanted = [b"%9d" % number for number in range(0, 300, step)] * 2
            assert receiver.fetch_many(receiver.recv().body) == wanted
    del handles
    await_empty(sender)


def test_memory_comes_back_from_a_handle_that_was_never_fetched(pair):
    sender, receiver, far = pair()
    hand_over(sender, receiver, noise(48 * MB))
    with receiver.recv().body:
        assert shared_bytes(far) > 48 * MB
    # Asking the node would itself make it take its pins back.
    eventually(lambda: shared_bytes(far) < 24 * MB)


def test_unread_messages_keep_nothing_from_being_spilled(pair, tmp_path):
    sender, receiver, _ = pair(memory="32MiB", spill_directory=tmp_path)
    values = [noise(4 * MB) for _ in range(24)]
    for value in values:
        hand_over(sender, receiver, value)
    for value in values:
        assert np.array_equal(receiver.recv().body.fetch(), value)
    await_empty(sender)


def test_a_dead_nodes_pin_gives_the_right_bytes_or_an_error(pair):
    sender, receiver, far = pair()
    values = [noise(MB) for _ in range(2)]
    for value in values:
        hand_over(sender, receiver, value)
    handles = [receiver.recv().body for _ in values]
    fetched = [handles[0].fetch()]
    far.kill()
    with contextlib.suppress(moorings.Expelled):
        fetched.append(handles[1].fetch())
    far.restart()
    assert all(map(np.array_equal, fetched, values))
    with pytest.raises(moorings.Expelled):
        handles[1].fetch()
