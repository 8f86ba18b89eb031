"""A call that is cut short while its change is on its way says no more than it knows."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import moorings
from support import await_empty, eventually
from support.faults import paused
from support.network import LONG_NAME, holding_up_names, isolated

pytestmark = pytest.mark.slow


def publish_day_1(start, connect):
    """Gives its publisher, a worker on another host, and a way to hold up that host's changes."""
    cluster = start(2)
    other, worker = map(connect, cluster.nodes)
    other.publish(LONG_NAME, "day 1")
    return other, worker, holding_up_names(cluster.nodes[1], cluster)


def test_a_change_that_finds_no_leader_is_never_made(start, connect):
    cluster = start(2)
    worker = connect(cluster.nodes[0])
    worker.publish("state", "day 1")
    with paused(cluster.arbiter.pid):
        with pytest.raises(moorings.Unavailable, match="left as it was"):
            worker.unpublish("state", timeout=1)
        with pytest.raises(moorings.Unavailable, match="left as it was"):
            worker.publish("state", "day 2", timeout=1)
    worker.publish("behind them", None, timeout=20)
    assert worker.lookup("state") == "day 1"
    assert all([worker.unpublish(name) for name in worker.published()])
    await_empty(worker)


@isolated
def test_an_unpublish_that_times_out_once_sent_says_that_it_may_be_made(start, connect, tmp_path):
    other, worker, holding_up = publish_day_1(start, connect)
    with holding_up, pytest.raises(moorings.Unavailable, match="may or may not"):
        worker.unpublish(LONG_NAME, timeout=1)
    eventually(lambda: other.published(timeout=20) == [])
    await_empty(other)


@isolated
def test_a_change_whose_worker_is_closed_does_not_say_that_it_was_refused(start, connect, tmp_path):
    other, worker, holding_up = publish_day_1(start, connect)
    with ThreadPoolExecutor() as pool, holding_up as await_held:
        removing = pool.submit(worker.unpublish, LONG_NAME)
        await_held()
        worker.close()
        error = removing.exception(20)
    eventually(lambda: other.published(timeout=20) == [])
    assert isinstance(error, moorings.Unavailable)
    with pytest.raises(moorings.Refused):
        worker.unpublish("other")


@isolated
def test_a_change_that_is_interrupted_once_sent_does_not_land_on_top_of_the_next(
    start, connect, interrupt, tmp_path
):
    other, worker, holding_up = publish_day_1(start, connect)
    with holding_up as await_held, pytest.raises(KeyboardInterrupt):
        threading.Thread(target=lambda: await_held() and interrupt()).start()
        worker.unpublish(LONG_NAME)
    worker.publish(LONG_NAME, "day 2", timeout=20)
    assert other.lookup(LONG_NAME) == "day 2"
    assert worker.unpublish(LONG_NAME, timeout=20)
    await_empty(other)
