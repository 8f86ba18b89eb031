"""A body that a deputy keeps for a silent sender should cost nobody else anything."""

import time

import pytest

import moorings
from support import MB, noise
from support.faults import paused
from support.open_bugs import must_not_raise


def fill_with_views(receiver, maker, owner):
    held = []
    with pytest.raises((moorings.Timeout, moorings.StoreFull)):
        for _ in range(40):
            maker.send(receiver.id, maker.put(noise(4 * MB), to=owner.id))
            held.append(receiver.recv(timeout=10).body.fetch(timeout=1))
    return held


def test_a_paused_senders_body_keeps_no_put_out(start, connect):
    cluster = start(2, memory="256MiB")
    here, other = cluster.nodes
    deputy, there = (cluster.add_node(memory="64MiB") for _ in range(2))
    sender, maker, bystander, receiver = map(connect, (here, other, deputy, there))
    _held = fill_with_views(receiver, maker, sender)
    sender.send(receiver.id, bytes(50 * MB))
    time.sleep(3)
    with paused(here.pid):
        time.sleep(2)
        with must_not_raise(moorings.StoreFull):
            bystander.put(bytes(20 * MB), timeout=4).drop()


def test_a_dead_senders_body_keeps_no_repair_out(start, connect):
    cluster = start(2, memory="256MiB")
    here, other = cluster.nodes
    sender, maker = connect(here), connect(other)
    for number in range(12):
        with sender.put(bytes([number]) * 4 * MB) as handle:
            sender.publish(f"v{number}", handle)
    bystander, receiver = (connect(cluster.add_node(memory="64MiB")) for _ in range(2))
    _held = fill_with_views(receiver, maker, sender)
    handles = [bystander.lookup(f"v{number}") for number in range(12)]
    sender.send(receiver.id, bytes(50 * MB))
    time.sleep(3)
    here.kill()
    time.sleep(8)
    other.kill()
    with must_not_raise(moorings.Timeout), must_not_raise(moorings.ValueLost):
        for number, handle in enumerate(handles):
            assert handle.fetch(timeout=3) == bytes([number]) * 4 * MB
