"""A third host keeps the mail for a silent one. No other host's silence holds up its receiver."""

import os
import signal
import time

import pytest

import moorings
from support import WrongAnswer, await_empty, command, eventually, takes
from support.faults import declare_dead, paused
from support.network import cut_off, heal, isolated
from support.open_bugs import begin, must_not_raise, publish_on

LENGTHS = [0, 30_000, 40_000, 30_000] * 20


def arrivals(receiver, sender):
    count = 0
    with pytest.raises(moorings.PeerGone):
        while True:
            number, body, handle = receiver.recv(sender=sender.id, timeout=60).body
            with handle:
                assert (number, len(body)) == (count, LENGTHS[count])
                assert handle.fetch() == b"tide" * 25_000
            count += 1
    return count


@pytest.mark.parametrize("early", [0, 40], ids=["at once", "after its deposits"])
def test_mail_outlives_its_host_when_two_neighbours_are_paused(start, connect, early):
    cluster = start(3, memory="64MiB")
    keepers = cluster.nodes[:2]
    # A sender first tries the host that joined after it.
    here, first, there = (cluster.add_node() for _ in range(3))
    sender, receiver = connect(here), connect(there)
    publish_on(*keepers, "field", b"tide" * 25_000)
    handle = sender.lookup("field")
    sender.unpublish("field")
    messages = [(number, bytes(length), handle) for number, length in enumerate(LENGTHS)]
    with paused(there.pid):
        for message in messages[:early]:
            sender.send(receiver.id, message)
        time.sleep(3 if early else 0)
        with paused(first.pid):
            for message in messages[early:]:
                sender.send(receiver.id, message)
            sender.close()
            time.sleep(5)
            here.kill()
    declare_dead(here.id, keepers[0])
    assert arrivals(receiver, sender) == len(LENGTHS)
    await_empty(receiver)


def leave(node, way):
    if way == "stop":
        os.kill(node.pid, signal.SIGTERM)
        eventually(lambda: not node.running, 30)
    else:
        command("drain", node=node)
        node.kill()


@pytest.mark.parametrize("way", ["stop", "drain"])
def test_a_deputy_leaves_only_once_it_has_forwarded_a_dead_hosts_mail(start, connect, way):
    cluster = start(3, memory="64MiB")
    here, deputy, there = (cluster.add_node() for _ in range(3))
    sender, receiver = connect(here), connect(there)
    with paused(there.pid):
        for number in range(100):
            sender.send(receiver.id, (number, bytes(30_000)))
        sender.dumps(None)
        here.kill()
    leaving = begin(leave, deputy, way)
    time.sleep(4)
    declare_dead(here.id, there)
    leaving.result(30)
    for number in range(100):
        assert receiver.recv(sender=sender.id, timeout=20).body[0] == number


@pytest.mark.parametrize("way", ["stop", "drain"])
def test_a_deputy_leaves_once_a_live_sender_has_another(start, connect, way):
    cluster = start(3, memory="64MiB")
    here, deputy, there = (cluster.add_node() for _ in range(3))
    sender, receiver = connect(here), connect(there)
    with paused(there.pid):
        for number in range(100):
            sender.send(receiver.id, (number, bytes(30_000)))
        sender.dumps(None)
        leave(deputy, way)
        here.kill()
    declare_dead(here.id, there)
    for number in range(100):
        assert receiver.recv(sender=sender.id, timeout=20).body[0] == number


def test_a_sender_waits_while_no_third_host_has_room_and_loses_nothing(start, connect):
    cluster = start(2, memory="64MiB")
    here, there = cluster.nodes
    cluster.add_node(memory="4MiB")
    sender, receiver, sent = connect(here), connect(there), 0
    with paused(there.pid), pytest.raises(moorings.Timeout):
        while sent < 400:
            sender.send(receiver.id, (sent, bytes(30_000)), timeout=3)
            sent += 1
            time.sleep(0.001)
    assert sent < 250
    sender.send(receiver.id, (sent, b""), timeout=10)
    assert [receiver.recv(timeout=10).body[0] for _ in range(sent + 1)] == list(range(sent + 1))


def test_a_host_whose_deposits_have_been_delivered_does_not_hide_a_senders_death(start, connect):
    here, there, third = start(3, memory="64MiB").nodes
    sender, receiver = connect(here), connect(there)
    with paused(there.pid):
        sender.send(receiver.id, "tide")
        sender.dumps(None)
    assert receiver.recv(timeout=10).body == "tide"
    time.sleep(3)
    here.kill()
    with paused(third.pid):
        declare_dead(here.id, there)
        with takes(at_most=12), pytest.raises(moorings.PeerGone):
            receiver.recv(sender=sender.id, timeout=20)


@pytest.mark.xfail(reason="bug 3991", strict=True, raises=WrongAnswer)
def test_a_paused_deputy_does_not_hide_a_senders_death(start, connect):
    here, there, third = start(3, memory="64MiB").nodes
    sender, receiver = connect(here), connect(there)
    with paused(there.pid):
        sender.send(receiver.id, "tide")
        sender.dumps(None)
        here.kill()
    with paused(third.pid):
        declare_dead(here.id, there)
        with must_not_raise(moorings.Timeout), pytest.raises(moorings.PeerGone):
            while True:
                receiver.recv(sender=sender.id, timeout=4)


def test_a_paused_bystander_does_not_hide_a_senders_death(start, connect):
    here, there, third = start(3, memory="64MiB").nodes
    sender, receiver = connect(here), connect(there)
    sender.send(receiver.id, "tide")
    sender.flush()
    assert receiver.recv(timeout=10).body == "tide"
    with paused(third.pid):
        here.kill()
        declare_dead(here.id, there)
        assert receiver.watch(sender.id).result(10)
        with must_not_raise(moorings.Timeout), pytest.raises(moorings.PeerGone):
            receiver.recv(sender=sender.id, timeout=6)


@isolated
def test_a_cut_from_a_bystander_does_not_hide_a_senders_death(tmp_path, start, connect):
    here, there, third = start(3, memory="64MiB", expel_after=8).nodes
    sender, receiver = connect(here), connect(there)
    sender.send(receiver.id, "tide")
    sender.flush()
    assert receiver.recv(timeout=10).body == "tide"
    cut_off([there], [third])
    here.kill()
    declare_dead(here.id, there)
    with must_not_raise(moorings.Timeout), pytest.raises(moorings.PeerGone):
        receiver.recv(sender=sender.id, timeout=14)


@isolated
def test_what_is_forwarded_after_peer_gone_is_dropped_and_freed(tmp_path, start, connect):
    here, there, third = start(3, memory="64MiB", expel_after=8).nodes
    sender, receiver = connect(here), connect(there)
    with sender.put(b"tide" * 25_000) as handle:
        cut_off([there], [here, third])
        for length in 0, 40_000:
            sender.send(receiver.id, (bytes(length), handle))
    time.sleep(3)
    here.kill()
    declare_dead(here.id, there)
    with pytest.raises(moorings.PeerGone):
        receiver.recv(sender=sender.id, timeout=60)
    heal()
    await_empty(receiver)
    with pytest.raises(moorings.Timeout):
        receiver.recv(timeout=1)
