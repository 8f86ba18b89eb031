"""A drain waits for the messages that are behind a put which was sent."""

from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np
import pytest

import moorings
from support import MB, command, noise


@pytest.mark.xfail(strict=True, raises=moorings.PeerGone, reason="bug 3201")
def test_a_drain_delivers_a_message_behind_a_put_that_waits_for_room(start, connect):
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
        drain = pool.submit(command, "drain", node=nodes[0])
        if not wait([drain], timeout=10).done:
            arrays.clear()
        drain.result()
    nodes[0].restart(repaired=False)
    message = receiver.recv(sender=sender.id, tag="saved", timeout=10)
    assert np.array_equal(message.body.fetch(), noise(MB, 1))
