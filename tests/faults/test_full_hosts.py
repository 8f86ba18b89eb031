"""Full hosts that swap small values don't wait for each other or outgrow their bound."""

import itertools
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import moorings
from api.test_put_again import all_carried
from api.test_waiting_for_room import check_small, small_values
from support import MB


def swap(workers, outgoing):
    """Each sends the other its list, and lets go of it."""
    for sender, receiver, handles in zip(workers, workers[::-1], outgoing, strict=True):
        sender.send(receiver, handles)
    for handles in outgoing:
        handles.clear()


def test_two_full_hosts_swap_messages_of_which_one_repeats_values(start, connect):
    a, b = map(connect, start(2, memory=4 * MB, copies=1).nodes)
    ours, theirs = small_values(a, 240), small_values(b, 120)
    a.send(b, ours[:120])
    earlier = b.recv(timeout=5)
    swap([a, b], [ours, theirs])
    time.sleep(0.5)
    del earlier
    check_small(a.recv(timeout=5).body, 120)
    check_small(b.recv(timeout=5).body, 240)


@pytest.mark.parametrize("fetched", [MB, 2 * MB])
def test_two_hosts_beyond_their_size_swap_small_messages(start, connect, fetched):
    cluster = start(2, memory=4 * MB, copies=1)
    workers = [connect(node) for node in cluster.nodes]
    outgoing = [small_values(worker, 50) for worker in workers]
    _full = [worker.put(bytes(3 * MB)) for worker in workers]
    far = connect(cluster.add_node(memory=64 * MB))
    for worker in workers:
        far.send(worker, far.put(bytes(fetched)))
    _fetched = [worker.recv(timeout=5).body.fetch() for worker in workers]
    swap(workers, outgoing)
    for worker in workers:
        check_small(worker.recv(timeout=5).body, 50)


@pytest.mark.parametrize("store_mb", [4, 80])
@pytest.mark.parametrize("values", [small_values, all_carried])
def test_two_hosts_swap_messages_that_nearly_fill_them(start, connect, store_mb, values):
    """Bug 530."""
    cluster = start(2, memory=store_mb * MB, copies=1)
    workers, count = [connect(node) for node in cluster.nodes], 60 * store_mb
    swap(workers, [values(worker, count) for worker in workers])
    for worker in workers:
        check_small(worker.recv(timeout=5).body, count)


def test_five_hosts_each_send_such_a_message_to_all(start, connect):
    """Bug 840."""
    workers, count = [connect(node) for node in start(5, memory=80 * MB, copies=1).nodes], 4800
    outgoing = {worker: small_values(worker, count) for worker in workers}
    for sender, receiver in itertools.permutations(workers, 2):
        sender.send(receiver, outgoing[sender])
    del outgoing

    def take_all(worker):
        for _ in workers[1:]:
            check_small(worker.recv(timeout=10).body, count)

    with ThreadPoolExecutor(len(workers)) as pool:
        list(pool.map(take_all, workers))


def numbered(worker, count):
    handles = [worker.put(np.full(1984, number), timeout=20) for number in range(count)]
    worker.fetch_many(handles)
    return handles


def check_numbered(handles, count):
    assert len(handles) == count
    assert all((handle.fetch() == number).all() for number, handle in enumerate(handles))


@pytest.mark.slow
@pytest.mark.heavy
def test_two_full_hosts_swap_values_that_the_other_partly_has(start, connect):
    """Bug 1220. Each message has 368 MiB of values, and a reader on the other host has 128 MiB."""
    nodes = start(2, memory=508 * MB, copies=1, expel_after=120).nodes
    workers, readers = ([connect(node) for node in nodes] for _ in range(2))
    shared = [numbered(worker, 8192) for worker in workers]
    outgoing = [
        numbered(worker, 15360) + known for worker, known in zip(workers, shared, strict=True)
    ]
    for worker, reader in zip(workers, readers[::-1], strict=True):
        worker.send(reader, shared.pop(0))
    read = [reader.recv(timeout=20) for reader in readers]
    swap(workers, outgoing)
    time.sleep(1)
    read.clear()
    for handles in [worker.recv(timeout=8).body for worker in workers]:
        check_numbered(handles[:15360], 15360)
        check_numbered(handles[15360:], 8192)


def heap_bytes(node):
    status = Path(f"/proc/{node.pid}/status").read_text()
    return int(re.search(r"RssAnon:\s*(\d+)", status)[1]) << 10


@pytest.mark.slow
@pytest.mark.parametrize("store", [32 * MB, 128 * MB], ids=["tiny", "small"])
def test_unread_messages_keep_a_node_within_its_bound_on_memory(store):
    """Bugs 941 and 1350."""
    storeful = store // (16 << 10)
    with moorings.LocalCluster(1, memory=1024 * MB, copies=1, expel_after=120) as cluster:
        node = cluster.add_node(memory=store)
        with (
            moorings.connect(cluster.nodes[0].address) as sender,
            moorings.connect(node.address) as waiting,
            moorings.connect(node.address) as reader,
        ):
            half = waiting.put(bytes(store // 2))
            idle = heap_bytes(node)
            sender.send(waiting, numbered(sender, storeful * 9 // 10))
            time.sleep(1)
            sent = 0
            for _ in range(14):
                batch = numbered(sender, storeful // 3)
                sender.send(reader, batch)
                received = reader.recv(timeout=20).body
                try:
                    sender.send(waiting, batch, timeout=10 if sent < storeful // 320 else 0.5)
                    sent += 1
                except moorings.Timeout:
                    assert sent >= storeful // 320, "unread bodies may take a quarter of the store"
                time.sleep(0.3)
                del batch, received
                time.sleep(0.3)
                used = reader.stats()["hosts"][node.id]["used_bytes"]
                assert (heap_bytes(node) - idle + used) / store <= 2.25
            del half
            check_numbered(waiting.recv(timeout=20).body, storeful * 9 // 10)
            for _ in range(sent):
                check_numbered(waiting.recv(timeout=20).body, storeful // 3)
