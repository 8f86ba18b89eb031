"""More live data than memory."""

import contextlib
import functools
import subprocess

import numpy as np
import pytest

import moorings
from keeping.spill_scenes import MEMORY, push_to_disk, put_many
from keeping.spill_scenes import directory as directory
from keeping.spill_scenes import spilling as spilling
from moorings_check import disk
from support import MB, MOORINGS, await_stats, command, eventually, noise, shared_bytes, takes
from support.faults import Saved, keepers, paused
from support.network import isolated, shell


def counts_of(node, worker):
    return worker.stats()["hosts"][node.id]


def test_three_times_the_memory_is_kept_and_read_back_from_every_host(spilling, connect, directory):
    cluster = spilling(3)
    a, b, c = map(connect, cluster.nodes)
    values = [Saved.put(a, nbytes) for nbytes in [20_000, 300_001, MB, 5 * MB + 7, 9 * MB] * 4]
    stats = a.stats()
    assert stats["spilled_bytes"] >= stats["stored_bytes"] - 3 * 2 * MEMORY > 0
    assert all(shared_bytes(node) <= 2.25 * MEMORY for node in cluster.nodes)
    assert "SPILLED" in command("status", node=cluster.nodes[0]).stdout
    for sender, receiver in [(a, a), (a, b), (b, c)]:
        values = [value.hand(sender, receiver) for value in values]
        for value in values:
            value.check()
    assert not any(directory.iterdir())

    del values, value
    await_stats(a, values=0, stored_bytes=0, spilled_bytes=0, damaged_copies=0)
    eventually(lambda: not any(disk.files_of(node.pid, directory) for node in cluster.nodes))


def test_nothing_is_written_while_memory_suffices(spilling, connect, directory):
    cluster = spilling(2)
    a = connect(cluster.nodes[0])
    values = put_many(a, 15 * MB, each=MB)
    for value in values:
        value.check()
    assert not any(disk.files_of(node.pid, directory) for node in cluster.nodes)


def test_backups_go_first_and_an_array_in_use_never_goes(spilling, connect):
    cluster = spilling(2)
    a, b = map(connect, cluster.nodes)
    own = put_many(a, 6 * MB, each=MB)
    backed_up = put_many(b, 8 * MB, each=MB)
    own += put_many(a, 4 * MB, each=MB)
    spilled = eventually(lambda: counts_of(cluster.nodes[0], a)["spilled_bytes"])
    arrays = [value.handle.fetch() for value in own]
    # Had any been read back, it would now be in both places.
    counts = counts_of(cluster.nodes[0], a)
    assert counts["used_bytes"] + counts["spilled_bytes"] <= counts["stored_bytes"] == 18 * MB
    assert spilled <= 8 * MB

    backed_up += put_many(b)
    assert all(map(Saved.matches, own, arrays))


def test_a_part_of_a_spilled_value_is_read_alone(spilling, connect):
    cluster = spilling(2)
    a, b = map(connect, cluster.nodes)
    field = noise(12 * MB).view(np.uint64).reshape(96, 128, 128)
    handle = a.put(field)
    far = connect(cluster.add_node())
    a.send(far.id, handle)
    push_to_disk(a, b)
    for held in (handle, far.recv(timeout=10).body):
        for index in (np.s_[40:43], np.s_[:, :, 5], np.s_[3:3]):
            assert np.array_equal(held[index], field[index])
    assert all(counts_of(node, a)["used_bytes"] < 2 * MB for node in cluster.nodes)


def test_spilled_values_are_repaired_onto_a_host_that_must_spill_them(spilling, connect, directory):
    cluster = spilling(2)
    values = put_many(a := connect(cluster.nodes[0]))
    c = connect(cluster.add_node())
    values = [value.hand(a, c) for value in values]
    cluster.nodes[0].restart(repaired=False)
    assert not any(directory.iterdir())
    eventually(lambda: c.stats()["under_replicated"] == 0, 30)
    cluster.nodes[1].kill()
    for value in values:
        value.check()


@pytest.mark.parametrize("damaged", [0, 1], ids=["owner", "backup"])
def test_a_damaged_copy_is_mended_from_the_other(spilling, connect, directory, damaged):
    cluster = spilling(2)
    workers = list(map(connect, cluster.nodes))
    values = [value.hand(workers[0], workers[damaged]) for value in put_many(workers[0], 8 * MB)]
    push_to_disk(*workers)
    assert disk.damage(cluster.nodes[damaged].pid, directory)
    for value in values:
        value.check()
    await_stats(workers[0], damaged_copies=len(values), under_replicated=0)

    push_to_disk(*workers)
    cluster.nodes[1 - damaged].kill()
    for value in values:
        value.check()


@pytest.mark.parametrize("copies", [2, 3])
def test_a_newcomers_old_spilled_copy_does_not_replace_the_last_good_one(
    spilling, connect, directory, copies
):
    cluster = spilling(copies + 1, copies=copies)
    workers = {node: connect(node) for node in cluster.nodes}
    value = Saved.put(putter := workers[cluster.nodes[0]], 2 * MB)
    before = _, *_, former = keepers(value.handle, cluster)
    (good,) = set(cluster.nodes) - set(before)
    # Its worker's handle makes the former keeper leave the copy on its disk.
    value = value.hand(putter, workers[former])
    push_to_disk(*workers.values())
    with paused(former.pid):
        eventually(lambda: good in keepers(value.handle, cluster), 20)
    eventually(lambda: workers[former].stats()["view"] == putter.stats()["view"])
    for node in before:
        assert disk.damage(node.pid, directory)
    command("drain", node=good)
    value.check()


def test_publishing_a_value_with_no_good_copy_saves_it_again_or_leaves_the_name(
    spilling, connect, directory
):
    cluster = spilling(2)
    a, b = map(connect, cluster.nodes)
    doomed = Saved.put(a, 2 * MB)
    push_to_disk(a, b)
    first_two = list(cluster.nodes)
    reader, other = (connect(cluster.add_node()) for _ in range(2))
    a.send(other.id, doomed.handle)
    unread, read = other.recv(timeout=10).body, doomed.hand(a, reader)
    read.check()
    for node in first_two:
        disk.damage(node.pid, directory)
    other.publish("state", "the last good one")
    with pytest.raises(moorings.ValueLost):
        unread.fetch(timeout=10)

    reader.publish("again", read.handle)
    Saved(other.lookup("again"), read.seed).check()
    with pytest.raises(moorings.ValueLost):
        other.publish("state", unread)
    assert reader.lookup("state") == "the last good one"


def test_a_newcomer_keeps_its_own_copy_of_a_lost_value(spilling, connect, directory):
    cluster = spilling(2)
    a, b = map(connect, cluster.nodes)
    doomed = Saved.put(a, 2 * MB)
    push_to_disk(a, b)
    first_two = list(cluster.nodes)
    reader = connect(cluster.add_node())
    a.send(reader.id, doomed.handle)
    read = reader.recv(timeout=10).body
    array = read.fetch(timeout=10)
    for node in first_two:
        disk.damage(node.pid, directory)
    with pytest.raises(moorings.ValueLost):
        doomed.handle.fetch(timeout=10)

    command("drain", node=first_two[1])
    assert np.array_equal(read.fetch(timeout=10), array)
    reader.publish("again", read)


@pytest.mark.parametrize("is_in_memory", [True, False])
def test_a_newcomer_keeps_its_once_spilled_copy_until_another_has_come(
    spilling, connect, directory, is_in_memory
):
    cluster = spilling(3)
    workers = {node: connect(node) for node in cluster.nodes}
    value = Saved.put(putter := workers[cluster.nodes[0]], 2 * MB)
    owner, former = keepers(value.handle, cluster)
    (third,) = set(cluster.nodes) - {owner, former}
    putter.send(workers[former].id, value.handle)
    mine = workers[former].recv(timeout=10).body
    push_to_disk(workers[former])
    _array = mine.fetch(timeout=10) if is_in_memory else None
    with paused(former.pid):
        eventually(lambda: third in keepers(value.handle, cluster), 20)
    eventually(lambda: workers[former].stats()["view"] == putter.stats()["view"])
    for node in owner, third:
        push_to_disk(workers[node])
        assert disk.damage(node.pid, directory)
    command("drain", node=third)

    with pytest.raises(moorings.ValueLost):
        value.handle.fetch(timeout=10)
    assert value.matches(mine.fetch(timeout=10))
    workers[former].publish("again", mine)
    assert value.matches(putter.lookup("again").fetch(timeout=10))


@isolated
def test_old_copies_that_fill_a_disk_do_not_keep_out_their_replacements(start, connect, tmp_path):
    shell(f"mkdir {tmp_path}/disk; mount -t tmpfs -o size={34 * MB} none {tmp_path}/disk")
    cluster = start(1, memory=16 * MEMORY)
    former = cluster.add_node(memory=MEMORY, spill_directory=tmp_path / "disk")
    putter, worker = map(connect, cluster.nodes)
    eventually(lambda: former.id in putter.stats()["hosts"])
    values = [Saved.put(putter, 6 * MB) for _ in range(5)]
    putter.send(worker.id, [value.handle for value in values])
    mine = worker.recv(timeout=10).body
    worker.create(MEMORY - MB // 2, "u1")
    third = cluster.add_node()
    with paused(former.pid):
        eventually(lambda: all(keepers(v.handle, cluster)[1:] == [third] for v in values), 20)
    eventually(lambda: worker.stats()["view"] == putter.stats()["view"])
    _own = [worker.put(bytes(6 * MB), timeout=10) for _ in range(2)]
    with pytest.raises(moorings.StoreFull):
        worker.put(bytes(6 * MB), timeout=1)

    command("drain", node=third)
    assert all(keepers(value.handle, cluster)[1:] == [former] for value in values)
    await_stats(putter, under_replicated=0)
    assert all(v.matches(h.fetch(timeout=10)) for v, h in zip(values, mine, strict=True))


def test_a_drain_waits_until_the_reader_of_the_last_good_copy_has_room(
    spilling, connect, directory
):
    cluster = spilling(2)
    a, b = map(connect, first_two := list(cluster.nodes))
    value = Saved.put(a, 2 * MB)
    reader = connect(cluster.add_node(spill_directory=None))
    a.send(reader.id, value.handle)
    mine = reader.recv(timeout=10).body
    own = [reader.put(bytes(MB)) for _ in range(15)]
    _array = mine.fetch(timeout=10)
    push_to_disk(a, b)
    with subprocess.Popen([MOORINGS, "drain", "--node", first_two[1].address]) as drain:
        try:
            with pytest.raises(subprocess.TimeoutExpired):
                drain.wait(3)
            for node in first_two:
                assert disk.damage(node.pid, directory)
            del own
            assert drain.wait(30) == 0
        finally:
            drain.kill()

    with pytest.raises(moorings.ValueLost):
        value.handle.fetch(timeout=10)
    assert value.matches(mine.fetch(timeout=10))
    reader.publish("again", mine)
    assert value.matches(a.lookup("again").fetch(timeout=10))


def fetch_into_a_full_host(putter, reader, values):
    """Gives the reader's handles, its arrays, and the 15 MB of its own that fill its store."""
    putter.send(reader.id, [value.handle for value in values])
    mine = reader.recv(timeout=10).body
    own = [reader.put(bytes(MB)) for _ in range(15)]
    return mine, [handle.fetch(timeout=10) for handle in mine], own


@contextlib.contextmanager
def held_up_drain(node):
    with subprocess.Popen([MOORINGS, "drain", "--node", node.address]) as drain:
        try:
            with pytest.raises(subprocess.TimeoutExpired):
                drain.wait(3)
            yield
            assert drain.wait(30) == 0
        finally:
            drain.kill()


@pytest.mark.parametrize("count", [1, 2])
def test_its_repair_evicts_no_such_copy_though_it_is_unused(spilling, connect, directory, count):
    cluster = spilling(2)
    a, b = map(connect, first_two := list(cluster.nodes))
    values = [Saved.put(a, 2 * MB) for _ in range(count)]
    reader = connect(cluster.add_node(spill_directory=None))
    mine, arrays, own = fetch_into_a_full_host(a, reader, values)
    push_to_disk(a, b)
    del arrays
    with held_up_drain(first_two[1]):
        for node in first_two:
            assert disk.damage(node.pid, directory)
        del own

    assert all(v.matches(h.fetch(timeout=10)) for v, h in zip(values, mine, strict=True))
    reader.publish("again", mine)
    assert values[0].matches(a.lookup("again")[0].fetch(timeout=10))


def test_that_copy_does_not_keep_out_its_replacement(start, connect):
    """The store has room for the value once, and not twice."""
    cluster = start(2, memory=4 * MEMORY)
    putter, backup = connect(cluster.nodes[0]), cluster.nodes[1]
    value = Saved.put(putter, 10 * MB)
    reader = connect(newcomer := cluster.add_node(memory=MEMORY))
    (mine,), arrays, own = fetch_into_a_full_host(putter, reader, [value])
    del arrays
    with held_up_drain(backup):
        del own
    assert keepers(value.handle, cluster)[1:] == [newcomer]
    assert value.matches(mine.fetch(timeout=10))


def test_a_repair_that_waits_for_room_keeps_out_no_other_group_that_fits(start, connect):
    cluster = start(2, memory=4 * MEMORY)
    a, b = map(connect, first_two := list(cluster.nodes))
    large, small = Saved.put(a, 10 * MB), Saved.put(b, 3 * MB)
    reader = connect(newcomer := cluster.add_node(memory=MEMORY))
    _mine, arrays, own = fetch_into_a_full_host(a, reader, [large])
    with held_up_drain(first_two[1]):
        del arrays, own[7:]
        eventually(lambda: newcomer in keepers(small.handle, cluster), 10)
        del own


def test_it_serves_that_copy_to_no_other_host(spilling, connect, directory):
    cluster = spilling(2)
    a, b = map(connect, first_two := list(cluster.nodes))
    doomed = Saved.put(a, 2 * MB)
    push_to_disk(a, b)
    reader = connect(cluster.add_node())
    a.send(reader.id, doomed.handle)
    read = reader.recv(timeout=10).body
    array = read.fetch(timeout=10)
    for node in first_two:
        disk.damage(node.pid, directory)
    with pytest.raises(moorings.ValueLost):
        doomed.handle.fetch(timeout=10)
    command("drain", node=first_two[1])

    for owner_leaves in (False, True):
        far = connect(cluster.add_node())
        if owner_leaves:
            command("drain", node=first_two[0])
        reader.send(far.id, read)
        unread = far.recv(timeout=10).body
        for attempt in (functools.partial(unread.__getitem__, slice(10)), unread.fetch):
            with pytest.raises(moorings.ValueLost):
                attempt()
        assert np.array_equal(read.fetch(timeout=10), array)
    reader.publish("again", read)
    assert doomed.matches(far.lookup("again").fetch(timeout=10))


@pytest.mark.parametrize("copies", [1, 2])
def test_a_value_with_no_good_copy_is_lost_alone_and_for_good(spilling, connect, directory, copies):
    cluster = spilling(2, copies=copies)
    a, b = map(connect, cluster.nodes)
    doomed = a.put(noise(2 * MB))
    ticket = a.dumps(a.put({"inside": doomed}))
    push_to_disk(a, b)
    for node in cluster.nodes:
        disk.damage(node.pid, directory)
    sound = put_many(a)

    far = connect(cluster.add_node())
    inside = far.loads(ticket, timeout=10).fetch(timeout=10)["inside"]
    for read in (lambda: inside[:10], inside.fetch, doomed.fetch, inside.fetch):
        with takes(at_most=10), pytest.raises(moorings.ValueLost, match="damaged"):
            read()
    # It holds up no repair.
    sound = [value.hand(a, far) for value in sound]
    command("drain", node=cluster.nodes[0])
    cluster.nodes[0].kill()
    with pytest.raises(moorings.ValueLost):
        inside.fetch(timeout=10)
    for value in sound:
        value.check()
