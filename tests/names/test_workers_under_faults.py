"""Workers' names and take-overs, while a node is paused or the log has no leader."""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

import moorings
from support import SETTLE_SECONDS, demand, eventually, takes
from support.faults import paused
from support.network import LONG_NAME, holding_up_names, isolated
from support.open_bugs import begin, must_not_raise

GRACE_SECONDS = 2


def take_over(node, **options):
    return moorings.connect(node.address, name=LONG_NAME, replace=True, **options)


def is_free(node):
    with contextlib.suppress(moorings.Refused), moorings.connect(node.address, name=LONG_NAME):
        return True
    return False


def give_up_a_take_over(node):
    with takes(1 + GRACE_SECONDS, 6), pytest.raises(moorings.Timeout, match="outcome.*is unknown"):
        take_over(node, timeout=1)


@pytest.mark.slow
def test_a_take_over_that_finds_no_leader_changes_nothing(start, connect):
    cluster = start(2)
    home, node = cluster.nodes
    holder = connect(home, LONG_NAME)
    with paused(cluster.arbiter.pid):
        with takes(1, 1 + GRACE_SECONDS), pytest.raises(moorings.Timeout) as caught:
            take_over(node, timeout=1)
        assert "unknown" not in str(caught.value)
        with pytest.raises(moorings.Unavailable, match=f"changed nothing.*{cluster.arbiter.id}"):
            take_over(node)
    assert not is_free(node)
    holder.publish("state", 1, timeout=20)
    assert holder.name == LONG_NAME


@pytest.mark.slow
def test_a_claim_that_finds_no_leader_leaves_the_name_free(start):
    cluster = start(2)
    with paused(cluster.arbiter.pid), pytest.raises(moorings.Timeout):
        moorings.connect(cluster.nodes[0].address, name=LONG_NAME, timeout=1)
    assert is_free(cluster.nodes[1])


@pytest.mark.slow
@isolated
def test_a_take_over_that_has_been_sent_is_awaited_past_its_timeout(start, connect, tmp_path):
    cluster = start(2)
    holder, node = connect(cluster.nodes[0], LONG_NAME), cluster.nodes[1]
    with ThreadPoolExecutor() as pool:
        with holding_up_names(node, cluster) as await_held:
            taking = pool.submit(take_over, node, timeout=0.3)
            await_held()
            time.sleep(0.4)
            assert not taking.done()
        with taking.result() as successor:
            successor.publish("state", 1, timeout=20)
            eventually(lambda: holder.name is None)


@pytest.mark.slow
@isolated
def test_a_holder_that_is_read_keeps_its_name_while_a_take_over_is_held_up(
    start, connect, tmp_path
):
    cluster = start(3)
    home, other, node = cluster.nodes
    holder, reader = connect(home, LONG_NAME), connect(other)
    with holding_up_names(node, cluster), ThreadPoolExecutor() as pool:
        holder.publish("state", 0, timeout=20)
        giving_up, day = pool.submit(give_up_a_take_over, node), 0
        while not giving_up.done():
            publishing = pool.submit(holder.publish, "state", day + 1, timeout=20)
            assert reader.lookup("state") in (day, day + 1)
            publishing.result()
            day += 1
        giving_up.result()
        node.kill()
    node.restart(repaired=False)
    holder.publish("state", -1, timeout=20)
    assert holder.name == LONG_NAME and not is_free(node)


@pytest.mark.slow
@isolated
def test_a_take_over_that_lands_after_it_was_given_up_tells_the_holder_and_frees_the_name(
    start, connect, tmp_path
):
    cluster = start(2)
    home, node = cluster.nodes
    holder, sender = connect(home, LONG_NAME), connect(home)
    sender.send(LONG_NAME, "hello", timeout=10)
    with holding_up_names(node, cluster):
        give_up_a_take_over(node)
    eventually(lambda: holder.name is None)
    with pytest.raises(moorings.Refused):
        holder.publish("state", 1, timeout=20)
    assert is_free(node)
    with pytest.raises(moorings.PeerGone):
        sender.send(LONG_NAME, "to nobody", timeout=2)


@pytest.mark.slow
@isolated
def test_a_take_over_that_was_given_up_takes_nothing_from_a_later_holder(start, connect, tmp_path):
    cluster = start(2)
    home, node = cluster.nodes
    connect(home, LONG_NAME)
    with holding_up_names(node, cluster):
        give_up_a_take_over(node)
        later = take_over(home)
    with later:
        # A node's claims are made in order.
        connect(node, "behind it")
        later.publish("state", 1, timeout=20)
        assert later.name == LONG_NAME and not is_free(node)


@pytest.mark.slow
@isolated
def test_a_take_over_that_was_overtaken_and_is_still_awaited_comes_last(start, connect, tmp_path):
    cluster = start(2)
    home, node = cluster.nodes
    first = connect(home, LONG_NAME)
    with ThreadPoolExecutor() as pool:
        with holding_up_names(node, cluster) as await_held:
            taking = pool.submit(take_over, node)
            await_held()
            second = take_over(home)
        with second, taking.result() as third:
            eventually(lambda: first.name is second.name is None)
            third.publish("state", 1, timeout=20)


@pytest.mark.slow
@pytest.mark.parametrize("end", ["closed", "killed"])
def test_an_earlier_holders_late_going_costs_no_name(start, connect, end):
    home, other, _ = start(3).nodes
    earlier = connect(other, LONG_NAME)
    with paused(other.pid), ThreadPoolExecutor() as pool:
        holder = take_over(home)
        if end == "closed":
            pool.submit(earlier.close).result()
    with holder:
        if end == "killed":
            other.restart(repaired=False)
        time.sleep(SETTLE_SECONDS)
        holder.publish("state", 1, timeout=20)
        assert holder.name == LONG_NAME and not is_free(other)


@pytest.mark.slow
@isolated
def test_a_take_over_that_is_interrupted_once_sent_can_be_repeated(
    start, connect, interrupt, tmp_path
):
    cluster = start(2)
    holder, node = connect(cluster.nodes[0], LONG_NAME), cluster.nodes[1]
    with holding_up_names(node, cluster) as await_held, pytest.raises(KeyboardInterrupt):
        threading.Thread(target=lambda: await_held() and interrupt()).start()
        take_over(node)
    with take_over(node) as successor:
        successor.publish("state", 1, timeout=20)
        with pytest.raises(moorings.Refused):
            holder.publish("state", 2, timeout=20)
        assert successor.name == LONG_NAME


# A node that can't say who has a name does not have its holder called gone.

CALLS = {
    "recv": lambda worker: worker.recv(sender="member", timeout=5),
    "watch": lambda worker: worker.watch("member", timeout=5).result(0),
}


@pytest.mark.parametrize("call", CALLS)
def test_a_worker_that_starts_while_the_askers_node_is_paused_is_not_gone(
    cluster, connect, a, call
):
    a.published()  # Its node has found the leader.
    with ThreadPoolExecutor(1) as pool:
        asking = pool.submit(CALLS[call], a)
        time.sleep(2)
        with paused(cluster.nodes[0].pid):
            connect(cluster.nodes[1], "member").send(a.id, "ready")
            wait([asking], timeout=8)
        demand(not isinstance(asking.exception(), moorings.PeerGone), asking.exception())


# Calls that name a worker, while the log has no leader for longer than `expel_after`.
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


# A suspension does not count towards a take-over's wait for the leader.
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


# `watch` keeps to its timeout while nobody can say who has a name.
def test_watch_by_name_keeps_to_its_timeout_with_no_leader(start, connect):
    cluster = start(2, expel_after=8)
    watcher = connect(cluster.nodes[0])
    connect(cluster.nodes[1], "member")
    with paused(cluster.arbiter.pid):
        began = time.monotonic()
        with contextlib.suppress(moorings.Timeout, moorings.Unavailable):
            watcher.watch("member", timeout=0.5)
        took = time.monotonic() - began
    demand(took < 5, took)
