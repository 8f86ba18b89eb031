"""A command that has failed, or was interrupted, does nothing later."""

import contextlib
import json
import subprocess
import time

import psutil
import pytest

from faults import Etcd, paused
from network import members
from support import MOORINGS, command, eventually
from test_restore_races import disk, gate, writes  # noqa: F401

# ruff: noqa: F811
pytestmark = pytest.mark.slow


@contextlib.contextmanager
def interrupted(node, *words):
    """The command is waiting for its answer until the block ends."""
    with subprocess.Popen([MOORINGS, *words, "--node", node.address]) as process:
        eventually(lambda: psutil.Process(process.pid).net_connections("unix"))
        time.sleep(1)
        try:
            yield
        finally:
            process.kill()


def test_an_unpublish_that_a_paused_node_never_read_removes_nothing(start, connect):
    asked, other, _ = start(3, expel_after=120).nodes
    worker = connect(other)
    worker.publish("checkpoint", "old")
    with paused(asked.pid):
        with interrupted(asked, "unpublish", "checkpoint"):
            pass
        worker.publish("checkpoint", "new")
    time.sleep(3)
    assert worker.lookup("checkpoint") == "new"


def test_nor_does_one_that_was_waiting_for_the_registry(start, connect, tmp_path):
    with Etcd(tmp_path / "etcd", 1) as etcd:
        asked, other, _ = start(3, registry=etcd.url, expel_after=120).nodes
        worker = connect(other)
        worker.publish("checkpoint", "old")
        with paused(etcd.processes[0].pid), interrupted(asked, "unpublish", "checkpoint"):
            pass
        time.sleep(3)
        assert worker.lookup("checkpoint") == "old"


def test_nor_does_one_whose_intent_was_on_its_way(start, connect, disk, gate):
    cluster = start(2, registry=disk.url)
    worker, asked = connect(cluster.nodes[0]), gate.add_node(cluster)
    worker.publish("checkpoint", "old")
    eventually(lambda: writes(disk, "checkpoint") == 3)
    gate.also = ["published/checkpoint"]
    with gate.holding(*gate.also * 2) as reached:
        words = [MOORINGS, "unpublish", "checkpoint", "--node", asked.address]
        with subprocess.Popen(words) as process:
            assert reached.wait(20)
            process.kill()
    # The intent, what became of it, and the removal of its note.
    eventually(lambda: "published/checkpoint" not in disk.read() or writes(disk, "checkpoint") == 6)
    assert worker.published() == ["checkpoint"]


def test_nor_does_a_cancel(start, connect):
    asked, other, _ = start(3, expel_after=120).nodes
    worker = connect(other)
    with worker.put(b"tide" * 1000) as handle:
        ticket = worker.dumps(handle)
    [listed] = json.loads(command("ls", "--json", node=other).stdout)["tickets"]
    with paused(asked.pid), interrupted(asked, "cancel", listed["id"]):
        pass
    time.sleep(3)
    assert worker.loads(ticket).fetch() == b"tide" * 1000


@pytest.mark.parametrize("who", [0, 1], ids=["its node", "another"])
def test_a_restore_that_was_waiting_leaves_no_host_out(start, connect, who):
    nodes = start(4, expel_after=120).nodes
    worker = connect(nodes[3])
    with paused(nodes[who].pid), interrupted(nodes[0], "restore", "--without", nodes[3].id):
        pass
    time.sleep(3)
    assert members(worker) == {node.id for node in nodes}
