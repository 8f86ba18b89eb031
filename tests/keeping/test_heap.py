"""What a node takes outside its store has a bound, and comes back."""

import contextlib
import re
import time
from concurrent.futures import wait
from pathlib import Path

import numpy as np
import pytest

import moorings
from support import MB, RECLAIM_SECONDS, WARM_POOL_BYTES, WrongAnswer, demand
from support.faults import paused
from support.open_bugs import demand_soon


def heap(node):
    return (
        int(re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{node.pid}/status").read_text())[1]) << 10
    )


def put_many(worker, count, nbytes):
    """It gives fewer if the store fills."""
    handles = []
    with contextlib.suppress(moorings.StoreFull):
        while len(handles) < count:
            handles += [it.result() for it in [worker.put_async(bytes(nbytes)) for _ in range(500)]]
    return handles


@pytest.mark.slow
@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 6141")
def test_workers_that_have_closed_leave_nothing(start):
    node = start(2, memory="64MiB").nodes[0]

    def come_and_go(count):
        for _ in range(count):
            moorings.connect(node.address).close()

    come_and_go(500)
    bound = heap(node) + 1500 * 500
    come_and_go(1500)
    demand_soon(lambda: heap(node) < bound, 5, "each has left over 500 bytes")


@pytest.mark.slow
@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 6049")
def test_many_fetched_arrays_leave_nothing_once_they_are_dropped(start, connect):
    node = start(2, memory="64MiB").nodes[0]
    with connect(node).put(np.ones((100, 4096))) as handle:
        bound = heap(node) + WARM_POOL_BYTES
        rows = [handle[n % 100] for n in range(250_000)]
        del rows
    demand_soon(lambda: heap(node) < bound, RECLAIM_SECONDS, "the node's tables keep their peak")


@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 6050")
def test_fetches_that_wait_for_their_turn_take_little(start, connect):
    cluster = start(2, memory="128MiB")
    keepers, maker = [it.pid for it in cluster.nodes], connect(cluster.nodes[0])
    made = put_many(maker, 5000, 5000)
    reader = connect(node := cluster.add_node())
    maker.send(reader.id, made)
    handles = reader.recv(timeout=60).body
    before = heap(node)
    with paused(*keepers):
        fetches = [handle.fetch_async() for handle in handles]
        time.sleep(2)
        each = (heap(node) - before) // len(handles)
    wait(fetches, 60)
    demand(each < 4000, f"each took {each} bytes")


@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 6043")
def test_small_values_take_no_more_than_the_manual_says(start, connect):
    memory = 4 * MB
    node = start(2, memory=memory).nodes[0]
    worker, before = connect(node), heap(node)
    handles = put_many(worker, 55_000, 8)
    taken = heap(node) - before
    demand(taken < 2.25 * memory + 128 * len(handles) + 8 * MB, f"it took {taken // MB} MiB")
