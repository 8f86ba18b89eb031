"""A cluster whose hosts vote goes on once the LocalCluster that founded it is closed."""

import os
import shutil
import signal
import time

import pytest

import moorings
from support import command, eventually
from support.faults import paused
from support.open_bugs import begin, must_not_raise
from support.recoveries import force_recovery

pytestmark = pytest.mark.slow
DATA = bytes(1 << 20)


def test_added_hosts_hand_over_to_a_cluster_that_outlives_its_founder(start, connect, tmp_path):
    first = start(1, voters=5, copies=1)
    secret = shutil.copy(first.secret_file, tmp_path / "secret")
    leaving, staying = (start(n, join=first.join, secret_file=secret, copies=1) for n in (1, 3))
    try:
        reader = connect(staying.nodes[0])
        eventually(lambda: len(reader.stats()["voters"]) == 5)
        os.kill(first.nodes[0].pid, signal.SIGTERM)
        eventually(lambda: not first.nodes[0].running)
        first.close()
        with moorings.connect(leaving.nodes[0].address) as writer:
            writer.publish("day", writer.put(DATA))
        with paused(*(node.pid for node in staying.nodes)):
            closing = begin(leaving.close)
            time.sleep(8)
        closing.result(30)
        with must_not_raise(moorings.ValueLost, moorings.Unavailable, moorings.Timeout):
            assert reader.lookup("day", timeout=4).fetch(timeout=4) == DATA
    finally:
        for node in staying.nodes:
            node.kill()


def test_added_hosts_hand_over_to_a_cluster_that_was_recovered(start, connect, tmp_path):
    first = start(1, copies=1)
    secret = shutil.copy(first.secret_file, tmp_path / "secret")
    leaving, staying = (start(1, join=first.join, secret_file=secret, copies=1) for _ in range(2))
    (heir,) = staying.nodes
    try:
        first.close()
        force_recovery(heir, without=[first.arbiter, *first.nodes])
        command("recover", "--accept", node=heir)
        with moorings.connect(leaving.nodes[0].address) as writer:
            writer.publish("day", writer.put(DATA))
        with paused(heir.pid):
            closing = begin(leaving.close)
            time.sleep(8)
        closing.result(30)
        assert connect(heir).lookup("day", timeout=15).fetch(timeout=15) == DATA
    finally:
        heir.kill()
