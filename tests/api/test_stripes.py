"""Long values, which several threads copy in and several connections carry."""

import contextlib
import time

import numpy as np
import pytest

from support import MB, WARM_POOL_BYTES, await_empty, noise, script, shared_bytes
from support.faults import keepers, paused

SIZE = 400 * MB
polling_or_not = pytest.mark.parametrize("poll", [False, True], ids=["sleeping", "polling"])


@pytest.mark.parametrize("aim", [{}, {"to": "b"}], ids=["plain", "aimed"])
def test_values_that_end_anywhere_in_a_stripe_arrive_whole_on_every_host(a, b, c, aim):
    for size in [4 * MB, 4 * MB + 1, 6 * MB, 8 * MB - 1, 8 * MB + 1, 16 * MB + 5, 35 * MB + 77]:
        data = noise(size)
        # The parts of a pickle end in the middle of pieces.
        for value in data, [data[: size // 3], data[size // 3 :]]:
            with a.put(value, **aim) as handle:
                for name, worker in ("a", a), ("b", b), ("c", c):
                    a.send(name, handle)
                    with worker.recv(timeout=30).body as theirs:
                        if value is data:
                            assert np.array_equal(theirs[MB:-7], data[MB:-7])
                        found = theirs.fetch()
                        assert np.array_equal(found if value is data else np.hstack(found), data)


@contextlib.contextmanager
def struck(node, fault):
    if fault == "killed":
        node.kill()
    with paused(node.pid) if fault == "paused" else contextlib.nullcontext():
        yield


@polling_or_not
@pytest.mark.parametrize("fault", ["killed", "paused"])
@pytest.mark.parametrize("victim", ["owner", "backup", "puller"])
def test_a_fetch_outlasts_a_fault_in_the_middle_of_its_stripes(start, connect, victim, fault, poll):
    cluster, data = start(3, memory=3 * SIZE, poll=poll), noise(SIZE)
    producer = connect(cluster.nodes[0])
    handle = producer.put(data)
    owner, backup = keepers(handle, cluster)
    (puller,) = set(cluster.nodes) - {owner, backup}
    consumer = connect(puller, "consumer")
    producer.send("consumer", handle)
    theirs = consumer.recv(timeout=30).body
    fetch = theirs.fetch_async()
    while shared_bytes(puller) < 2 * WARM_POOL_BYTES and not fetch.done():
        time.sleep(0.001)
    with struck({"owner": owner, "backup": backup, "puller": puller}[victim], fault):
        if victim == "puller":
            # Its stripes must not keep the keepers from serving each other.
            other = connect(backup, "other")
            producer.send("other", producer.put(data[: 16 * MB], timeout=60))
            assert np.array_equal(other.recv(timeout=30).body.fetch(), data[: 16 * MB])
        else:
            fetch.result(timeout=60)
    if (victim, fault) != ("puller", "killed"):
        assert np.array_equal(fetch.result(timeout=60), data)


WRITER = """
    import sys, numpy as np, moorings
    handle = moorings.connect(sys.argv[1]).put(np.arange(int(sys.argv[2]) // 8))
    sys.stdin.readline()
"""


def test_a_writer_that_dies_in_the_middle_of_its_stripes_leaves_nothing(start, connect):
    owner, backup = start(2, memory=3 * SIZE).nodes
    with script(WRITER, owner.address, SIZE) as writer:
        while shared_bytes(owner) < 2 * WARM_POOL_BYTES:
            assert writer.poll() is None
            time.sleep(0.001)
    await_empty(connect(backup))


def test_a_writer_that_is_bound_to_one_core_fills_every_stripe(cluster, b):
    source = """
        import os, sys, numpy as np, moorings
        os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
        worker = moorings.connect(sys.argv[1])
        worker.send("b", worker.put(np.arange(5_000_001)))
        sys.stdin.readline()
    """
    with script(source, cluster.nodes[0].address):
        assert np.array_equal(b.recv(timeout=60).body.fetch(), np.arange(5_000_001))
