"""A deputy that has a long body keeps it through the repairs that follow its sender's death."""

import time

import pytest

import moorings
from support import MB, WrongAnswer, await_empty, eventually
from support.faults import paused
from support.open_bugs import must_not_raise

BODY = b"tide" * 25_000


@pytest.mark.xfail(reason="bug 4062", raises=WrongAnswer, strict=False)
def test_a_deputy_with_a_disk_keeps_a_body_through_repairs(start, connect, tmp_path):
    nodes = start(4, memory="32MiB", spill_directory=tmp_path).nodes
    deputy, there, here, other = sorted(nodes, key=lambda node: node.id)
    sender, receiver, maker, bystander = map(connect, (here, there, other, deputy))
    held = [maker.put(bytes(MB), to=sender.id) for _ in range(48)]
    with paused(there.pid):
        sender.send(receiver.id, BODY)
        eventually(lambda: bystander.stats()["hosts"][deputy.id]["stored_bytes"] > len(BODY))
        here.kill()
        time.sleep(6)
        here.restart(repaired=False)
    with must_not_raise(moorings.PeerGone):
        assert receiver.recv(sender=sender.id, timeout=20).body == BODY
    for handle in held:
        handle.drop()
    await_empty(receiver)


def test_a_deputy_gives_the_room_up_again_once_the_sender_answers(start, connect):
    cluster = start(2, memory="256MiB")
    here = cluster.nodes[0]
    deputy, there = cluster.add_node(memory="64MiB"), cluster.add_node()
    sender, receiver, bystander = connect(here), connect(there), connect(deputy)
    with paused(there.pid):
        sender.send(receiver.id, bytes(30 * MB))
        time.sleep(3)
        with paused(here.pid):
            time.sleep(2)
        bystander.put(bytes(36 * MB), timeout=10).drop()
    assert receiver.recv(timeout=20).body == bytes(30 * MB)
    await_empty(receiver)
