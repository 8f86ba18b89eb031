"""The copies of a node that is stopping are no backups."""

import os
import signal

import pytest

from support import eventually


def test_a_ready_line_warns_if_the_only_other_node_is_stopping(start, connect):
    stopping, restarted = start(2, memory="32MiB").nodes
    worker = connect(stopping)
    worker.publish("state", worker.put(bytes(100_000)))
    restarted.kill()
    os.kill(stopping.pid, signal.SIGTERM)
    eventually(lambda: "this node still has" in stopping.log.read_text())
    with pytest.warns(RuntimeWarning, match="too few hosts"):
        restarted.restart()
    assert connect(restarted).lookup("state").fetch() == bytes(100_000)
