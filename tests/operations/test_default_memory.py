"""A node that is given no --memory stays within the limit that its default came from."""

import contextlib
import subprocess
import sys

import numpy as np
import pytest

import moorings
from support import MB, MOORINGS, await_stats, leave_out, noise, shared_bytes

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
