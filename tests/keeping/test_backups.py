"""Where backups are placed, and when they move."""

import contextlib
import time

import pytest

import moorings
from support import MB, command, demand, eventually
from support.faults import declare_dead
from support.network import isolated
from support.open_bugs import must_not_raise, narrow_the_link_to, publish_on, start_in_turn

# The guide's example, at a thousandth of its size.
RANKS, STATES, STATE, MEMORY = 32, 3, bytes(200_000), (64 << 30) // 1000


def put(worker, value, **options):
    """A busy machine may use up the short timeout, which is not for want of room."""
    while True:
        with must_not_raise(moorings.StoreFull), contextlib.suppress(moorings.Timeout):
            return worker.put(value, timeout=5, **options)


def test_the_guides_example_fits_in_two_racks(start, connect):
    nodes = start_in_turn(start, [{"rack": rack} for rack in "a" * 8 + "b" * 8], memory=MEMORY)
    handles = [put(worker, STATE) for worker in list(map(connect, nodes)) * RANKS * STATES]
    assert all(len(handle.hosts) == 2 for handle in handles)


def test_even_puts_fit_in_hosts_that_joined_in_turn(start, connect):
    count, value = 120, bytes(MB // 4)
    # Its own values, and over half as much again as the mean of the backups.
    nodes = start_in_turn(start, [{}] * 8, memory=int(2.55 * count) * len(value))
    handles = [put(worker, value) for worker in list(map(connect, nodes)) * count]
    assert all(len(handle.hosts) == 2 for handle in handles)


def test_aimed_puts_leave_room_for_the_consumers_own(start, connect):
    analysis, *members = map(connect, start(8, memory=MEMORY).nodes)
    kept = []
    for _ in range(STATES):
        for member in members * RANKS:
            kept.append(member.put(STATE, to=analysis.id))
            member.send(analysis, kept[-1])
            with analysis.recv(timeout=30).body as handle:
                with must_not_raise(moorings.StoreFull):
                    assert handle.fetch() == STATE
        put(analysis, STATE).drop()


@pytest.mark.slow
@isolated
def test_status_says_when_one_rack_has_both_copies(start, connect, tmp_path):
    racks = [{"rack": rack} for rack in ["east", "west"] * 2]
    owner, backup, neighbour, slow = start_in_turn(start, racks, memory="512MiB")
    publish_on(owner, backup, "field", bytes(100 * MB))
    worker = connect(owner)
    handle = worker.lookup("field")
    narrow_the_link_to(slow, 16)
    backup.kill()
    declare_dead(backup.id, owner)
    eventually(lambda: {neighbour.id, slow.id} & set(handle.hosts), 150)
    eventually(lambda: not worker.stats()["under_replicated"], 100)
    status = command("status", node=owner).stdout
    if handle.hosts != [owner.id, neighbour.id]:
        # On a busy machine no host stands out as slow.
        assert "one rack" not in status
        return
    lines = status.splitlines()
    demand(any("rack" in line and ("cop" in line or "value" in line) for line in lines), status)


# Other hosts' backups make way for a host's own workers, if another host is emptier.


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


@pytest.mark.slow
def test_a_full_host_sheds_what_only_other_hosts_workers_hold(start, connect):
    cluster, kept = start(5, memory=32 * MB), []
    maker, holder = map(connect, cluster.nodes[:2])
    # Twice the maker's store, and with the backups four fifths of all five.
    for number in range(128):
        with maker.put(bytes([number]) * (MB // 2)) as handle:
            maker.send(holder.id, handle)
        kept.append(holder.recv(timeout=10).body)
    cluster.nodes[0].kill()
    reader = connect(cluster.add_node(memory=256 * MB))
    holder.send(reader.id, kept)
    read = reader.recv(timeout=30).body
    assert all(it.fetch() == bytes([number]) * (MB // 2) for number, it in enumerate(read))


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
