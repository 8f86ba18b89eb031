"""A suspension does not count towards a take-over's wait for the leader."""

import time
from concurrent.futures import ThreadPoolExecutor

import moorings
from support.faults import paused


def test_a_take_over_outlasts_a_suspension(start):
    cluster = start(2)
    address = cluster.nodes[0].address
    with ThreadPoolExecutor(1) as pool, paused(cluster.arbiter.pid):
        taking = pool.submit(moorings.connect, address, name="member", replace=True)
        time.sleep(3)
        with paused(*(node.pid for node in cluster.nodes)):
            time.sleep(8)
        time.sleep(1)
    taking.result().close()
