"""A command that has failed, or was interrupted, does nothing later."""

import contextlib
import json
import subprocess
import time

import psutil
import pytest

from support import MOORINGS, command, eventually
from support.faults import paused
from support.network import members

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


def test_an_unpublish_that_was_waiting_for_the_log_removes_nothing(start, connect):
    cluster = start(3, expel_after=120)
    asked, other, _ = cluster.nodes
    worker = connect(other)
    worker.publish("checkpoint", "old")
    with paused(cluster.arbiter.pid), interrupted(asked, "unpublish", "checkpoint"):
        pass
    time.sleep(3)
    assert worker.lookup("checkpoint") == "old"


def test_a_cancel_that_a_paused_node_never_read_withdraws_nothing(start, connect):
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
def test_a_recover_that_was_waiting_leaves_no_host_out(start, connect, who):
    nodes = start(4, expel_after=120).nodes
    worker = connect(nodes[3])
    with paused(nodes[who].pid), interrupted(nodes[0], "recover", "--without", nodes[3].id):
        pass
    time.sleep(3)
    assert members(worker) == {node.id for node in nodes} and not worker.stats()["in_doubt"]
