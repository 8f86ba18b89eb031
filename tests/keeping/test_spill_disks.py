"""A spill disk that is full, slow, bad or used for other things."""

import contextlib
import json
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from math import inf
from pathlib import Path

import numpy as np
import pytest

import moorings
from keeping.spill_scenes import MEMORY, push_to_disk, put_many
from keeping.spill_scenes import directory as directory
from keeping.spill_scenes import spilling as spilling
from moorings_check import disk
from moorings_check.disk import Disk
from support import (
    MB,
    MOORINGS,
    arbiter,
    await_empty,
    await_stats,
    command,
    demand,
    eventually,
    noise,
    takes,
)
from support.faults import Saved, fill, paused, until_full
from support.network import isolated, shell
from support.open_bugs import must_not_raise

# Large enough for a few values to share a group.
ROOMY = 128 * MB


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


# What else happens on the disk that a node spills to.

EXPEL_AFTER = 3


def small_disk(path):
    path.mkdir()
    shell(f"mount -t tmpfs -o size=8m none {path}")
    return path


def fill_with_values(worker):
    """They take one block each."""
    return until_full(lambda _: worker.put(bytes(4000), timeout=1))


def use_a_full_disk(monkeypatch, has_another_writer):
    disk = small_disk(Path("/run/disk"))
    monkeypatch.setattr(tempfile, "tempdir", str(disk))
    settings = {"memory": 4 * MB, "carry_limit": 0, "expel_after": EXPEL_AFTER}
    with moorings.LocalCluster(1, copies=1, spill_directory=disk, **settings) as cluster:
        worker = moorings.connect(cluster.nodes[0].address)
        held = fill_with_values(worker)
        assert MB // 4 < shutil.disk_usage(disk).free < MB
        if has_another_writer:
            with open(disk / "output", "wb", buffering=0) as output:
                for _ in range(300):
                    with contextlib.suppress(OSError):
                        output.write(bytes(4096))
                    time.sleep(0.001)
        time.sleep(EXPEL_AFTER + 1)
        assert held[-1].fetch(timeout=3) == bytes(4000)
        with pytest.raises(moorings.StoreFull, match="No space left"):
            worker.put(bytes(MB), timeout=1)


@isolated
def test_spilling_leaves_room_for_other_files_on_the_same_disk(tmp_path, monkeypatch):
    use_a_full_disk(monkeypatch, has_another_writer=False)


@isolated
def test_a_local_cluster_goes_on_though_another_program_fills_its_disk(tmp_path, monkeypatch):
    use_a_full_disk(monkeypatch, has_another_writer=True)


def test_a_directory_that_was_tidied_away_is_made_again(start, connect, tmp_path):
    directory = tmp_path / "job" / "spill"
    worker = connect(start(1, copies=1, memory=4 * MB, spill_directory=directory).nodes[0])
    directory.rmdir()
    directory.parent.rmdir()
    held = [worker.put(bytes([index]) * MB, timeout=5) for index in range(12)]
    assert all(handle.fetch() == bytes([index]) * MB for index, handle in enumerate(held))


def test_a_directory_that_was_named_by_a_link_is_made_again(start, connect, tmp_path):
    directory, link = tmp_path / "spill", tmp_path / "link"
    directory.mkdir()
    link.symlink_to(directory)
    worker = connect(start(1, copies=1, memory=4 * MB, spill_directory=link).nodes[0])
    directory.rmdir()
    held = [worker.put(bytes([index]) * MB, timeout=5) for index in range(12)]
    assert all(handle.fetch() == bytes([index]) * MB for index, handle in enumerate(held))


@isolated
def test_no_directory_is_made_on_the_disk_beneath_one_that_was_unmounted(tmp_path):
    directory = small_disk(tmp_path / "disk") / "spill"
    with moorings.LocalCluster(1, copies=1, memory=4 * MB, spill_directory=directory) as cluster:
        shell(f"umount {directory.parent}")
        worker = moorings.connect(cluster.nodes[0].address)
        with pytest.raises(moorings.StoreFull, match="No such file"):
            _held = [worker.put(bytes(MB), timeout=1) for _ in range(12)]
        assert not directory.exists()


# A spill disk that has died for good, or on which one block hangs.

SMALL_MEMORY = 8 * MB
EXPEL_AFTER_ON_FAILED_DISKS = 4


@pytest.fixture
def cluster(start):
    return start(1, memory=256 * MB, expel_after=EXPEL_AFTER_ON_FAILED_DISKS)


@pytest.fixture
def failing_disk(tmp_path):
    return Disk(tmp_path / "spills")


@pytest.fixture
def spiller(cluster, failing_disk):
    """A worker on a second host, which is small and has that disk."""
    address = f"{cluster.directory}/small.sock"
    words = [
        MOORINGS,
        "node",
        "--listen=127.0.0.1:0",
        f"--socket={address}",
        f"--memory={SMALL_MEMORY}",
    ]
    words += [f"--join={cluster.join}", f"--secret-file={cluster.secret_file}"]
    words += [
        f"--spill-directory={failing_disk.directory}",
        f"--expel-after={EXPEL_AFTER_ON_FAILED_DISKS}",
    ]
    threading.Thread(target=failing_disk.serve, daemon=True).start()
    with contextlib.ExitStack() as stack:
        node = subprocess.Popen(words, stdout=subprocess.PIPE, preexec_fn=failing_disk.enter)
        stack.enter_context(node)
        stack.callback(setattr, failing_disk, "delay_s", lambda: 0)
        stack.callback(node.kill)
        assert node.stdout.readline()
        worker = stack.enter_context(moorings.connect(address))
        eventually(lambda: len(worker.stats()["hosts"]) == 2)
        yield worker


@pytest.fixture
def fields(spiller, a):
    """The small host's handles to twice its memory, all of which it backs up."""
    eventually(lambda: len(a.stats()["hosts"]) == 2)
    a.publish("fields", [a.put(np.full(MB, n, "u1")) for n in range(2 * SMALL_MEMORY // MB)])
    return spiller.lookup("fields")


def arrives(number, handle, timeout):
    try:
        assert (handle.fetch(timeout=timeout) == number).all()
    except (moorings.StoreFull, moorings.Timeout, moorings.Unavailable, moorings.ValueLost):
        return False
    return True


def demand_all(numbered):
    for number, handle in numbered:
        demand(arrives(number, handle, 4), f"value {number} can't be fetched")


def test_the_copies_on_a_dead_disk_are_made_again_elsewhere(cluster, connect, failing_disk, fields):
    handles = connect(cluster.add_node()).lookup("fields")
    failing_disk.fails_reads = failing_disk.is_full = lambda: True
    for number, handle in enumerate(fields):
        arrives(number, handle, 0.4)
    time.sleep(2 * EXPEL_AFTER_ON_FAILED_DISKS)
    cluster.nodes[0].restart(repaired=False)
    demand_all(enumerate(handles))


@pytest.mark.slow
@pytest.mark.parametrize(("role", "fault"), [("owner", "fails"), ("backup", "hangs")])
def test_a_bad_disk_that_nobody_reads_is_replaced(
    cluster, connect, failing_disk, spiller, a, role, fault
):
    putter = spiller if role == "owner" else a
    putter.publish(
        "fields", [putter.put(np.full(MB, n, "u1")) for n in range(2 * SMALL_MEMORY // MB)]
    )
    handles = connect(cluster.add_node()).lookup("fields")
    assert a.stats()["spilled_bytes"]
    failing_disk.fails_reads = lambda: fault == "fails"
    failing_disk.delay_s = lambda: inf if fault == "hangs" else 0
    eventually(lambda: a.stats()["spilled_bytes"] == 0, 30)
    cluster.nodes[0].kill()
    demand_all(enumerate(handles))


@pytest.mark.slow
def test_copies_do_not_count_during_an_outage_of_their_disk(a, failing_disk, fields):
    failing_disk.fails_reads = lambda: True
    eventually(lambda: a.stats()["under_replicated"] >= a.stats()["spilled_bytes"] // MB > 0, 20)
    failing_disk.fails_reads = lambda: False
    eventually(lambda: a.stats()["under_replicated"] == 0, 20)
    demand_all(enumerate(fields))


def test_a_host_with_a_dead_disk_fetches_from_the_other_keeper(failing_disk, fields):
    failing_disk.fails_reads = failing_disk.is_full = lambda: True
    demand_all(enumerate(fields))


def test_a_hung_block_holds_up_only_its_own_value(cluster, failing_disk, spiller):
    handles = []
    for number in range(3):
        handles.append(spiller.put(np.full(MB, number, "u1")))
        spiller.create(SMALL_MEMORY - MB // 2, "u1")
    cluster.nodes[0].kill()

    # The disk asks about a read's offset and then its delay, and goes on asking in a new thread.
    call = threading.local()
    failing_disk.is_full = lambda: setattr(call, "hangs", False)
    failing_disk.is_bad_block = lambda offset: setattr(call, "hangs", offset == 0)
    failing_disk.delay_s = lambda: inf if getattr(call, "hangs", True) else 0
    for _ in range(6):
        assert not arrives(0, handles[0], 0.5)
        time.sleep(0.1)
    demand_all(enumerate(handles[1:], 1))


# A block of a spill disk that fails for a while, when no program reads it.
@pytest.mark.slow
def test_a_last_copy_that_nobody_needs_outlasts_a_read_error(start, tmp_path):
    cluster = start(1, memory=64 * MB, expel_after=4, copies=1)
    disk, address = Disk(tmp_path / "spills"), f"{cluster.directory}/small.sock"
    words = [MOORINGS, "node", "--listen=127.0.0.1:0", f"--socket={address}", "--memory=8MiB"]
    words += [f"--join={cluster.join}", f"--secret-file={cluster.secret_file}"]
    words += [f"--spill-directory={disk.directory}", "--expel-after=4", "--copies=1"]
    threading.Thread(target=disk.serve, daemon=True).start()
    with subprocess.Popen(words, stdout=subprocess.PIPE, preexec_fn=disk.enter) as node:
        try:
            assert node.stdout.readline()
            with moorings.connect(address) as worker:
                handles = [worker.put(bytes(MB)) for _ in range(16)]
                disk.is_bad_block = lambda offset: offset == 0
                time.sleep(13)
                disk.is_bad_block = lambda _: False
                with must_not_raise(moorings.ValueLost):
                    assert all(handle.fetch() == bytes(MB) for handle in handles)
        finally:
            node.kill()
