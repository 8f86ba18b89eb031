"""A node stays within its memory, and gives back the pages that it has freed."""

import concurrent.futures
import contextlib
import ctypes
import subprocess
import sys
import threading
import time

import numpy as np
import psutil
import pytest

import moorings
from support import (
    MB,
    MOORINGS,
    WARM_POOL_BYTES,
    await_stats,
    eventually,
    leave_out,
    noise,
    script,
    shared_bytes,
)
from support.open_bugs import begin, must_not_raise

LIMIT = 256 * MB


@pytest.fixture
def scene(start, connect):
    """A node in a job of LIMIT bytes, a worker of its own, and one on a larger host."""
    cluster = start(1, memory=512 * MB, copies=1)
    address = cluster.directory / "job.sock"
    words = [MOORINGS, "node", "--listen=127.0.0.1:0", f"--join={cluster.join}", "--no-backups"]
    words += [f"--secret-file={cluster.secret_file}", f"--socket={address}"]
    with contextlib.ExitStack() as stack:
        node = subprocess.Popen([*words, f"--job-memory={LIMIT}"], stdout=subprocess.PIPE)
        stack.enter_context(node)
        stack.callback(node.kill)
        node.stdout.readline()
        yield node, stack.enter_context(moorings.connect(address)), connect(cluster.nodes[0])


def from_afar(worker, other, size):
    return worker.loads(other.dumps(other.put(noise(size, 1))))


DEFAULT_STORE = """
import sys, moorings
with moorings.LocalCluster(hosts=1, copies=1) as cluster:
    print(moorings.connect(cluster.nodes[0].address).stats()["memory_bytes"])
"""


def test_the_default_leaves_out_the_hosts_pool_of_huge_pages(tmp_path):
    unshare = ["unshare", "--map-root-user", "--mount"]
    if subprocess.run([*unshare, "true"]).returncode:
        leave_out("needs user namespaces")
    meminfo = tmp_path / "meminfo"
    meminfo.write_text("MemTotal: 4194304 kB\nMemAvailable: 1000000 kB\nHugetlb: 3145728 kB\n")
    bind = ["sh", "-c", 'mount --bind "$0" /proc/meminfo && exec "$@"', meminfo]
    words = [*unshare, *bind, sys.executable, "-c", DEFAULT_STORE]
    assert 0 < int(subprocess.check_output(words)) <= 512 << 20


def test_a_fetch_that_would_pass_the_limit_waits_for_room(scene):
    node, worker, other = scene
    own = worker.put(noise(125 * MB))
    small, large = from_afar(worker, other, 30 * MB).fetch(), from_afar(worker, other, 125 * MB)
    with pytest.raises(moorings.StoreFull):
        large.fetch(timeout=2)
    assert shared_bytes(node) < 0.8 * LIMIT
    own.drop()
    assert np.array_equal(large.fetch()[: small.size], small)
    assert shared_bytes(node) < 0.8 * LIMIT


def test_warm_pages_make_way_for_a_put_that_fits(scene):
    node, worker, _ = scene
    pairs = [(worker.put(noise(11 * MB)), worker.put(noise(MB))) for _ in range(10)]
    for large, _ in pairs:
        large.drop()
    await_stats(worker, values=10)
    worker.put(noise(110 * MB), timeout=6)
    assert shared_bytes(node) < 0.8 * LIMIT


# Two hosts that are given no --memory, and back each other up.


@pytest.fixture
def workers(start):
    cluster, workers = start(2, memory=16 * MB), []
    with contextlib.ExitStack() as stack:
        for number in 20, 21:
            socket = cluster.directory / f"job-{number}.sock"
            words = [MOORINGS, "node", f"--listen=127.0.0.{number}:0", f"--join={cluster.join}"]
            words += [f"--secret-file={cluster.secret_file}", f"--socket={socket}"]
            node = subprocess.Popen([*words, f"--job-memory={256 * MB}"], stdout=subprocess.PIPE)
            stack.enter_context(node)
            stack.callback(node.kill)
            node.stdout.readline()
            workers.append(stack.enter_context(moorings.connect(socket)))
        for node in cluster.nodes:
            node.kill()
        yield workers


def in_steps(workers, steps, put):
    """Gives what each step's puts gave. They have to overlap."""
    together = threading.Barrier(2)

    def step(worker):
        together.wait()
        return put(worker)

    with concurrent.futures.ThreadPoolExecutor() as pool:
        return [list(pool.map(step, workers)) for _ in range(steps)]


@pytest.mark.parametrize(("asynchronous", "steps"), [([], 20), ([0], 3), ([1], 3)])
def test_two_hosts_on_default_memory_do_not_wait_for_each_other(workers, asynchronous, steps):
    def put_and_drop(worker):
        if workers.index(worker) in asynchronous:
            worker.put_async(bytes(100 * MB)).result().drop()
        else:
            worker.put(bytes(100 * MB), timeout=12).drop()

    in_steps(workers, steps, put_and_drop)


def test_of_two_puts_that_cannot_give_way_one_fails_at_once_and_the_other_is_saved(workers):
    def is_saved(worker):
        try:
            # A put that only waits for room fails after 20 s.
            worker.put_async(bytes(100 * MB)).result(timeout=12).drop()
        except moorings.StoreFull:
            return False
        return True

    assert all(map(any, in_steps(workers, 20, is_saved)))


# Fetches on a full host that is given no --memory, while a long message waits for room there.
@pytest.mark.slow
def test_a_message_that_waits_for_room_keeps_no_small_fetch_out(start, connect):
    cluster = start(2, memory="256MiB")
    sender, socket = connect(cluster.nodes[0]), cluster.directory / "job.sock"
    handles = [sender.put(bytes(size)) for size in (33 * MB, 33 * MB, 100)]
    words = [MOORINGS, "node", "--listen=127.0.0.20:0", f"--join={cluster.join}"]
    words += [f"--secret-file={cluster.secret_file}", f"--socket={socket}"]
    with contextlib.ExitStack() as stack:
        node = subprocess.Popen([*words, f"--job-memory={128 * MB}"], stdout=subprocess.PIPE)
        stack.enter_context(node)
        stack.callback(node.kill)
        node.stdout.readline()
        reader, other = (stack.enter_context(moorings.connect(socket)) for _ in range(2))
        sender.send(reader.id, handles)
        *large, small = reader.recv(timeout=10).body
        _kept = reader.fetch_many(large)
        begin(sender.send, other.id, bytes(40 * MB))
        with contextlib.suppress(moorings.Timeout):
            other.recv(timeout=1)
        with must_not_raise(moorings.StoreFull):
            small.fetch(timeout=8)


# Freed pages wait for the next value, and still go back in time, by the kernel's count.

SIZE = 96 * MB


@pytest.mark.slow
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


@pytest.mark.slow
def test_a_draft_in_warm_pages_is_all_zeros(start, connect):
    worker = connect(start(1, memory=2 * SIZE, copies=1).nodes[0])
    worker.put(np.full(SIZE, 255, np.uint8)).drop()
    eventually(lambda: worker.stats()["stored_bytes"] == 0)
    assert not worker.create(SIZE - 5, np.uint8).array.any()


@pytest.mark.slow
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


@pytest.mark.slow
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


@pytest.mark.slow
def test_a_large_draft_cannot_be_changed_once_it_is_sealed(start, connect):
    worker = connect(start(1, memory=2 * SIZE, copies=1).nodes[0])
    draft, expected = worker.create(SIZE, np.uint8), noise(SIZE)
    older_view = draft.array[:]
    older_view[:] = expected
    with draft.seal() as handle:
        assert np.array_equal(older_view, expected)
        older_view[:] = 0
        assert np.array_equal(handle.fetch(), expected) and not older_view.any()


@pytest.mark.slow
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


@pytest.mark.slow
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


@pytest.mark.slow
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


@pytest.mark.slow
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
