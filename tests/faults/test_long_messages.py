"""A long message needs no backup, and no more room than its sender's and its receiver's hosts have."""

import time

import numpy as np
import pytest

from support import MB, await_empty, command, noise, takes
from support.faults import declare_dead, paused

BODY = b"tide" * 250_000


def passes_at_once(sender, receiver, body=BODY):
    with takes(at_most=5):
        sender.send(receiver.id, body, timeout=10)
        assert receiver.recv(timeout=10).body == body


def test_one_to_the_same_host_passes_while_the_only_other_is_away(start, connect):
    here, away = start(2, memory="64MiB").nodes
    sender, receiver = connect(here), connect(here)
    with paused(away.pid):
        passes_at_once(sender, receiver)


def test_one_passes_from_a_drained_host(start, connect):
    drained, there, _ = start(3, memory="64MiB").nodes
    sender, receiver = connect(drained), connect(there)
    command("drain", node=drained)
    passes_at_once(sender, receiver)


def test_one_passes_with_too_few_hosts_for_the_copies(start, connect):
    here, there, dead = start(3, memory="64MiB", copies=3).nodes
    sender, receiver = connect(here), connect(there)
    dead.kill()
    passes_at_once(sender, receiver)
    declare_dead(dead.id, here)
    passes_at_once(sender, receiver)


def test_two_full_hosts_swap_them(start, connect):
    a, b = map(connect, start(2, memory=16 * MB).nodes)
    _full = a.put(bytes(16 * MB))
    a.send(b.id, BODY, timeout=10)
    b.send(a.id, BODY, timeout=10)
    assert a.recv(timeout=10).body == b.recv(timeout=10).body == BODY


def test_unread_ones_take_none_of_their_senders_room(start, connect):
    cluster = start(1, memory="512MiB")
    sender = connect(cluster.add_node(memory="32MiB"))
    receivers = [connect(cluster.nodes[0]) for _ in range(12)]
    for seed, receiver in enumerate(receivers):
        sender.send(receiver.id, noise(8 * MB, seed), timeout=10)
    for seed, receiver in enumerate(receivers):
        assert np.array_equal(receiver.recv(timeout=10).body, noise(8 * MB, seed))
    await_empty(receiver)


def test_a_flushed_one_outlives_its_host_where_nothing_has_a_backup(start, connect):
    here, there, _ = start(3, memory="64MiB", copies=1).nodes
    sender, receiver = connect(here), connect(there)
    sender.send(receiver.id, BODY)
    sender.flush()
    here.kill()
    declare_dead(here.id, there)
    assert receiver.recv(sender=sender.id, timeout=10).body == BODY
    await_empty(receiver)


@pytest.mark.parametrize("note", ["short", BODY], ids=["short", "long"])
def test_a_future_and_a_note_are_sent_before_the_drop_that_makes_room(start, connect, note):
    cluster = start(1, memory="256MiB")
    sender, receiver = connect(cluster.nodes[0]), connect(cluster.add_node(memory="64MiB"))
    ballast = sender.put(bytes(50 * MB))
    sender.send(receiver.id, sender.put_async(bytes(30 * MB)), timeout=5)
    time.sleep(2.5)
    sender.send(receiver.id, note, timeout=5)
    sender.send(receiver.id, note, timeout=5)
    ballast.drop()
    assert receiver.recv(timeout=15).body.fetch() == bytes(30 * MB)
    assert [receiver.recv(timeout=10).body for _ in range(2)] == [note, note]
    await_empty(receiver)
