"""Bytes sent ahead to a put's consumer, when something fails before anyone has read them."""

import itertools
import os
from pathlib import Path

import pytest

from faults import Saved, await_pools_only, paused
from support import MB, RECLAIM_SECONDS, await_empty, eventually

pytestmark = pytest.mark.slow

EXPEL_AFTER_SECONDS = 6


def unread_bytes(node):
    """What lies in this node's own sockets. Other tests' nodes have the same addresses."""
    own = {os.readlink(file) for file in Path(f"/proc/{node.pid}/fd").iterdir()}
    rows = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines())
    return sum(int(row[4].split(":")[1], 16) for row in rows if f"socket:[{row[9]}]" in own)


def exchange_all_ways(workers):
    """Uses every connection that bytes can be sent ahead on."""
    for sender, receiver in itertools.permutations(workers, 2):
        # Aimed, so that the receiver reads the very bytes that came ahead.
        for to in [receiver] * 12 + [None] * 12:
            saved = Saved.put(sender, MB, to=to).hand(sender, receiver)
            with saved.handle:
                saved.check()


@pytest.mark.parametrize("fate", ["nobody reads", "sender's host dies", "receiver is expelled"])
def test_they_are_right_or_unseen_and_leave_nothing(start, connect, fate):
    cluster = start(3, expel_after=EXPEL_AFTER_SECONDS)
    workers = {node: connect(node) for node in cluster.nodes}
    exchange_all_ways(workers.values())
    sender = workers[cluster.nodes[0]]
    owner, backup, host = cluster.nodes
    receiver = workers[host]

    with paused(host.pid):
        saved = Saved.put(sender, MB, to=receiver)
        with saved.handle:
            sender.send(receiver.id, saved.handle)
        # A node that is paused has asked for nothing.
        eventually(lambda: unread_bytes(host) > MB // 32, 3)
        if fate == "sender's host dies":
            owner.kill()
        elif fate == "receiver is expelled":
            eventually(lambda: len(sender.stats()["hosts"]) == 2, 2 * RECLAIM_SECONDS)
            await_empty(sender)
    if fate != "receiver is expelled":
        with receiver.recv(timeout=10).body as handle:
            if fate != "nobody reads":
                Saved(handle, saved.seed).check()

    # Values of the same size now take the same room, and the same connections.
    survivors = [node for node in cluster.nodes if node.running]
    eventually(lambda: len(workers[backup].stats()["hosts"]) == len(survivors), 2 * RECLAIM_SECONDS)
    exchange_all_ways([connect(node) for node in survivors])
    await_empty(workers[backup])
    await_pools_only(*survivors)
