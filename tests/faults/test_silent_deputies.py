"""A sender's death is an error at once, whatever becomes of a host that has no part in its mail."""

import time

import pytest

import moorings
from support import WrongAnswer, await_empty
from support.faults import declare_dead, paused
from support.network import cut_off, heal, isolated
from support.open_bugs import must_not_raise


@pytest.mark.xfail(reason="bug 3991", strict=True, raises=WrongAnswer)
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
