"""A put that takes seconds, and loses its backup in the middle."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from faults import paused
from support import MB, shared_bytes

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
