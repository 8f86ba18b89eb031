"""Other hosts' backups make way for a host's own workers, if another host is emptier."""

import contextlib
import time

import pytest

import moorings
from support import MB, eventually
from support.open_bugs import must_not_raise, start_in_turn


@pytest.mark.slow
def test_quick_puts_fit_in_a_cluster_that_is_sized_by_the_guide(start, connect):
    racks = [{"rack": rack} for rack in "a" * 8 + "b" * 8]
    workers = map(connect, start_in_turn(start, racks, memory=(64 << 30) // 1000))
    with must_not_raise(moorings.StoreFull, moorings.Timeout):
        _kept = [worker.put(bytes(200_000), timeout=5) for worker in workers for _ in range(150)]


def test_added_hosts_take_the_backups_that_fill_an_idle_one(start, connect):
    def stored():
        return idle.stats()["hosts"][cluster.nodes[2].id]["stored_bytes"]

    cluster, kept = start(3, memory=32 * MB), []
    *busy, idle = map(connect, cluster.nodes)
    for worker in busy:
        with contextlib.suppress(moorings.StoreFull, moorings.Timeout):
            while True:
                kept.append(worker.put(bytes([len(kept)]) * 2 * MB, timeout=1))
    assert stored() > 16 * MB
    for _ in range(2):
        cluster.add_node(memory=256 * MB)
    eventually(lambda: stored() < 16 * MB, 30)
    _own = [idle.put(bytes(2 * MB)) for _ in range(16)]
    cluster.nodes[2].kill()
    assert all(it.fetch() == bytes([number]) * 2 * MB for number, it in enumerate(kept))


def test_nothing_moves_while_every_host_has_room(start, connect):
    cluster = start(2, memory=64 * MB)
    worker = connect(cluster.nodes[0])
    kept = [worker.put(bytes(MB)) for _ in range(24)]
    empty = cluster.add_node()
    time.sleep(3)
    assert all(empty.id not in handle.hosts for handle in kept)


def test_copies_that_a_host_has_only_fetched_make_way_for_a_full_hosts_backups(start, connect):
    cluster = start(1, memory=256 * MB)
    full = cluster.add_node(memory=32 * MB)
    writer, blocked = map(connect, cluster.nodes)
    kept = [writer.put(bytes([number]) * 2 * MB, to=blocked.id) for number in range(16)]
    assert all(full.id in handle.hosts for handle in kept)
    reader = connect(cluster.add_node(memory=32 * MB))
    writer.send(reader.id, kept)
    read = reader.recv(timeout=10).body
    assert all(it.fetch() == bytes([number]) * 2 * MB for number, it in enumerate(read))
    blocked.put(bytes(2 * MB), to=writer.id)
