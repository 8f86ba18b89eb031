"""A host that goes back to a recovered log, with a copy that a lost view gave it."""

import time

import pytest

import moorings
from faults.test_names_in_doubt import recover
from support import WrongAnswer, command, eventually
from support.faults import paused
from support.network import cut_off, heal, isolated
from support.open_bugs import demand_empty, let_loose_values_go, must_not_raise, publish_on

DATA = b"tide" * 25_000


@pytest.mark.slow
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


def repair_behind_a_cut(start, connect):
    cluster = start(3, voters=5, memory="64MiB")
    owner, backup, heir = cluster.nodes
    publish_on(owner, backup, "checkpoint", DATA)
    behind = cluster.add_node()
    time.sleep(1)
    cut_off([behind], [owner, backup, heir])
    time.sleep(2.5)
    handle = connect(backup).lookup("checkpoint")
    owner.kill()
    eventually(lambda: heir.id in handle.hosts, 20)
    time.sleep(2)
    return cluster.nodes


@pytest.mark.slow
@isolated
def test_a_copy_that_has_come_back_gets_a_backup_and_is_freed_in_the_end(start, connect, tmp_path):
    owner, backup, heir, behind = repair_behind_a_cut(start, connect)
    with paused(heir.pid):
        backup.kill()
        recover(behind, without=[owner, backup, heir])
        command("recover", "--accept", node=behind)
        for node in owner, backup, heir:
            command("expel", node.id, node=behind)
        heal()
    reader = connect(behind)
    eventually(lambda: len(reader.stats()["hosts"]) == 2, 20)
    for node in owner, backup:
        command("expel", node.id, "--dead", node=behind)
    eventually(lambda: not reader.stats()["under_replicated"], 20)
    heir.restart()
    with must_not_raise(moorings.Unavailable, moorings.ValueLost):
        assert reader.lookup("checkpoint").fetch() == DATA
    reader.unpublish("checkpoint")
    demand_empty(reader)


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3871")
@isolated
def test_a_repaired_copy_comes_back_after_its_first_keepers_are_dead(start, connect, tmp_path):
    owner, backup, heir, behind = repair_behind_a_cut(start, connect)
    with paused(heir.pid):
        backup.kill()
        recover(behind, without=[owner, backup, heir])
        command("recover", "--accept", node=behind)
        command("expel", heir.id, node=behind)
        for node in owner, backup:
            command("expel", node.id, "--dead", node=behind)
        heal()
    reader = connect(behind)
    eventually(lambda: len(reader.stats()["hosts"]) == 2, 20)
    with must_not_raise(moorings.ValueLost):
        assert reader.lookup("checkpoint").fetch() == DATA


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 3872")
@isolated
def test_an_open_ticket_outlasts_its_keepers_going_back(start, connect, tmp_path):
    owner, behind, heir = start(3, voters=3, memory="64MiB").nodes
    publish_on(owner, behind, "checkpoint", DATA)
    maker = connect(owner)
    handle = maker.lookup("checkpoint")
    time.sleep(1)
    cut_off([behind], [owner, heir])
    eventually(lambda: handle.hosts == [owner.id, heir.id], 20)
    ticket = maker.dumps(handle)
    with paused(owner.pid):
        heir.kill()
        recover(behind, without=[owner, heir])
        command("recover", "--accept", node=behind)
        for node in owner, heir:
            command("expel", node.id, node=behind)
        reader = connect(behind)
        reader.unpublish("checkpoint")
        let_loose_values_go(behind)
        heal()
    eventually(lambda: len(reader.stats()["hosts"]) == 2, 20)
    with must_not_raise(moorings.HandleExpired):
        assert reader.loads(ticket).fetch() == DATA
