"""Freed pages wait for the next value, and still go back in time, by the kernel's count."""

import ctypes
import subprocess
import time

import numpy as np
import psutil
import pytest

import moorings
from support import MB, WARM_POOL_BYTES, eventually, leave_out, noise, script, shared_bytes

pytestmark = pytest.mark.slow

SIZE = 96 * MB


@pytest.mark.heavy  # Beside others, its backup may stall, and the put then rightly goes to two.
def test_a_value_after_a_rest_takes_the_last_ones_pages_on_the_same_backup(start, connect):
    nodes = start(4, memory=3 * SIZE).nodes
    worker, values = connect(nodes[0]), [noise(SIZE), noise(SIZE)]

    def those_with_pages():
        return [shared_bytes(node) // SIZE for node in nodes]

    time.sleep(1)
    worker.put(values[0]).drop()
    before = those_with_pages()
    time.sleep(6)
    assert those_with_pages() == before
    with worker.put(values[1]) as handle:
        assert all(now <= then for now, then in zip(those_with_pages(), before, strict=True))
        assert np.array_equal(handle.fetch(), values[1])
    eventually(lambda: all(shared_bytes(node) <= WARM_POOL_BYTES for node in nodes))


def test_a_draft_in_warm_pages_is_all_zeros(start, connect):
    worker = connect(start(1, memory=2 * SIZE, copies=1).nodes[0])
    worker.put(np.full(SIZE, 255, np.uint8)).drop()
    eventually(lambda: worker.stats()["stored_bytes"] == 0)
    assert not worker.create(SIZE - 5, np.uint8).array.any()


def test_a_draft_that_is_sealed_into_warm_pages_has_its_bytes_and_takes_its_room_once(
    start, connect
):
    worker = connect(start(1, memory=4 * SIZE, copies=1).nodes[0])
    for size in (SIZE, SIZE - 5, SIZE // 2):
        worker.put(np.full(SIZE, 255, np.uint8)).drop()
        eventually(lambda: worker.stats()["used_bytes"] == 0)
        draft, expected = worker.create(size, np.uint8), noise(size)
        draft.array[:] = expected
        with draft.seal() as handle:
            assert np.array_equal(handle.fetch(), expected) and np.array_equal(
                draft.array, expected
            )
            assert size <= worker.stats()["used_bytes"] < size + MB
        del draft


@pytest.mark.parametrize("size", [MB, 3 * MB + 1, 17 * MB + 1])
def test_a_backup_that_follows_a_seal_has_all_its_bytes(start, connect, size):
    owner, backup = start(2, memory=SIZE).nodes
    worker, reader = connect(owner), connect(backup)
    worker.put(noise(size)).drop()
    eventually(lambda: worker.stats()["used_bytes"] == 0)
    draft, expected = worker.create(size, np.uint8), noise(size)
    draft.array[:] = expected
    worker.send(reader.id, draft.seal())
    handle = reader.recv(timeout=60).body
    owner.kill()
    assert np.array_equal(handle.fetch(timeout=60), expected)


def test_a_large_draft_cannot_be_changed_once_it_is_sealed(start, connect):
    worker = connect(start(1, memory=2 * SIZE, copies=1).nodes[0])
    draft, expected = worker.create(SIZE, np.uint8), noise(SIZE)
    older_view = draft.array[:]
    older_view[:] = expected
    with draft.seal() as handle:
        assert np.array_equal(older_view, expected)
        older_view[:] = 0
        assert np.array_equal(handle.fetch(), expected) and not older_view.any()


def test_nothing_stays_writable_after_a_put(start, connect):
    worker = connect(start(1, memory=2 * SIZE, copies=1).nodes[0])
    handles = [worker.put(noise(size)) for size in (100, 5000, MB + 1, SIZE + 1)]
    maps = psutil.Process().memory_maps(grouped=False)
    shared = [m.addr.split("-") for m in maps if "moorings-arena" in m.path and m.perms[3] == "s"]
    assert shared
    # A protection key does not show in the permissions. Where a write would fault, a read fails.
    with open("/dev/zero", "rb", buffering=0) as zeros:
        for first, _ in shared:
            with pytest.raises(OSError, match="Bad address"):
                zeros.readinto((ctypes.c_char * 1).from_address(int(first, 16)))
    del handles


def test_a_reserve_is_there_at_once_and_stays_with_no_thread_to_watch_it(start, connect):
    (node,) = start(1, memory=4 * SIZE, reserve=SIZE, copies=1).nodes
    assert SIZE <= shared_bytes(node) <= SIZE + WARM_POOL_BYTES
    connect(node).put(noise(2 * SIZE)).drop()
    eventually(lambda: shared_bytes(node) <= SIZE + WARM_POOL_BYTES)
    threads = [psutil.Process(thread.id) for thread in psutil.Process(node.pid).threads()]
    (reclaimer,) = [thread for thread in threads if thread.name() == "reclaimer"]
    time.sleep(2)
    wakings = reclaimer.num_ctx_switches()
    time.sleep(10)
    assert shared_bytes(node) >= SIZE and reclaimer.num_ctx_switches() == wakings


def test_a_reserve_beyond_the_memory_is_refused():
    with pytest.raises(moorings.Error, match="lower --reserve"):
        moorings.LocalCluster(1, memory=SIZE, reserve=2 * SIZE)


SHORT_HOST = """
    import os, subprocess, sys, time, numpy as np, moorings
    meminfo, size = sys.argv[1], int(sys.argv[2])
    if len(sys.argv) == 3:
        words = ["unshare", "--map-root-user", "--mount", *sys.orig_argv, "inside"]
        os.execvp(words[0], words)
    subprocess.run(["mount", "--bind", meminfo, "/proc/meminfo"], check=True)
    with moorings.LocalCluster(1, memory=2 * size, copies=1) as cluster:
        moorings.connect(cluster.nodes[0].address).put(np.ones(size, np.uint8)).drop()
        print(cluster.nodes[0].pid)
        sys.stdin.readline()
"""


def test_warm_pages_go_at_once_when_the_host_says_that_it_is_short(tmp_path):
    if subprocess.run(["unshare", "--map-root-user", "--mount", "true"]).returncode:
        leave_out("needs user namespaces")
    meminfo = tmp_path / "meminfo"
    meminfo.write_text("MemTotal: 100000000 kB\nMemAvailable: 50000000 kB\n")
    with script(SHORT_HOST, meminfo, SIZE) as host:
        node = psutil.Process(int(host.stdout.readline()))
        time.sleep(2)
        assert shared_bytes(node) >= SIZE
        meminfo.write_text("MemTotal: 100000000 kB\nMemAvailable: 5000000 kB\n")
        eventually(lambda: shared_bytes(node) <= WARM_POOL_BYTES, 2)
