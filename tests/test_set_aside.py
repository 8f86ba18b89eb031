"""What a node sets aside for messages that wait for room keeps to its bound on memory."""

import re
import time
from pathlib import Path

import numpy as np
import pytest

import moorings
from test_unnoticed_rollbacks import WrongAnswer, demand

pytestmark = pytest.mark.slow

MIB = 1 << 20
STORE = 128 * MIB
VALUES_IN_A_STORE = STORE // (16 << 10)


def carried(worker, count):
    handles = [worker.put(np.full(1984, number), timeout=20) for number in range(count)]
    worker.fetch_many(handles)
    return handles


def heap(node):
    status = Path(f"/proc/{node.pid}/status").read_text()
    return int(re.search(r"RssAnon:\s*(\d+)", status)[1]) << 10


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 941")
def test_what_is_set_aside_for_waiting_messages_is_bounded():
    with moorings.LocalCluster(1, memory=1024 * MIB, copies=1, expel_after=120) as cluster:
        node = cluster.add_node(memory=STORE)
        with (
            moorings.connect(cluster.nodes[0].address) as sender,
            moorings.connect(node.address) as waiting,
            moorings.connect(node.address) as reader,
        ):
            half = waiting.put(bytes(STORE // 2))
            idle = heap(node)
            sender.send(waiting, carried(sender, VALUES_IN_A_STORE * 9 // 10))
            time.sleep(1)
            for _ in range(14):
                batch = carried(sender, VALUES_IN_A_STORE // 3)
                sender.send(reader, batch)
                received = reader.recv(timeout=20).body
                sender.send(waiting, batch, timeout=10)
                time.sleep(0.3)
                del batch, received
                time.sleep(0.3)
                times = (heap(node) - idle + STORE // 2) / STORE
                demand(times <= 2.25, f"the node takes {times:.2f} times its store")
            del half
