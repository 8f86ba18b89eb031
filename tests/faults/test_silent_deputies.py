"""A sender's death is an error at once, whatever becomes of a host that has no part in its mail."""

import pytest

import moorings
from support import WrongAnswer
from support.faults import declare_dead, paused
from support.network import cut_off, isolated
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
