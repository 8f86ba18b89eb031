"""A drain whose host has sent messages that can't be delivered yet."""

import subprocess

import numpy as np
import pytest

import moorings
from support import MB, MOORINGS

EXPEL_AFTER = 3
# As for other waits, the 45 s are taken to be `expel_after` and 15 s more.
ENDS_WITHIN = EXPEL_AFTER + 15 + 1


def test_a_drain_ends_though_a_receivers_host_is_full(start, connect):
    cluster = start(3, memory=64 * MB, expel_after=EXPEL_AFTER)
    drained, receiver = cluster.nodes[0], connect(cluster.add_node(memory=8 * MB))
    _in_use = receiver.create(7 * MB, "u1")
    sent = []
    with connect(drained) as sender, pytest.raises(moorings.Timeout):
        for number in range(3):
            sender.send(receiver.id, np.full(4 * MB, number, "u1"), timeout=3)
            sent.append(number)
    done = subprocess.run([MOORINGS, "drain", "--node", drained.address], timeout=ENDS_WITHIN)
    if done.returncode == 0:
        drained.kill()
    else:
        connect(drained).put(b"it has been undone")
    assert [receiver.recv(timeout=10).body[0] for _ in sent] == sent == [0]
