"""A message outlives its sender's host though the receiver's first deputy is silent or full."""

import time

import pytest

import moorings
from support import MB, await_empty, noise, takes
from support.faults import declare_dead, paused
from support.open_bugs import publish_on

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


@pytest.mark.parametrize("dies", [True, False])
def test_a_long_message_goes_round_a_full_deputy(start, connect, dies):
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


def test_a_paused_second_deputy_hides_a_senders_death_only_briefly(start, connect):
    cluster = start(2, memory="64MiB")
    here, second = cluster.nodes
    _first, there = cluster.add_node(), cluster.add_node()
    sender, receiver = connect(here), connect(there)
    sender.send(receiver.id, "tide")
    assert receiver.recv(timeout=10).body == "tide"
    here.kill()
    with paused(second.pid):
        declare_dead(here.id, there)
        with takes(at_most=12), pytest.raises(moorings.PeerGone):
            receiver.recv(sender=sender.id, timeout=20)
