"""A message that `send` has accepted holds its handles, whatever becomes of its sender's host."""

import time

import pytest

import moorings
from api.test_direct import open_way
from support import WrongAnswer, await_empty
from support.faults import paused
from support.open_bugs import must_not_raise, publish_on


@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 3104")
def test_a_long_message_to_a_paused_host_outlives_its_senders_host(start, connect):
    here, there, *keepers = start(4, memory="64MiB").nodes
    sender, receiver = connect(here), connect(there)
    publish_on(*keepers, "field", b"tide" * 25_000)
    handle = sender.lookup("field")
    sender.unpublish("field")
    with paused(there.pid):
        with handle:
            sender.send(receiver.id, (bytes(40_000), handle))
        time.sleep(3)
        here.kill()
    here.restart(repaired=False)
    with must_not_raise(moorings.PeerGone):
        assert receiver.recv(sender=sender.id, timeout=60).body[1].fetch() == b"tide" * 25_000


def test_a_direct_message_with_a_handle_waits_for_no_window(start, connect):
    here, there, *keepers = start(4, memory="64MiB", window=1.9).nodes
    sender, receiver = connect(here), connect(there)
    publish_on(*keepers, "field", b"tide" * 25_000)
    with sender.lookup("field") as handle:
        sender.unpublish("field")
        open_way(sender, receiver)
        sender.flush()
        sender.send(receiver.id, handle)
    time.sleep(1)
    here.kill()
    here.restart(repaired=False)
    assert receiver.watch(sender.id).result(60)
    with receiver.recv(sender=sender.id, timeout=60).body as handle:
        assert handle.fetch() == b"tide" * 25_000
    await_empty(receiver)
