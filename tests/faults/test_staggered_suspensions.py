"""No call fails because a job's hosts are suspended some seconds apart."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import moorings
from support.faults import paused


@pytest.mark.xfail(strict=False, raises=moorings.Unavailable, reason="bug 3210")
def test_a_lookup_outlasts_a_log_that_is_suspended_13_s_before_its_host(cluster, a):
    a.publish("day", 7)
    with ThreadPoolExecutor(1) as pool, paused(cluster.arbiter.pid):
        looking = pool.submit(a.lookup, "day")
        time.sleep(13)
        with paused(*(node.pid for node in cluster.nodes)):
            time.sleep(1)
    assert looking.result() == 7
