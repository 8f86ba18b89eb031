"""A spill disk that has died for good, or on which one block hangs."""

import contextlib
import subprocess
import threading
import time
from math import inf

import numpy as np
import pytest

import moorings
from moorings_check.disk import Disk
from support import MB, MOORINGS, demand, eventually

MEMORY = 8 * MB
EXPEL_AFTER = 4


@pytest.fixture
def cluster(start):
    return start(1, memory=256 * MB, expel_after=EXPEL_AFTER)


@pytest.fixture
def disk(tmp_path):
    return Disk(tmp_path / "spills")


@pytest.fixture
def spiller(cluster, disk):
    """A worker on a second host, which is small and has that disk."""
    address = f"{cluster.directory}/small.sock"
    words = [MOORINGS, "node", "--listen=127.0.0.1:0", f"--socket={address}", f"--memory={MEMORY}"]
    words += [f"--join={cluster.join}", f"--secret-file={cluster.secret_file}"]
    words += [f"--spill-directory={disk.directory}", f"--expel-after={EXPEL_AFTER}"]
    threading.Thread(target=disk.serve, daemon=True).start()
    with contextlib.ExitStack() as stack:
        node = subprocess.Popen(words, stdout=subprocess.PIPE, preexec_fn=disk.enter)
        stack.enter_context(node)
        stack.callback(setattr, disk, "delay_s", lambda: 0)
        stack.callback(node.kill)
        assert node.stdout.readline()
        worker = stack.enter_context(moorings.connect(address))
        eventually(lambda: len(worker.stats()["hosts"]) == 2)
        yield worker


@pytest.fixture
def fields(spiller, a):
    """The small host's handles to twice its memory, all of which it backs up."""
    eventually(lambda: len(a.stats()["hosts"]) == 2)
    a.publish("fields", [a.put(np.full(MB, n, "u1")) for n in range(2 * MEMORY // MB)])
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


def test_the_copies_on_a_dead_disk_are_made_again_elsewhere(cluster, connect, disk, fields):
    handles = connect(cluster.add_node()).lookup("fields")
    disk.fails_reads = disk.is_full = lambda: True
    for number, handle in enumerate(fields):
        arrives(number, handle, 0.4)
    time.sleep(2 * EXPEL_AFTER)
    cluster.nodes[0].restart(repaired=False)
    demand_all(enumerate(handles))


@pytest.mark.slow
@pytest.mark.parametrize(("role", "fault"), [("owner", "fails"), ("backup", "hangs")])
def test_a_bad_disk_that_nobody_reads_is_replaced(cluster, connect, disk, spiller, a, role, fault):
    putter = spiller if role == "owner" else a
    putter.publish("fields", [putter.put(np.full(MB, n, "u1")) for n in range(2 * MEMORY // MB)])
    handles = connect(cluster.add_node()).lookup("fields")
    assert a.stats()["spilled_bytes"]
    disk.fails_reads = lambda: fault == "fails"
    disk.delay_s = lambda: inf if fault == "hangs" else 0
    eventually(lambda: a.stats()["spilled_bytes"] == 0, 30)
    cluster.nodes[0].kill()
    demand_all(enumerate(handles))


@pytest.mark.slow
def test_copies_do_not_count_during_an_outage_of_their_disk(a, disk, fields):
    disk.fails_reads = lambda: True
    eventually(lambda: a.stats()["under_replicated"] >= a.stats()["spilled_bytes"] // MB > 0, 20)
    disk.fails_reads = lambda: False
    eventually(lambda: a.stats()["under_replicated"] == 0, 20)
    demand_all(enumerate(fields))


def test_a_host_with_a_dead_disk_fetches_from_the_other_keeper(disk, fields):
    disk.fails_reads = disk.is_full = lambda: True
    demand_all(enumerate(fields))


def test_a_hung_block_holds_up_only_its_own_value(cluster, disk, spiller):
    handles = []
    for number in range(3):
        handles.append(spiller.put(np.full(MB, number, "u1")))
        spiller.create(MEMORY - MB // 2, "u1")
    cluster.nodes[0].kill()

    # The disk asks about a read's offset and then its delay, and goes on asking in a new thread.
    call = threading.local()
    disk.is_full = lambda: setattr(call, "hangs", False)
    disk.is_bad_block = lambda offset: setattr(call, "hangs", offset == 0)
    disk.delay_s = lambda: inf if getattr(call, "hangs", True) else 0
    for _ in range(6):
        assert not arrives(0, handles[0], 0.5)
        time.sleep(0.1)
    demand_all(enumerate(handles[1:], 1))
