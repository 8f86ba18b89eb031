"""What a node sets aside for messages that wait for room keeps to its bound on memory."""

import contextlib
import re
import time
from pathlib import Path

import numpy as np
import pytest

import moorings
from support import WrongAnswer, await_empty, demand
from test_waiting_for_room import await_arrival, swap_carried_values

pytestmark = pytest.mark.slow

MIB = 1 << 20


def carried(worker, count):
    handles = [worker.put(np.full(1984, number), timeout=20) for number in range(count)]
    worker.fetch_many(handles)
    return handles


def check(handles, count):
    assert len(handles) == count
    assert all((handle.fetch() == number).all() for number, handle in enumerate(handles))


def heap(node):
    status = Path(f"/proc/{node.pid}/status").read_text()
    return int(re.search(r"RssAnon:\s*(\d+)", status)[1]) << 10


def send_batches_behind_a_waiting_message(store):
    storeful = store // (16 << 10)
    with moorings.LocalCluster(1, memory=1024 * MIB, copies=1, expel_after=120) as cluster:
        node = cluster.add_node(memory=store)
        with (
            moorings.connect(cluster.nodes[0].address) as sender,
            moorings.connect(node.address) as waiting,
            moorings.connect(node.address) as reader,
        ):
            half = waiting.put(bytes(store // 2))
            idle = heap(node)
            sender.send(waiting, carried(sender, storeful * 9 // 10))
            time.sleep(1)
            for _ in range(14):
                batch = carried(sender, storeful // 3)
                sender.send(reader, batch)
                received = reader.recv(timeout=20).body
                sender.send(waiting, batch, timeout=10)
                time.sleep(0.3)
                del batch, received
                time.sleep(0.3)
                times = (heap(node) - idle + store // 2) / store
                demand(times <= 2.25, f"the node takes {times:.2f} times its store")
            del half
            check(waiting.recv(timeout=20).body, storeful * 9 // 10)
            for _ in range(14):
                check(waiting.recv(timeout=20).body, storeful // 3)


def test_what_is_set_aside_for_waiting_messages_is_bounded():
    send_batches_behind_a_waiting_message(128 * MIB)


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 1350")
def test_so_it_is_beside_a_tiny_store():
    send_batches_behind_a_waiting_message(32 * MIB)


@pytest.mark.parametrize("killed", [None, "before", "after"])
def test_the_rest_stays_with_its_sender(start, connect, killed):
    """A message of 24 MiB waits, with some of 16 MiB behind it. Two of those are set aside."""
    cluster = start(2, memory=512 * MIB, copies=1, expel_after=3)
    sender, other = connect(cluster.nodes[0]), connect(cluster.nodes[0])
    node, counts = (
        cluster.add_node(memory=64 * MIB),
        [1500] + [1000] * (3 if killed == "before" else 5),
    )
    waiting, reader = connect(node), connect(node)
    full = waiting.put(bytes(60 * MIB))
    sender.send(waiting, carried(sender, counts[0]))
    for count in counts[1:]:
        received = None
        sender.send(reader, batch := carried(sender, count))
        received = reader.recv(timeout=20)
        sender.send(waiting, batch)
        await_arrival(sender, other, waiting)
        del batch
    if killed != "before":
        received = None
    if killed:
        cluster.nodes[0].kill()
        with pytest.raises(moorings.PeerGone):
            waiting.recv(sender=other.id, timeout=20)
    del received
    time.sleep(0.3)
    full.drop()
    for count in counts[:3] if killed else counts:
        check(waiting.recv(sender=sender.id, timeout=20).body, count)
    with contextlib.suppress(moorings.PeerGone):
        while killed:
            check(waiting.recv(sender=sender.id, timeout=20).body, counts[-1])
    await_empty(waiting)


@pytest.mark.heavy
@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 1220")
def test_two_full_hosts_swap_values_that_the_other_partly_has(start, connect):
    """Each message has 368 MiB of values, and a reader on the other host has 128 MiB of them."""
    nodes = start(2, memory=508 * MIB, copies=1, expel_after=120).nodes
    workers, readers = ([connect(node) for node in nodes] for _ in range(2))
    shared = [carried(worker, 8192) for worker in workers]
    outgoing = [
        carried(worker, 15360) + known for worker, known in zip(workers, shared, strict=True)
    ]
    for worker, reader in zip(workers, readers[::-1], strict=True):
        worker.send(reader, shared.pop(0))
    read = [reader.recv(timeout=20) for reader in readers]
    swap_carried_values(workers, outgoing)
    time.sleep(1)
    read.clear()
    for worker in workers:
        try:
            assert len(worker.recv(timeout=8).body) == 8192 + 15360
        except moorings.Timeout as error:
            raise WrongAnswer("a message never came") from error
