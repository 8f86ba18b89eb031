"""A host that goes back to a recovered log, with a copy that a lost view gave it."""

import time

import pytest

import moorings
from faults.test_names_in_doubt import recover
from support import WrongAnswer, command
from support.faults import paused
from support.network import cut_off, heal, isolated
from support.open_bugs import must_not_raise, publish_on

DATA = b"tide" * 25_000


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3641")
@isolated
def test_a_host_that_goes_back_keeps_a_repaired_last_copy(start, connect, tmp_path):
    cluster = start(3, voters=5, memory="64MiB")
    owner, backup, heir = cluster.nodes
    publish_on(owner, backup, "checkpoint", DATA)
    behind = cluster.add_node()
    handle = connect(behind).lookup("checkpoint")
    time.sleep(1)
    cut_off([behind], [owner, backup, heir])
    time.sleep(2.5)
    owner.kill()
    time.sleep(4)
    assert connect(backup).lookup("checkpoint").fetch() == DATA
    with paused(heir.pid):
        backup.kill()
        time.sleep(0.2)
        recover(behind, without=[owner, backup, heir])
        command("recover", "--accept", node=behind)
        heal()
    with must_not_raise(moorings.Timeout, moorings.Unavailable, moorings.ValueLost):
        assert handle.fetch(timeout=5) == DATA
