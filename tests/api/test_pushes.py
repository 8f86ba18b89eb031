"""A value's bytes leave with its first message, once values from its line are being fetched."""

import numpy as np
import pytest

from support import MB, await_empty, eventually, noise, takes
from support.faults import keepers, paused

HOSTS = 6  # So that some are not among a host's three ordinary backups.
CHEAP = 256 << 10  # Whether a longer value is pushed depends on how quickly puts are saved.
MOST_WASTED = 4  # For one value that was fetched.


class Line:
    """One line of code, whose values go to hosts that don't keep them."""

    def __init__(self, cluster, connect):
        self.cluster, self.connect = cluster, connect
        self.receivers = {node.address: connect(node) for node in cluster.nodes[1:]}
        self.observer = connect(cluster.nodes[0])

    @staticmethod
    def put(maker, array):
        return maker.put(array)

    def hand_over(self, array):
        # A new worker has no habit for its backups to follow.
        maker = self.connect(self.cluster.nodes[0])
        with self.put(maker, array) as handle:
            kept_by = keepers(handle, self.cluster)
            self.node = next(node for node in self.cluster.nodes if node not in kept_by)
            maker.send(receiver := self.receivers[self.node.address], handle)
        return receiver.recv(timeout=10).body

    def read(self, handle, array):
        with handle:
            assert np.array_equal(handle.fetch(timeout=10), array)
        # The value goes only after the owner has heard all that the reader's host has said.
        await_empty(self.observer)

    def copies(self):
        return sum(bool(host["stored_bytes"]) for host in self.observer.stats()["hosts"].values())


@pytest.mark.parametrize(("size", "encrypts"), [(40_001, True), (CHEAP, False), (CHEAP, True)])
def test_the_bytes_come_unasked_once_the_line_has_been_fetched(start, connect, size, encrypts):
    line = Line(start(HOSTS, encrypt_values=encrypts), connect)
    line.read(line.hand_over(array := noise(size)), array)
    # More than one fetch earns, so fetches of bytes that were there already must count too.
    for _ in range(MOST_WASTED + 1):
        handle = line.hand_over(array := noise(size))
        eventually(lambda: line.copies() == 3)
        with paused(*(node.pid for node in line.cluster.nodes if node is not line.node)):
            assert np.array_equal(handle.fetch(timeout=5), array)
        line.read(handle, array)


def test_a_line_that_is_not_fetched_moves_few_bytes_or_none(start, connect):
    line, array = Line(start(HOSTS), connect), noise(CHEAP)

    def spares_after(count):
        handles = [line.hand_over(array) for _ in range(count)]

        def spare():
            hosts = line.observer.stats()["hosts"].values()
            return sum(host["stored_bytes"] for host in hosts) // CHEAP - 2 * count

        return handles, spare

    handles, spare = spares_after(3)
    eventually(lambda: spare() == 0)
    first, *others = handles
    for handle in others:
        handle.drop()
    line.read(first, array)

    handles, spare = spares_after(3 * MOST_WASTED)
    eventually(lambda: spare() == MOST_WASTED)
    for handle in handles:
        handle.drop()
    await_empty(line.observer)


def test_bytes_for_a_paused_host_hold_up_nothing_and_stay_right(start, connect):
    line = Line(cluster := start(HOSTS), connect)
    line.read(line.hand_over(array := noise(2 * MB)), array)
    maker, sent = connect(cluster.nodes[0]), []
    for _ in range(MOST_WASTED):
        handle = line.put(maker, array := noise(2 * MB))
        node = next(node for node in cluster.nodes if node not in keepers(handle, cluster))
        with paused(node.pid), takes(at_most=2), handle:
            maker.send(receiver := line.receivers[node.address], handle)
            for number in range(20):
                maker.send(line.observer, number)
                assert line.observer.recv(timeout=2).body == number
        sent.append((receiver.recv(timeout=10).body, array))
    for handle, array in sent:
        with handle:
            assert np.array_equal(handle.fetch(timeout=10), array)
    await_empty(maker)
