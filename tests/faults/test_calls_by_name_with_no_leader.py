"""Calls that name a worker, while the log has no leader for longer than `expel_after`."""

import time

import pytest

import moorings
from support.faults import paused
from support.open_bugs import begin, must_not_raise


@pytest.mark.slow
def test_calls_by_name_wait_for_a_leader_for_as_long_as_they_may(start, connect):
    cluster = start(2, expel_after=4)
    a, b = map(connect, cluster.nodes, "ab")
    with paused(cluster.arbiter.pid):
        time.sleep(1.5)
        receiving = begin(lambda: b.recv(sender="a"))
        sending = begin(lambda: a.send("b", "swell", timeout=60))
        time.sleep(6)
    with must_not_raise(moorings.Unavailable):
        sending.result(10)
        assert receiving.result(10).body == "swell"
