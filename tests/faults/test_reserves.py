"""A host that went back to a recovered log has a group in reserve."""

import contextlib
import os
import signal
import time

import pytest

import moorings
from faults.test_keepers_that_return_after_an_heir import Scene
from faults.test_names_in_doubt import recover
from faults.test_repairs_in_lost_views import DATA, repair_behind_a_cut
from support import WrongAnswer, command, eventually
from support.faults import paused
from support.network import heal, isolated
from support.open_bugs import demand_empty, must_not_raise

pytestmark = pytest.mark.slow


def leave_in_reserve(start, connect):
    owner, backup, heir, behind = nodes = repair_behind_a_cut(start, connect)
    with paused(heir.pid):
        backup.kill()
        recover(behind, without=[owner, backup, heir])
        command("recover", "--accept", node=behind)
        for node in owner, backup, heir:
            command("expel", node.id, node=behind)
        heal()
    reader = connect(behind)
    eventually(lambda: len(reader.stats()["hosts"]) == 2, 20)
    (heir.id,) = set(reader.stats()["hosts"]) - {behind.id}
    return *nodes, reader


@isolated
def test_it_takes_over_when_the_keepers_are_restarted(start, connect, tmp_path):
    owner, backup, _, _, reader = leave_in_reserve(start, connect)
    for node in owner, backup:
        node.restart(repaired=False)
    assert reader.lookup("checkpoint").fetch() == DATA


@isolated
def test_it_keeps_its_place_through_an_expulsion(start, connect, tmp_path):
    owner, backup, heir, behind, reader = leave_in_reserve(start, connect)
    command("expel", heir.id, node=behind)
    eventually(lambda: len(set(reader.stats()["hosts"]) - {heir.id}) == 2, 20)
    for node in owner, backup:
        command("expel", node.id, "--dead", node=behind)
    assert reader.lookup("checkpoint").fetch() == DATA


@isolated
def test_it_is_not_drained_and_hands_over_when_it_is_stopped(start, connect, tmp_path):
    owner, backup, heir, behind, reader = leave_in_reserve(start, connect)
    assert "may have the last copies" in command("drain", node=heir, check=False).stderr
    os.kill(heir.pid, signal.SIGTERM)
    time.sleep(2)
    for node in owner, backup:
        command("expel", node.id, "--dead", node=behind)
    eventually(lambda: list(reader.stats()["hosts"]) == [behind.id], 20)
    assert reader.lookup("checkpoint").fetch() == DATA


@isolated
def test_it_lets_go_once_a_keeper_is_back(start, connect, tmp_path):
    with contextlib.ExitStack() as stack:
        scene = Scene(start, connect, stack)
        handle = connect(scene.backup).lookup("checkpoint")
        scene.silence(scene.owner)
        eventually(lambda: scene.heir.id in handle.hosts, 20)
        time.sleep(1)
        scene.silence(scene.heir)
        reader = scene.recover()
        for name in "checkpoint", "grid":
            assert reader.lookup(name).fetch() == DATA
            reader.unpublish(name)
        demand_empty(reader)


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 4101")
@isolated
def test_an_open_ticket_that_it_had_missed_is_not_said_to_have_ended(start, connect, tmp_path):
    with contextlib.ExitStack() as stack:
        scene = Scene(start, connect, stack)
        worker = connect(scene.owner)
        handle = worker.lookup("checkpoint")
        scene.backup.kill()
        eventually(lambda: scene.heir.id in handle.hosts, 20)
        time.sleep(1)
        scene.backup.restart(repaired=False)
        time.sleep(4)
        scene.silence(scene.heir)
        eventually(lambda: scene.backup.id in handle.hosts, 20)
        ticket = worker.dumps(handle)
        scene.silence(scene.owner)
        for node in scene.owner, scene.backup:
            node.kill()
        scene.backup.id = scene.ids[1]
        recover(scene.behind, without=scene.gone)
        command("recover", "--accept", node=scene.behind)
        for id in scene.ids:
            command("expel", id, node=scene.behind)
        heal()
        reader = connect(scene.behind)
        scene.pauses[scene.heir].close()
        eventually(lambda: len(reader.stats()["hosts"]) == 2, 25)
        for id in scene.ids[:2]:
            command("expel", id, "--dead", node=scene.behind)
        reader.unpublish("checkpoint")
        time.sleep(5)
        with must_not_raise(moorings.HandleExpired), contextlib.suppress(moorings.ValueLost):
            assert reader.loads(ticket).fetch() == DATA
