"""A host that gets a lost view's place back must not cost the first keepers what they have."""

import contextlib
import time

import pytest

import moorings
from faults.test_names_in_doubt import recover
from support import command, eventually
from support.faults import paused
from support.network import cut_off, heal, isolated
from support.open_bugs import must_not_raise, publish_on

DATA = b"tide" * 25_000


class Scene:
    def __init__(self, start, connect, stack):
        self.connect, self.stack, self.pauses = connect, stack, {}
        self.cluster = start(2, voters=5, memory="64MiB")
        self.owner, self.backup = self.cluster.nodes
        # The second keeps the group from being retired.
        for name in "checkpoint", "grid":
            publish_on(self.owner, self.backup, name, DATA)
        self.heir, self.behind = self.cluster.add_node(), self.cluster.add_node()
        self.gone = [self.owner, self.backup, self.heir]
        self.ids = [node.id for node in self.gone]
        time.sleep(1)
        cut_off([self.behind], self.gone)
        time.sleep(2.5)

    def silence(self, node):
        """It finds no later entries in its sockets. The pause only sets the order of return."""
        others = [it for it in self.cluster.nodes if it is not node]
        cut_off([node], others, "meta l4proto tcp reject with tcp reset")
        self.pauses[node] = self.stack.enter_context(contextlib.ExitStack())
        self.pauses[node].enter_context(paused(node.pid))

    def recover(self):
        self.backup.kill()
        # The survivor knows of no restart.
        self.backup.id = self.ids[1]
        recover(self.behind, without=self.gone)
        command("recover", "--accept", node=self.behind)
        for id in self.ids:
            command("expel", id, node=self.behind)
        heal()
        reader = self.connect(self.behind)
        self.pauses[self.heir].close()
        eventually(lambda: len(reader.stats()["hosts"]) == 2, 25)
        time.sleep(2)
        self.pauses[self.owner].close()
        eventually(lambda: len(reader.stats()["hosts"]) == 3, 25)
        time.sleep(2)
        return reader


@pytest.mark.slow
@isolated
def test_the_first_owner_keeps_a_checkpoint_that_lost_entries_replaced(start, connect, tmp_path):
    with contextlib.ExitStack() as stack:
        scene = Scene(start, connect, stack)
        worker = connect(scene.backup)
        handle = worker.lookup("checkpoint")
        scene.silence(scene.owner)
        eventually(lambda: scene.heir.id in handle.hosts, 20)
        time.sleep(1)
        handle.drop()
        worker.publish("checkpoint", "newer")
        for node in scene.owner, scene.behind:
            command("expel", node.id, node=scene.backup)
        time.sleep(5)
        scene.silence(scene.heir)
        reader = scene.recover()
        with must_not_raise(moorings.Unavailable, moorings.Timeout, moorings.ValueLost):
            assert reader.lookup("checkpoint", timeout=5).fetch() == DATA


@pytest.mark.slow
@isolated
def test_the_first_owner_keeps_an_open_ticket_that_the_heir_missed(start, connect, tmp_path):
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
        reader = scene.recover()
        reader.unpublish("checkpoint")
        time.sleep(5)
        with must_not_raise(moorings.HandleExpired):
            assert reader.loads(ticket).fetch() == DATA
