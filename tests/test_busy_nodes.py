"""A burst costs a node work in proportion to its size, so that it goes on renewing its lease.

Each test takes the node's processor time, which others' load hardly changes, and compares it with the
time for an equal burst that finds nothing to look through.
"""

import asyncio
import contextlib
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import moorings
import moorings.aio
from faults import paused
from support import await_stats, eventually


def loop_seconds(node):
    """The processor time of the node's main thread."""
    with open(f"/proc/{node.pid}/schedstat") as counts:
        return int(counts.read().split()[0]) / 1e9


def cost(node, work):
    before = loop_seconds(node)
    work()
    return loop_seconds(node) - before


def many_values(worker, count):
    """A ticket saves each carried handle again, which is the quickest way to many values."""
    worker.fetch_many(read := [worker.put(bytes(8)) for _ in range(1000)])
    return [handle for _ in range(count // 1000) for handle in worker.loads(worker.dumps(read))]


def gather(node, count, call, meanwhile=contextlib.nullcontext):
    """Has one worker make all these calls at once, within `meanwhile`, and gives their outcomes."""

    async def main():
        async with await moorings.aio.connect(node.address) as worker:
            with meanwhile():
                calls = [asyncio.ensure_future(call(worker)) for _ in range(count)]
                await asyncio.sleep(0)
                await asyncio.sleep(0.5)
            return await asyncio.gather(*calls, return_exceptions=True)

    return asyncio.run(main())


def test_those_who_ask_for_stats_together_share_one_look(start, connect):
    asked, asking = start(2, copies=1).nodes
    held = many_values(connect(asked), 100_000)
    askers = [connect(asking) for _ in range(64)]
    one = cost(asked, askers[0].stats)

    def ask_together():
        with ThreadPoolExecutor(len(askers)) as pool:
            with paused(asked.pid):
                answers = [pool.submit(asker.stats, timeout=30) for asker in askers]
                time.sleep(0.3)
            assert {answer.result()["values"] for answer in answers} == {len(held)}

    assert cost(asked, ask_together) < 30 * one


def test_workers_that_leave_together_share_one_pass_over_the_holds(start, connect):
    (node,) = start(1, copies=1).nodes
    keeper = connect(node)
    held = many_values(keeper, 100_000)
    one_pass = cost(node, keeper.stats)
    crowd = [connect(node) for _ in range(200)]
    for worker in crowd:
        keeper.send(worker, held[0])

    def leave_together():
        with ThreadPoolExecutor(len(crowd)) as pool, paused(node.pid):
            for worker in crowd:
                pool.submit(worker.close)
            time.sleep(1)
        await_stats(keeper, workers=1, handles=len(held))

    assert cost(node, leave_together) < 10 * one_pass
