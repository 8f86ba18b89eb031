"""Long messages to a host whose store is full of values that are in use."""

import time

import numpy as np
import pytest

import moorings
from support import MB, SETTLE_SECONDS, WrongAnswer
from support.open_bugs import begin, must_not_raise


@pytest.mark.slow
@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 6287")
def test_a_body_that_waits_for_room_holds_up_no_shorter_one_from_its_host(start, connect):
    cluster = start(2, memory="256MiB")
    root = connect(cluster.add_node(memory="64MiB"))
    large, small = connect(cluster.nodes[0]), connect(cluster.nodes[0])
    for _ in range(3):
        large.send(root.id, large.put(np.ones(28 * MB, "u1")))
    with must_not_raise(moorings.StoreFull):
        in_use = [root.recv(timeout=60).body.fetch() for _ in range(3)]
    first = begin(large.send, root.id, bytes(40 * MB))
    time.sleep(SETTLE_SECONDS)  # So that it is ahead. Otherwise this test passes.
    with must_not_raise(moorings.Timeout, moorings.StoreFull):
        small.send(root.id, bytes(100_000), timeout=10)
    del in_use
    first.exception(60)
