"""A value that died with its keepers is called lost, though a reserve has the rest of its group."""

import contextlib
import time

import pytest

import moorings
from faults.test_keepers_that_return_after_an_heir import DATA
from faults.test_names_in_doubt import recover
from support import WrongAnswer, command, eventually
from support.faults import paused
from support.network import cut_off, heal, isolated
from support.open_bugs import must_not_raise, publish_on


def play(start, connect, is_freed=True):
    cluster = start(2, voters=5, memory="64MiB")
    owner, backup = cluster.nodes
    for name in "checkpoint", "grid":
        publish_on(owner, backup, name, DATA)
    heir, behind = cluster.add_node(), cluster.add_node()
    reader, gone = connect(behind), [owner, backup, heir]
    held = reader.lookup("checkpoint")
    time.sleep(1)
    cut_off([behind], gone)
    time.sleep(2.5)
    worker = connect(backup)
    with worker.lookup("checkpoint") as handle:
        owner.kill()
        eventually(lambda: heir.id in handle.hosts, 20)
    if is_freed:
        worker.unpublish("checkpoint")
    for node in owner, behind:
        command("expel", node.id, node=backup)
    time.sleep(5)
    with paused(heir.pid):
        backup.kill()
        recover(behind, without=gone)
        command("recover", "--accept", node=behind)
        for node in gone:
            command("expel", node.id, node=behind)
        heal()
    eventually(lambda: len(reader.stats()["hosts"]) == 2, 25)
    for node in owner, backup:
        command("expel", node.id, "--dead", node=behind)
    with must_not_raise(moorings.Timeout), contextlib.suppress(moorings.ValueLost):
        assert held.fetch(timeout=8) == DATA
    return behind, reader, held


@pytest.mark.slow
@isolated
def test_a_fetch_of_such_a_value_ends(start, connect, tmp_path):
    _, reader, held = play(start, connect)
    with pytest.raises(moorings.ValueLost):
        held.fetch(timeout=8)
    assert reader.lookup("grid").fetch() == DATA


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 4102")
@isolated
def test_status_counts_such_a_value(start, connect, tmp_path):
    behind, _, held = play(start, connect)
    with held:
        if ", 1 lost" not in (status := command("status", node=behind, check=False).stdout):
            raise WrongAnswer(status)
