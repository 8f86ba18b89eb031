"""More live data than memory, and a disk that is full, slow or bad."""

import contextlib
import functools
import json
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from math import inf

import numpy as np
import pytest

import moorings
from moorings_check import disk
from support import (
    MB,
    MOORINGS,
    arbiter,
    await_empty,
    await_stats,
    command,
    eventually,
    noise,
    shared_bytes,
    takes,
)
from support.faults import Saved, fill, keepers, paused
from support.network import isolated, shell

MEMORY = 16 * MB
# Large enough for a few values to share a group.
ROOMY = 128 * MB


@pytest.fixture
def directory(tmp_path):
    return tmp_path / "not yet made"


@pytest.fixture
def spilling(start, directory):
    return lambda hosts, **settings: start(
        hosts, memory=MEMORY, spill_directory=directory, **settings
    )


def start_on_faulty_disk(stack, tmp_path, directory, index, *flags, memory=MEMORY):
    """Gives a worker, the disk that its node has, and that node's process. Start 0 first."""
    faulty, socket = disk.Disk(directory), tmp_path / f"{index}"
    words = [MOORINGS, "node", "--listen=127.0.0.1:0", f"--socket={socket}"]
    if index == 0:
        (tmp_path / "join").write_text(stack.enter_context(arbiter(tmp_path, *flags)).listen)
    words += [f"--join={(tmp_path / 'join').read_text()}", f"--memory={memory}"]
    words += [f"--spill-directory={directory}", *flags]
    threading.Thread(target=faulty.serve, daemon=True).start()
    node = subprocess.Popen(words, stdout=subprocess.PIPE, preexec_fn=faulty.enter)
    stack.enter_context(node)
    stack.callback(node.kill)
    assert node.stdout.readline()
    return stack.enter_context(moorings.connect(str(socket))), faulty, node


@pytest.fixture
def on_faulty_disks(tmp_path, directory):
    """Two hosts, each as a worker and the disk that its node has."""
    with contextlib.ExitStack() as stack:
        hosts = [start_on_faulty_disk(stack, tmp_path, directory, index)[:2] for index in range(2)]
        eventually(lambda: all(len(worker.stats()["hosts"]) == 2 for worker, _ in hosts))
        yield hosts


def put_many(worker, nbytes=3 * MEMORY, each=MB + 1234):
    return [Saved.put(worker, each) for _ in range(nbytes // each)]


def counts_of(node, worker):
    return worker.stats()["hosts"][node.id]


def push_to_disk(*workers, memory=MEMORY):
    """Asks for all of each host's memory, and gives it back."""
    for worker in workers:
        worker.create(memory - MB // 2, "u1")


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


@pytest.mark.slow
@pytest.mark.parametrize(("fault", "words"), [("full", "No space left"), ("hung", "too slow")])
def test_a_full_or_hung_disk_gives_store_full_in_20_s_and_loses_nothing(
    on_faulty_disks, fault, words
):
    (a, faulty), (b, _) = on_faulty_disks
    values = put_many(a)
    faulty.is_full = lambda: fault == "full"
    faulty.delay_s = lambda: inf if fault == "hung" else 0
    values += fill(a)

    with ThreadPoolExecutor() as pool, takes(at_least=19, at_most=24):
        refused = pool.submit(a.put, noise(8 * MB))
        while not refused.done():
            with takes(at_most=3):
                a.send(b.id, "the node still answers")
                b.recv(timeout=3)
            time.sleep(0.1)
    with pytest.raises(moorings.StoreFull, match=words):
        refused.result()
    # From a hung disk they can't come, so they come from the other host.
    for value in values[:3]:
        value.check()

    faulty.is_full, faulty.delay_s = lambda: False, lambda: 0
    values += put_many(a)
    for value in values:
        value.check()


def test_errors_from_every_disk_delay_a_fetch_and_lose_nothing(on_faulty_disks):
    (a, _), (b, _) = on_faulty_disks
    values = put_many(a, 4 * MB, each=MB)
    push_to_disk(a, b)
    failed = [[], []]
    for (_, faulty), errors in zip(on_faulty_disks, failed, strict=True):
        faulty.fails_reads, faulty.note = lambda: True, errors.append
    fetches = [value.handle.fetch_async() for value in values]
    # Each read is tried three times, so both hosts have by then failed with every value, and again.
    eventually(lambda: min(map(len, failed)) >= 6 * len(values) or any(f.done() for f in fetches))
    for _, faulty in on_faulty_disks:
        faulty.fails_reads = lambda: False
    assert all(map(Saved.matches, values, (fetch.result(20) for fetch in fetches)))


@pytest.mark.parametrize("part", [np.s_[:], np.s_[:100]], ids=["whole", "part"])
def test_a_copy_that_never_reads_again_is_mended_from_the_other(on_faulty_disks, part):
    (a, faulty), (b, other) = on_faulty_disks
    value = Saved.put(a, 2 * MB)
    push_to_disk(a, b)
    faulty.fails_reads = lambda: True
    assert np.array_equal(value.handle[part], noise(2 * MB, value.seed)[part])
    await_stats(a, damaged_copies=1)
    other.fails_reads = lambda: True
    value.check()


def test_a_last_copy_that_never_reads_keeps_no_other_value_from_its_backup(tmp_path, directory):
    with contextlib.ExitStack() as stack:
        hosts = (
            start_on_faulty_disk(stack, tmp_path, directory, index, "--expel-after=4", memory=ROOMY)
            for index in range(3)
        )
        (a, faulty, first), (b, _, second) = next(hosts), next(hosts)
        eventually(lambda: len(a.stats()["hosts"]) == 2)
        doomed = a.put(noise(2 * MB))
        push_to_disk(a, memory=ROOMY)
        sound = Saved.put(a, MB)
        faulty.is_bad_block = lambda offset: offset == 0
        c, _, _ = next(hosts)
        sound = sound.hand(a, c)

        dead = b.id.split("-")[1].split(".")[0].replace("w", "n")
        second.kill()
        command("expel", dead, "--dead", "--node", str(tmp_path / "0"))
        eventually(lambda: c.stats().items() >= {"values": 2, "under_replicated": 1}.items(), 15)
        with pytest.raises(moorings.ValueLost, match="damaged"):
            doomed.fetch(timeout=10)
        first.kill()
        sound.check()


@pytest.mark.parametrize("fault", ["fails", "hangs"])
@pytest.mark.parametrize("end", ["dies", "recovers"])
def test_a_last_keepers_bad_disk_keeps_no_other_value_from_its_backup(
    tmp_path, directory, fault, end
):
    with contextlib.ExitStack() as stack:
        hosts = (
            start_on_faulty_disk(stack, tmp_path, directory, index, memory=ROOMY)
            for index in range(3)
        )
        (a, faulty, first), (b, _, second) = next(hosts), next(hosts)
        eventually(lambda: len(a.stats()["hosts"]) == 2)
        # They are more than a repair pulls at once.
        spilled = [Saved.put(a, 2 * MB) for _ in range(3)]
        push_to_disk(a, memory=ROOMY)
        sound = Saved.put(a, MB)
        faulty.fails_reads = lambda: fault == "fails"
        faulty.delay_s = lambda: inf if fault == "hangs" else 0
        c, _, _ = next(hosts)
        sound, *spilled = (value.hand(a, c) for value in [sound, *spilled])

        ids = [worker.id.split("-")[1].split(".")[0].replace("w", "n") for worker in (a, b)]
        second.kill()
        command("expel", ids[1], "--dead", "--node", str(tmp_path / "0"))
        eventually(lambda: c.stats().items() >= {"values": 4, "under_replicated": 3}.items(), 15)
        with pytest.raises(moorings.Unavailable):
            spilled[0].check(timeout=1)
        if end == "recovers":
            faulty.fails_reads, faulty.delay_s = lambda: False, lambda: 0
            eventually(lambda: c.stats()["under_replicated"] == 0, 20)
        first.kill()
        command("expel", ids[0], "--dead", "--node", str(tmp_path / "2"))
        sound.check()
        for value in spilled:
            is_lost = end == "dies"
            with pytest.raises(moorings.ValueLost) if is_lost else contextlib.nullcontext():
                value.check()


def test_status_counts_a_value_of_which_a_keeper_has_only_the_record(tmp_path, directory):
    with contextlib.ExitStack() as stack:
        hosts = (
            start_on_faulty_disk(stack, tmp_path, directory, index, memory=ROOMY)
            for index in range(3)
        )
        (a, faulty, first), (b, _, second) = next(hosts), next(hosts)
        eventually(lambda: len(a.stats()["hosts"]) == 2)
        spilled = Saved.put(a, 2 * MB)
        push_to_disk(a, memory=ROOMY)
        sound = Saved.put(a, MB)
        faulty.fails_reads = lambda: True
        c, _, _ = next(hosts)
        sound, spilled = (value.hand(a, c) for value in [sound, spilled])
        owner, third = id_of_node(a), ["--node", str(tmp_path / "2")]

        def sees(**counts):
            eventually(lambda: c.stats().items() >= counts.items(), 20)

        second.kill()
        command("expel", id_of_node(b), "--dead", *third)
        sees(values=2, under_replicated=1, unavailable=0, lost=0)
        first.kill()
        sees(values=2, unavailable=1, lost=0)
        command("expel", owner, "--dead", *third)
        sees(unavailable=0, lost_at_least=1)
        assert json.loads(command("ls", "--json", *third).stdout)["lost"] == [spilled.handle.id]
        spilled.handle.drop()
        sees(values=1, unavailable=0, lost_at_least=0)


@pytest.mark.slow
def test_a_checkpoint_with_no_good_copy_is_named_as_lost(spilling, connect, directory):
    cluster = spilling(2)
    a, b = map(connect, cluster.nodes)
    damaged = Saved.put(a, 2 * MB).handle
    for name in "checkpoint", "replaced":
        a.publish(name, damaged)
    push_to_disk(a, b)
    for node in cluster.nodes:
        assert disk.damage(node.pid, directory)
    sound = Saved.put(a, MB).handle
    a.publish("replaced", sound)
    with pytest.raises(moorings.ValueLost):
        damaged.fetch(timeout=20)

    def ask(*words):
        return command(*words, node=cluster.nodes[0]).stdout

    eventually(lambda: a.stats()["lost"] == 1)
    assert a.stats()["lost_names"] == 1
    assert json.loads(ask("ls", "--json"))["lost_names"] == ["checkpoint"]
    assert "it is lost" in ask("why", damaged.id)
    assert not json.loads(ask("why", damaged.id, "--json"))["stored"]
    assert json.loads(ask("why", sound.id, "--json"))["stored"]


@pytest.mark.slow
def test_status_counts_a_value_that_every_backup_lacks_while_its_owner_is_silent(
    spilling, connect, directory
):
    cluster = spilling(3, copies=3)
    a, *others = map(connect, cluster.nodes)
    value = Saved.put(a, 2 * MB)
    for other in others:
        a.send(other.id, value.handle)
    handles = [other.recv(timeout=10).body for other in others]
    push_to_disk(*others)
    with paused(cluster.nodes[0].pid):
        for node in cluster.nodes[1:]:
            assert disk.damage(node.pid, directory)
        for handle in handles:
            with pytest.raises((moorings.Timeout, moorings.Unavailable)):
                handle.fetch(timeout=0.5)
        stats = others[0].stats()
        assert (stats["damaged_copies"], stats["unavailable"]) == (2, 1)
    await_stats(a, unavailable=0, under_replicated=0)


def id_of_node(worker):
    return worker.id.split("-")[1].split(".")[0].replace("w", "n")


@pytest.mark.parametrize("end", ["dies", "recovers", "the other returns"])
def test_a_bad_disk_beside_an_absent_keeper_keeps_no_other_value_from_its_backup(
    tmp_path, directory, end
):
    with contextlib.ExitStack() as stack:
        hosts = (
            start_on_faulty_disk(stack, tmp_path, directory, index, "--expel-after=4", memory=ROOMY)
            for index in range(3)
        )
        (a, faulty, first), (b, _, second) = next(hosts), next(hosts)
        eventually(lambda: len(a.stats()["hosts"]) == 2)
        spilled = Saved.put(a, 2 * MB)
        push_to_disk(a, memory=ROOMY)
        sound = Saved.put(a, MB)
        # A handle on the third host would keep a spare copy there.
        ticket = a.dumps([sound.handle, spilled.handle])
        faulty.fails_reads = lambda: True
        c, _, _ = next(hosts)
        ids, third = [id_of_node(a), id_of_node(b)], ["--node", str(tmp_path / "2")]

        def backups():
            values = json.loads(command("ls", "--json", *third).stdout)["values"]
            return [len(value["backups"]) for value in values]

        with paused(second.pid):
            one_short = {"values": 2, "under_replicated": 1}
            eventually(lambda: ids[1] in c.stats()["absent"], 30)
            eventually(lambda: c.stats().items() >= one_short.items(), 30)
            assert ids[1] in c.stats()["absent"]
            if end != "the other returns":
                second.kill()
        if end != "dies":
            faulty.fails_reads = lambda: end != "recovers"
            whole = {"values": 2, "under_replicated": 0, "absent": {}}
            eventually(lambda: c.stats().items() >= whole.items() and backups() == [1, 1], 30)
        first.kill()
        for id in ids if end == "dies" else ids[:1]:
            command("expel", id, "--dead", *third)
        handles = c.loads(ticket, timeout=20)
        Saved(handles[0], sound.seed).check()
        with pytest.raises(moorings.ValueLost) if end == "dies" else contextlib.nullcontext():
            Saved(handles[1], spilled.seed).check()


def test_a_long_outage_of_the_whole_disk_is_not_taken_for_a_bad_block(tmp_path, directory):
    with contextlib.ExitStack() as stack:
        flags = ["--copies=1", "--expel-after=4"]
        a, faulty, _ = start_on_faulty_disk(stack, tmp_path, directory, 0, *flags)
        value = Saved.put(a, 2 * MB)
        push_to_disk(a)
        faulty.fails_reads = lambda: True
        with pytest.raises((moorings.Timeout, moorings.Unavailable)):
            value.handle.fetch(timeout=6)
        faulty.fails_reads = lambda: False
        value.check()


def test_two_brief_errors_of_one_block_are_not_taken_for_a_bad_block(tmp_path, directory):
    with contextlib.ExitStack() as stack:
        flags = ["--copies=1", "--expel-after=4"]
        a, faulty, _ = start_on_faulty_disk(stack, tmp_path, directory, 0, *flags)
        value = Saved.put(a, 2 * MB)
        push_to_disk(a)
        faulty.is_bad_block = lambda offset: offset == 0
        for pause_s in (5, 0):
            with pytest.raises((moorings.Timeout, moorings.Unavailable)):
                value.handle.fetch(timeout=1)
            # Nothing reads the block meanwhile, so it may as well be sound.
            time.sleep(pause_s)
        faulty.is_bad_block = lambda _offset: False
        value.check()


def test_a_bad_block_that_is_slow_to_fail_is_given_up_too(tmp_path, directory):
    def fails_slowly(offset):
        time.sleep(0.8 if offset == 0 else 0)
        return offset == 0

    with contextlib.ExitStack() as stack:
        flags = ["--copies=1", "--expel-after=4"]
        a, faulty, _ = start_on_faulty_disk(stack, tmp_path, directory, 0, *flags)
        doomed = a.put(noise(2 * MB))
        push_to_disk(a)
        faulty.is_bad_block = fails_slowly
        with pytest.raises(moorings.ValueLost, match="damaged"):
            doomed.fetch(timeout=40)


def test_a_backup_that_lacks_a_value_can_be_drained(tmp_path, directory):
    with contextlib.ExitStack() as stack:
        hosts = (
            start_on_faulty_disk(stack, tmp_path, directory, index, memory=ROOMY)
            for index in range(4)
        )
        (a, faulty, _), (b, _, second) = next(hosts), next(hosts)
        eventually(lambda: len(a.stats()["hosts"]) == 2)
        spilled = Saved.put(a, 2 * MB)
        push_to_disk(a, memory=ROOMY)
        sound = Saved.put(a, MB)
        faulty.fails_reads = lambda: True
        c, _, _ = next(hosts)
        second.kill()
        command("expel", id_of_node(b), "--dead", "--node", str(tmp_path / "0"))
        eventually(lambda: c.stats().items() >= {"values": 2, "under_replicated": 1}.items(), 20)
        next(hosts)
        subprocess.run([MOORINGS, "drain", "--node", tmp_path / "2"], timeout=8, check=True)
        faulty.fails_reads = lambda: False
        spilled.check()
        sound.check()


def test_a_fetch_on_a_full_host_whose_disk_hangs_comes_from_the_other_keeper(on_faulty_disks):
    (a, faulty), (b, _) = on_faulty_disks
    value = Saved.put(a, 5 * MB)
    push_to_disk(a, b)
    _full = a.create(MEMORY - MB // 2, "u1")
    faulty.delay_s = lambda: inf
    fetches = [value.handle.fetch_async() for _ in range(3)]
    assert all(map(value.matches, [fetch.result(20) for fetch in fetches]))


def test_a_full_host_goes_back_to_its_disk_if_the_other_keeper_is_no_better(on_faulty_disks):
    (a, faulty), (b, other) = on_faulty_disks
    value, asked = Saved.put(a, 5 * MB), []
    push_to_disk(a, b)
    _full = a.create(MEMORY - MB // 2, "u1")
    faulty.delay_s, other.delay_s, other.note = lambda: inf, lambda: inf, asked.append
    fetch = value.handle.fetch_async()
    eventually(lambda: asked)
    faulty.delay_s = lambda: 0
    assert value.matches(fetch.result(20))


def test_a_column_arrives_from_a_disk_that_needs_long_to_read_it_all(on_faulty_disks):
    (a, faulty), (b, other) = on_faulty_disks
    field = noise(12 * MB).reshape(-1, 4096)
    handle = a.put(field)
    push_to_disk(a, b)
    # Only the other host's disk answers, and takes longer for the whole than a silence may last.
    faulty.delay_s, other.delay_s = lambda: inf, lambda: 0.5
    assert np.array_equal(handle[:, 5], field[:, 5])


def test_a_hung_disk_keeps_no_memory_from_coming_back(on_faulty_disks):
    (a, faulty), _ = on_faulty_disks
    hung = []
    faulty.delay_s, faulty.note = lambda: inf, hung.append
    fill(a)
    assert hung
    await_stats(a, values=0, used_bytes=0)


def test_without_a_directory_the_error_names_the_flag(start, connect):
    worker = connect(start(2, memory=MEMORY).nodes[0])
    held = fill(worker)
    with pytest.raises(moorings.StoreFull, match="--spill-directory"):
        worker.put(noise(4 * MB), timeout=0.1)
    held.clear()
    await_empty(worker)


def test_a_directory_that_cannot_be_used_stops_the_node_at_once(start):
    with pytest.raises(moorings.Refused, match="can't spill to /proc/none"):
        start(1, spill_directory="/proc/none")


def test_run_passes_the_directory_on(directory):
    program = (
        "import json, moorings; w = moorings.connect();"
        "held = [w.put(bytes(1 << 20)) for _ in range(40)]; print(json.dumps(w.stats()))"
    )
    words = ["--memory", "16MiB", "--spill-directory", directory, "--"]
    done = command("run", *words, sys.executable, "-c", program)
    assert json.loads(done.stdout)["spilled_bytes"] >= 24 * MB


@pytest.mark.parametrize(("disk_bytes", "is_enough"), [(MB, False), (64 * MB, True)])
@isolated
def test_status_counts_only_the_room_that_a_disk_has(
    start, connect, tmp_path, disk_bytes, is_enough
):
    shell(f"mkdir {tmp_path}/disk; mount -t tmpfs -o size={disk_bytes} none {tmp_path}/disk")
    cluster = start(2, memory=4 * MEMORY)
    worker = connect(cluster.nodes[0])
    held = put_many(worker, 2 * MEMORY)
    small = cluster.add_node(memory=MEMORY, spill_directory=tmp_path / "disk")
    eventually(lambda: small.id in worker.stats()["hosts"])
    stats = worker.stats()
    assert stats["values"] == len(held)
    assert set(stats["irreplaceable"]) == {node.id for node in cluster.nodes[:2] if not is_enough}


@pytest.mark.parametrize(("size", "fits"), [(MEMORY // 2, True), (MEMORY + MB, False)])
def test_status_counts_no_room_on_a_host_whose_memory_is_smaller_than_a_value(
    start, connect, tmp_path, size, fits
):
    cluster = start(2, memory=4 * MEMORY)
    worker = connect(cluster.nodes[0])
    _held = [worker.put(bytes(size)), *put_many(worker, MEMORY)]
    small = cluster.add_node(memory=MEMORY, spill_directory=tmp_path / "disk")
    eventually(lambda: small.id in worker.stats()["hosts"])
    expected = {node.id for node in cluster.nodes[:2] if not fits}
    assert set(worker.stats()["irreplaceable"]) == expected


@isolated
def test_status_counts_no_room_on_a_disk_that_has_become_read_only(start, connect, tmp_path):
    shell(f"mkdir {tmp_path}/disk; mount -t tmpfs -o size={64 * MB} none {tmp_path}/disk")
    cluster = start(2, memory=4 * MEMORY)
    worker = connect(cluster.nodes[0])
    _held = put_many(worker, 2 * MEMORY)
    cluster.add_node(memory=MEMORY, spill_directory=tmp_path / "disk")
    eventually(lambda: not worker.stats()["irreplaceable"])
    shell(f"mount -o remount,bind,ro {tmp_path}/disk")
    eventually(lambda: len(worker.stats()["irreplaceable"]) == 2)
    shell(f"mount -o remount,bind,rw {tmp_path}/disk")
    eventually(lambda: not worker.stats()["irreplaceable"])
