"""A put that takes seconds, and loses its backup in the middle."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from support import MB, WARM_POOL_BYTES, eventually, script, shared_bytes
from support.faults import paused

pytestmark = pytest.mark.slow

SIZE = 700 * MB  # A slow link would be allowed 28 s for it.


@pytest.mark.parametrize("fault", ["killed", "paused"])
def test_it_goes_round_a_backup_to_which_it_had_nothing_more_to_say(start, connect, fault):
    cluster = start(3, memory=3 * SIZE)
    owner, *others = cluster.nodes
    worker, data = connect(owner), np.arange(SIZE // 8)
    time.sleep(1)
    with ThreadPoolExecutor() as pool, contextlib.ExitStack() as stack:
        put = pool.submit(worker.put, data)
        while not (filling := [node for node in others if shared_bytes(node) > SIZE // 3]):
            assert not put.done()
            time.sleep(0.002)
        if fault == "killed":
            filling[0].kill()
        else:
            stack.enter_context(paused(filling[0].pid))
        with put.result(timeout=20) as handle:
            assert np.array_equal(handle.fetch(), data)


def await_backup(others):
    """The node that has begun to pull, and the one that has not."""
    while not any(shared_bytes(node) > SIZE // 10 for node in others):
        time.sleep(0.002)
    return sorted(others, key=shared_bytes, reverse=True)


def test_it_tries_another_backup_within_a_second_of_a_pause(start, connect):
    owner, *others = start(3, memory=3 * SIZE).nodes
    worker, data = connect(owner), np.arange(SIZE // 8)
    time.sleep(1)
    with ThreadPoolExecutor() as pool:
        put = pool.submit(worker.put, data)
        backup, spare = await_backup(others)
        with paused(backup.pid):
            eventually(lambda: shared_bytes(spare) > WARM_POOL_BYTES, 1)
            with put.result(timeout=20) as handle:
                assert np.array_equal(handle.fetch(), data)


WRITER = """
    import sys, numpy as np, moorings
    worker = moorings.connect(sys.argv[1])
    handle = worker.put(np.arange(int(sys.argv[2]) // 8))
    print("saved")
    sys.stdin.readline()
"""


def test_it_does_not_blame_the_backup_for_a_writer_that_is_held_up(start):
    owner, *others = start(3, memory=3 * SIZE).nodes
    time.sleep(1)
    with script(WRITER, owner.address, SIZE) as writer:
        while shared_bytes(owner) < SIZE // 10:
            time.sleep(0.002)
        with paused(writer.pid):
            _, spare = await_backup(others)
            deadline = time.monotonic() + 6
            while time.monotonic() < deadline:
                assert shared_bytes(owner) < SIZE and shared_bytes(spare) <= WARM_POOL_BYTES
                time.sleep(0.05)
        assert writer.stdout.readline() == "saved\n"
