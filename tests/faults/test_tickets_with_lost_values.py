"""A lost value in a ticket takes no other with it."""

import numpy as np
import pytest

import moorings
from support import MB, await_empty, eventually, noise
from support.faults import pause


def put_on(nodes, worker, backup, value):
    def attempt():
        handle = worker.put(value, to=backup.id)
        return [handle] if set(handle.hosts) == {node.id for node in nodes} else []

    return eventually(attempt)[0]


@pytest.mark.parametrize("reusable", [False, True])
def test_a_ticket_with_a_lost_value_still_gives_its_sound_one(start, connect, reusable):
    nodes = start(4, memory="64MiB").nodes
    maker, loader, third, fourth = map(connect, nodes)
    third.send(maker.id, put_on(nodes[2:], third, fourth, noise(MB)))
    handles = [maker.recv(timeout=10).body, put_on(nodes[:2], maker, loader, noise(MB, 1))]
    ticket = maker.dumps(handles, reusable=reusable)
    handles.clear() if reusable else maker.close()
    pause(nodes[2].pid, nodes[3].pid)
    for node in nodes[2:]:
        node.kill()
    for node in nodes[2:]:
        node.restart(repaired=False)
    loader.published()  # Its node catches up with the log.
    lost, sound = loader.loads(ticket, timeout=10)
    assert np.array_equal(sound.fetch(), noise(MB, 1))
    with sound, lost, pytest.raises(moorings.ValueLost):
        lost.fetch()
    maker.close()
    await_empty(loader)
