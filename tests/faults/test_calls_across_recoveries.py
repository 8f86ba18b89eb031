"""Calls that are under way when the log is recovered, and what was settled before it."""

import contextlib
import itertools
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor, wait

import pytest

import moorings
from support import MB, await_empty, await_stats, command, eventually
from support.faults import Saved, paused

pytestmark = pytest.mark.slow


def recover(node, *without):
    command("recover", "--force", "--without", ",".join(other.id for other in without), node=node)
    command("recover", "--accept", node=node)


def test_a_recovery_keeps_a_take_overs_fence_and_brings_back_no_name(start, connect):
    cluster = start(3, restart_arbiter=False)
    first = connect(cluster.nodes[0], "a")
    first.publish("removed", 0)
    with moorings.connect(cluster.nodes[1].address, name="a", replace=True) as second:
        second.publish("state", 1)
        assert second.unpublish("removed")
        cluster.arbiter.kill()
        recover(cluster.nodes[0], cluster.arbiter)
        with pytest.raises(moorings.Refused, match="taken"):
            first.publish("state", 2)
        with pytest.raises(moorings.Refused, match="belongs to"):
            connect(cluster.nodes[2], "a")
        second.publish("state", second.lookup("state") + 2)
    assert (first.lookup("state"), first.published()) == (3, ["state"])


def test_calls_that_straddle_a_recovery_are_right_or_say_that_they_failed(start, connect):
    cluster = start(3, restart_arbiter=False)
    home, node, _ = cluster.nodes
    worker, holder = connect(node), connect(home, "member")
    for name in "kept", "removed", "replaced":
        worker.publish(name, 1)
    with ThreadPoolExecutor(5) as pool:
        with paused(cluster.arbiter.pid):
            calls = [
                pool.submit(connect, node, "late"),
                pool.submit(moorings.connect, node.address, name="member", replace=True),
                pool.submit(worker.lookup, "kept", timeout=20),
                pool.submit(worker.unpublish, "removed", timeout=20),
                pool.submit(worker.publish, "replaced", 2, timeout=20),
            ]
            time.sleep(0.3)
            cluster.arbiter.kill()
        recover(home, cluster.arbiter)
        claim, take_over, looking, removing, replacing = calls
        assert claim.result().name == "late"
        with take_over.result() as taker:
            eventually(lambda: holder.name is None)
            assert taker.name == "member"
        for call in looking, removing, replacing:
            assert isinstance(call.exception(), moorings.Unavailable | None)
    assert looking.exception() or looking.result() == 1
    if not removing.exception():
        assert removing.result() and "removed" not in worker.published()
    assert worker.lookup("replaced") in ([1, 2] if replacing.exception() else [2])
    assert all([worker.unpublish(name) for name in worker.published()])
    await_empty(worker)


def test_a_recovery_under_publishers_takes_back_nothing_that_they_were_told(start, connect):
    cluster = start(3, restart_arbiter=False)
    publishers, stopping = list(map(connect, cluster.nodes)), threading.Event()
    told = {publisher: [] for publisher in publishers}

    def publish(publisher):
        for number in itertools.takewhile(lambda _: not stopping.is_set(), itertools.count()):
            with contextlib.suppress(moorings.Unavailable):
                before = told[publisher][-1:]
                assert not before or publisher.lookup(publisher.id, timeout=5) >= before[0]
                publisher.publish(publisher.id, number, timeout=5)
                told[publisher].append(number)

    def await_more():
        goal = max(map(len, told.values())) + 20
        eventually(lambda: any(map(Future.done, jobs)) or min(map(len, told.values())) > goal, 30)

    with ThreadPoolExecutor(len(publishers)) as pool:
        jobs = [pool.submit(publish, publisher) for publisher in publishers]
        try:
            await_more()
            cluster.arbiter.kill()
            recover(cluster.nodes[2], cluster.arbiter)
            await_more()
        finally:
            stopping.set()
        for job in jobs:
            job.result()
    await_stats(publishers[0], values=len(publishers))


@pytest.mark.parametrize("expel_after", [6, 3600])
def test_a_name_whose_keeper_misses_a_recovery_is_whole_when_that_returns(
    start, connect, expel_after
):
    cluster = start(2, copies=1, expel_after=expel_after, restart_arbiter=False)
    home, keeper = cluster.nodes
    reader, publisher = connect(home), connect(keeper)
    publisher.publish("state", 1)
    saved = Saved.put(publisher, MB).hand(publisher, reader)
    assert reader.published() == ["state"]
    with ThreadPoolExecutor() as pool, paused(keeper.pid):
        cluster.arbiter.kill()
        recover(home, cluster.arbiter, keeper)
        looking = pool.submit(reader.lookup, "state")
        if expel_after == 6:
            assert isinstance(looking.exception(20), moorings.Unavailable)
        else:
            assert not wait([looking], 2).done
    assert expel_after == 6 or looking.result() == 1
    eventually(lambda: len(reader.stats()["hosts"]) == 2)
    assert reader.lookup("state") == 1
    saved.check()
