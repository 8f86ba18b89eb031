"""A deputy that has room keeps a long message, even if it once had none."""

import time

import pytest

import moorings
from support import MB, WrongAnswer, noise
from support.faults import paused
from support.open_bugs import must_not_raise


def test_a_deputy_takes_a_long_body_again_once_it_has_room(start, connect):
    cluster = start(2, memory="256MiB")
    here = cluster.nodes[0]
    deputy, there = cluster.add_node(memory="64MiB"), cluster.add_node()
    sender, receiver, bystander = connect(here), connect(there), connect(deputy)
    with paused(there.pid):
        sender.send(receiver.id, bytes(30 * MB))
        time.sleep(3)
        bystander.put(bytes(36 * MB), timeout=10).drop()
        time.sleep(6)
        here.kill()
        here.restart(repaired=False)
    with must_not_raise(moorings.PeerGone):
        assert receiver.recv(sender=sender.id, timeout=20).body == bytes(30 * MB)


@pytest.mark.xfail(reason="bug 3953", strict=False, raises=WrongAnswer)
def test_a_forwarded_body_keeps_no_put_out(start, connect):
    cluster = start(2, memory="256MiB")
    here, other = cluster.nodes
    deputy, there = (cluster.add_node(memory="64MiB") for _ in range(2))
    sender, maker, bystander, receiver = map(connect, (here, other, deputy, there))
    held = []
    with pytest.raises((moorings.Timeout, moorings.StoreFull)):
        for _ in range(20):
            maker.send(receiver.id, maker.put(noise(8 * MB), to=sender.id))
            held.append(receiver.recv(timeout=10).body.fetch(timeout=1))
    sender.send(receiver.id, bytes(40 * MB))
    time.sleep(3)
    here.kill()
    here.restart(repaired=False)
    assert bystander.watch(sender.id).result(10)
    with must_not_raise(moorings.StoreFull):
        bystander.put(bytes(30 * MB), timeout=4).drop()
