"""A drain or a stop waits for the messages that are behind a put which was sent."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np
import pytest

from support import MB, command, eventually, noise


def drain(node):
    command("drain", node=node)


def stop(node):
    os.kill(node.pid, signal.SIGTERM)
    eventually(lambda: not node.running, 70)


@pytest.mark.slow
@pytest.mark.parametrize("leave", [drain, stop])
def test_a_drain_delivers_a_message_behind_a_put_that_waits_for_room(start, connect, leave):
    nodes = start(3, memory="32MiB").nodes
    sender, receiver, owner = map(connect, nodes)
    neighbour, arrays = connect(nodes[0]), []
    owner.send(sender.id, owner.put(noise(MB, 1)))
    saved = sender.recv(timeout=10).body
    for _ in range(4):
        owner.send(neighbour.id, owner.put(noise(9 * MB), to=receiver.id))
        arrays.append(neighbour.recv(timeout=10).body.fetch())
    sender.send(receiver.id, sender.put_async(b"short"))
    sender.send(receiver.id, saved, tag="saved")
    sender.close()
    with ThreadPoolExecutor(1) as pool:
        leaving = pool.submit(leave, nodes[0])
        if not wait([leaving], timeout=10).done:
            arrays.clear()
        leaving.result()
    nodes[0].restart(repaired=False)
    message = receiver.recv(sender=sender.id, tag="saved", timeout=10)
    assert np.array_equal(message.body.fetch(), noise(MB, 1))
