"""A long body goes ahead of its message, to the receiver's host. If that is silent, it is put."""

import time
from concurrent.futures import wait

import numpy as np
import pytest

import moorings
from support import MB, await_empty, command, noise, takes
from support.faults import declare_dead, paused
from support.open_bugs import begin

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


def test_one_from_a_drained_host_waits_for_a_paused_one_and_then_outlives_its_own(start, connect):
    drained, there, *_ = start(4, memory="64MiB").nodes
    sender, receiver = connect(drained), connect(there)
    command("drain", node=drained)
    with paused(there.pid):
        sending = begin(sender.send, receiver.id, BODY)
        assert not wait([sending], timeout=2).done
    sending.result(10)
    command("drain", node=drained)
    drained.kill()
    assert receiver.recv(timeout=10).body == BODY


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


def test_one_that_cannot_be_put_is_sent_once_its_paused_host_is_back(start, connect):
    here, there, _ = start(3, memory=16 * MB).nodes
    sender, receiver = connect(here), connect(there)
    full = sender.create(16 * MB, "u1")
    with paused(there.pid):
        sending = begin(lambda: sender.send(receiver.id, BODY, timeout=20))
        assert not wait([sending], timeout=2).done
    sending.result(30)
    assert receiver.recv(timeout=10).body == BODY
    del full
    await_empty(receiver)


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


def test_one_for_a_paused_host_outlasts_the_repairs_after_its_senders_death(
    start, connect, tmp_path
):
    nodes = start(4, memory="32MiB", spill_directory=tmp_path).nodes
    _, there, here, other = sorted(nodes, key=lambda node: node.id)
    sender, receiver, maker = map(connect, (here, there, other))
    held = [maker.put(bytes(MB), to=sender.id) for _ in range(48)]
    with paused(there.pid):
        sender.send(receiver.id, BODY)
        time.sleep(3)
        here.kill()
        time.sleep(6)
        here.restart(repaired=False)
    assert receiver.recv(sender=sender.id, timeout=20).body == BODY
    for handle in held:
        handle.drop()
    await_empty(receiver)


def test_one_for_a_paused_host_keeps_no_put_out_of_a_small_host(start, connect):
    cluster = start(2, memory="256MiB")
    here = cluster.nodes[0]
    small, there = cluster.add_node(memory="64MiB"), cluster.add_node()
    sender, receiver, bystander = connect(here), connect(there), connect(small)
    with paused(there.pid):
        sender.send(receiver.id, bytes(30 * MB))
        time.sleep(3)
        with paused(here.pid):
            time.sleep(2)
        bystander.put(bytes(36 * MB), timeout=10).drop()
    assert receiver.recv(timeout=20).body == bytes(30 * MB)
    await_empty(receiver)


def test_one_for_a_paused_host_outlives_its_senders_though_a_third_has_been_full(start, connect):
    cluster = start(2, memory="256MiB")
    here = cluster.nodes[0]
    small, there = cluster.add_node(memory="64MiB"), cluster.add_node()
    sender, receiver, bystander = connect(here), connect(there), connect(small)
    with paused(there.pid):
        sender.send(receiver.id, bytes(30 * MB))
        time.sleep(3)
        bystander.put(bytes(36 * MB), timeout=10).drop()
        time.sleep(6)
        here.kill()
        here.restart(repaired=False)
    assert receiver.recv(sender=sender.id, timeout=20).body == bytes(30 * MB)


@pytest.mark.parametrize("dies", [True, False])
def test_one_for_a_paused_host_goes_round_a_third_that_is_too_small(start, connect, dies):
    cluster = start(2, memory="256MiB")
    here, second = cluster.nodes
    cluster.add_node(memory="16MiB")
    there = cluster.add_node()
    sender, receiver, body = connect(here), connect(there), noise(30 * MB).tobytes()
    with paused(there.pid):
        sender.send(receiver.id, body)
        time.sleep(7)
        if dies:
            here.kill()
            declare_dead(here.id, second)
    assert receiver.recv(sender=sender.id, timeout=20).body == body
    await_empty(receiver)


def fill_with_views(receiver, maker, owner):
    held = []
    with pytest.raises((moorings.Timeout, moorings.StoreFull)):
        for _ in range(40):
            maker.send(receiver.id, maker.put(noise(4 * MB), to=owner.id))
            held.append(receiver.recv(timeout=10).body.fetch(timeout=1))
    return held


def test_one_for_a_full_host_is_sent_once_that_has_room_and_not_before(start, connect):
    cluster = start(2, memory="256MiB")
    sender, maker = map(connect, cluster.nodes)
    receiver = connect(cluster.add_node(memory="64MiB"))
    held = fill_with_views(receiver, maker, sender)
    with pytest.raises(moorings.Timeout):
        sender.send(receiver.id, ("timed out", bytes(40 * MB)), timeout=1)
    sending = begin(sender.send, receiver.id, ("waited", bytes(40 * MB)))
    assert not wait([sending], timeout=1).done
    held.clear()
    sending.result(20)
    assert receiver.recv(timeout=10).body == ("waited", bytes(40 * MB))
    await_empty(receiver)


@pytest.mark.parametrize("fault", ["paused", "killed"])
def test_one_that_waits_for_a_full_host_keeps_no_put_out_of_a_third(start, connect, fault):
    cluster = start(2, memory="256MiB")
    here, other = cluster.nodes
    third, there = (cluster.add_node(memory="64MiB") for _ in range(2))
    sender, maker, bystander, receiver = map(connect, (here, other, third, there))
    _held = fill_with_views(receiver, maker, sender)
    sending = begin(sender.send, receiver.id, bytes(50 * MB))
    assert not wait([sending], timeout=3).done
    if fault == "paused":
        with paused(here.pid):
            time.sleep(2)
            bystander.put(bytes(20 * MB), timeout=4).drop()
        return
    here.kill()
    here.restart(repaired=False)
    assert bystander.watch(sender.id).result(10)
    bystander.put(bytes(30 * MB), timeout=4).drop()
    assert isinstance(sending.exception(10), moorings.Expelled)


def test_one_that_waits_for_a_full_host_keeps_no_repair_out(start, connect):
    cluster = start(2, memory="256MiB")
    here, other = cluster.nodes
    sender, maker = connect(here), connect(other)
    for number in range(12):
        with sender.put(bytes([number]) * 4 * MB) as handle:
            sender.publish(f"v{number}", handle)
    bystander, receiver = (connect(cluster.add_node(memory="64MiB")) for _ in range(2))
    _held = fill_with_views(receiver, maker, sender)
    handles = [bystander.lookup(f"v{number}") for number in range(12)]
    begin(sender.send, receiver.id, bytes(50 * MB))
    time.sleep(3)
    here.kill()
    time.sleep(8)
    other.kill()
    for number, handle in enumerate(handles):
        assert handle.fetch(timeout=3) == bytes([number]) * 4 * MB
