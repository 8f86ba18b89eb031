"""A keeper that discarded a group in lost views must not cost a reserve the last copies."""

import contextlib
import time

import pytest

import moorings
from faults.test_keepers_that_return_after_an_heir import DATA, Scene
from faults.test_names_in_doubt import recover
from support import WrongAnswer, command, eventually
from support.faults import paused
from support.network import heal, isolated
from support.open_bugs import must_not_raise


def play(start, connect, backup_returns=True):
    with contextlib.ExitStack() as stack:
        scene = Scene(start, connect, stack)
        handle = connect(scene.owner).lookup("checkpoint")
        with paused(scene.backup.pid):
            eventually(lambda: scene.heir.id in handle.hosts, 20)
        time.sleep(3)
        with paused(scene.heir.pid, scene.backup.pid):
            scene.owner.kill()
            if not backup_returns:
                scene.backup.kill()
            recover(scene.behind, without=scene.gone)
            command("recover", "--accept", node=scene.behind)
            for id in scene.ids:
                command("expel", id, node=scene.behind)
            heal()
        reader = connect(scene.behind)
        eventually(lambda: len(reader.stats()["hosts"]) >= 2, 25)
        time.sleep(2)
        for id in scene.ids[: 1 if backup_returns else 2]:
            command("expel", id, "--dead", node=scene.behind)
        eventually(lambda: len(reader.stats()["hosts"]) == 2 + backup_returns, 25)
        time.sleep(2)
        with must_not_raise(moorings.Unavailable, moorings.Timeout, moorings.ValueLost):
            assert reader.lookup("checkpoint", timeout=5).fetch() == DATA


@pytest.mark.slow
@isolated
def test_an_emptied_backup_does_not_overrule_a_reserve(start, connect, tmp_path):
    play(start, connect)


@pytest.mark.slow
@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 4103")
@isolated
def test_nor_a_repaired_copy_that_comes_back_after_it(start, connect, tmp_path):
    with contextlib.ExitStack() as stack:
        scene = Scene(start, connect, stack)
        handle = connect(scene.owner).lookup("checkpoint")
        with paused(scene.backup.pid):
            eventually(lambda: scene.heir.id in handle.hosts, 20)
        time.sleep(3)
        with paused(scene.heir.pid):
            with paused(scene.backup.pid):
                scene.owner.kill()
                recover(scene.behind, without=scene.gone)
                command("recover", "--accept", node=scene.behind)
                for id in scene.ids:
                    command("expel", id, node=scene.behind)
                command("expel", scene.ids[0], "--dead", node=scene.behind)
                heal()
            reader = connect(scene.behind)
            # In most runs the backup waits for the heir, and then nothing is lost.
            time.sleep(3)
        eventually(lambda: len(reader.stats()["hosts"]) == 3, 25)
        with must_not_raise(moorings.Unavailable, moorings.ValueLost):
            assert reader.lookup("checkpoint", timeout=5).fetch() == DATA
