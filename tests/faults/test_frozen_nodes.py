"""A host that was declared dead, and is alive with copies."""

import os
import signal
import time

import pytest

import moorings
from support import await_stats, command, eventually
from support.faults import declare_dead, paused
from support.open_bugs import publish_on
from support.recoveries import is_frozen, salvage

pytestmark = pytest.mark.slow

DATA = b"tide" * 25_000


def test_it_freezes_with_a_last_copy_and_does_not_stop_until_that_is_salvaged(
    start, connect, tmp_path
):
    cluster = start(3, copies=1, memory="64MiB")
    here, keeper, third = cluster.nodes
    reader, writer = connect(here), connect(keeper)
    writer.publish("checkpoint", writer.put(DATA))
    with paused(keeper.pid):
        declare_dead(keeper.id, here)
    await_stats(reader, frozen=[keeper.listen])
    assert f"{keeper.listen} is frozen" in command("status", node=here).stdout
    assert command("status", node=keeper, check=False).stderr.count("is frozen") == 1
    with pytest.raises(moorings.Expelled):
        writer.put(DATA)
    with pytest.raises(moorings.ValueLost):
        reader.lookup("checkpoint").fetch()
    with pytest.warns(match="a node is frozen"):
        third.restart()

    os.kill(keeper.pid, signal.SIGTERM)
    eventually(lambda: "still has what may be the last copies" in keeper.log.read_text())
    assert is_frozen(keeper)
    loader = salvage(keeper, tmp_path / "salvaged", start, connect)
    assert loader.lookup("checkpoint").fetch() == DATA
    eventually(lambda: not keeper.running)
    assert "has stopped with" not in keeper.log.read_text()
    await_stats(reader, frozen=[])


def test_it_joins_again_once_the_other_keeper_answers(start, connect):
    here, owner, backup = start(3, memory="64MiB").nodes
    publish_on(owner, backup, "checkpoint", DATA)
    reader = connect(here)
    with paused(backup.pid):
        with paused(owner.pid):
            declare_dead(owner.id, here)
        await_stats(reader, frozen=[owner.listen])
        time.sleep(4)
        assert is_frozen(owner)
    eventually(lambda: len(reader.stats()["hosts"]) == 3, 20)
    await_stats(reader, frozen=[], under_replicated=0)
    assert connect(owner).lookup("checkpoint").fetch() == DATA
