"""A deputy that has a long body keeps it through the repairs that follow its sender's death."""

import time

import pytest

import moorings
from support import MB, WrongAnswer, eventually
from support.faults import paused
from support.open_bugs import must_not_raise

BODY = b"tide" * 25_000


@pytest.mark.xfail(reason="bug 4062", raises=WrongAnswer, strict=False)
def test_a_deputy_with_a_disk_keeps_a_body_through_repairs(start, connect, tmp_path):
    nodes = start(4, memory="32MiB", spill_directory=tmp_path).nodes
    deputy, there, here, other = sorted(nodes, key=lambda node: node.id)
    sender, receiver, maker, bystander = map(connect, (here, there, other, deputy))
    _held = [maker.put(bytes(MB), to=sender.id) for _ in range(48)]
    with paused(there.pid):
        sender.send(receiver.id, BODY)
        eventually(lambda: bystander.stats()["hosts"][deputy.id]["stored_bytes"] > len(BODY))
        here.kill()
        time.sleep(6)
        here.restart(repaired=False)
    with must_not_raise(moorings.PeerGone):
        assert receiver.recv(sender=sender.id, timeout=20).body == BODY
