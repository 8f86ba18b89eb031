"""A message whose body fetches a handle as it is unpickled, on a host that is full."""

import pytest

import moorings
from support import MB, await_empty, eventually
from support.open_bugs import must_not_raise


class Field:
    def __init__(self, handle):
        self.handle = handle

    def __setstate__(self, state):
        self.data = state["handle"].fetch(timeout=2)


def test_a_message_whose_own_code_found_no_room_can_be_received_again(start, connect):
    cluster = start(2, memory="256MiB")
    sender = connect(cluster.nodes[0])
    *ballast, handle = (sender.put(bytes(size * MB)) for size in (21, 21, 1))
    receiver = connect(host := cluster.add_node(memory="32MiB"))
    sender.send(receiver.id, ballast)
    sender.send(receiver.id, Field(handle))
    kept = receiver.fetch_many(receiver.recv(timeout=10).body)
    with pytest.raises(moorings.Error):
        receiver.recv(timeout=10)
    kept.clear()
    eventually(lambda: receiver.stats()["hosts"][host.id]["used_bytes"] < 21 * MB)
    with must_not_raise(moorings.Timeout):
        assert receiver.recv(timeout=2).body.data == bytes(MB)
    del ballast, handle
    await_empty(sender)


def test_a_message_whose_own_code_can_never_find_room_blocks_no_other(start, connect):
    cluster = start(2, memory="256MiB")
    sender = connect(cluster.nodes[0])
    with sender.put(bytes(40 * MB)) as handle:
        receiver = connect(cluster.add_node(memory="32MiB"))
        sender.send(receiver.id, Field(handle))
    sender.send(receiver.id, "next")
    with pytest.raises(moorings.BadMessage):
        receiver.recv(timeout=10)
    assert receiver.recv(timeout=10).body == "next"
    await_empty(sender)
