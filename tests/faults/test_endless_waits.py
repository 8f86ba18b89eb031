"""No call waits for what can't come, or for a host that it has no need of."""

import contextlib
import time

import pytest

import moorings
from support import MB, WrongAnswer
from support.faults import declare_dead, paused
from support.open_bugs import begin, demand_soon, must_not_raise


def send_many(sender, receiver, count):
    for _ in range(count):
        sender.send(receiver, bytes(MB))


@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 3277")
def test_two_workers_that_only_send_to_each_other_finish_or_raise(a, b):
    sends = begin(send_many, a, b, 200), begin(send_many, b, a, 200)
    demand_soon(lambda: any(send.done() for send in sends), 5, "both still wait")


@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 3277")
def test_a_recv_by_tag_behind_many_other_messages_finishes_or_raises(a, b):
    begin(lambda: (send_many(a, b, 200), a.send(b, None, tag="last")))
    demand_soon(begin(lambda: b.recv(tag="last")).done, 5, "the recv still waits")


def test_a_default_cluster_outlives_its_arbiter(start, connect):
    cluster = start(3, expel_after=6)
    handle = connect(cluster.nodes[0]).put(bytes(MB))
    cluster.arbiter.kill()
    time.sleep(7)
    with must_not_raise(moorings.Timeout, moorings.Unavailable):
        assert handle.fetch(timeout=3) == bytes(MB)


def test_what_is_sent_to_a_paused_host_does_not_stop_the_puts_of_others(start, connect):
    here, *_, silent = start(4, memory="32MiB", expel_after=120).nodes
    sender, neighbour, receiver = connect(here), connect(here), connect(silent)
    with paused(silent.pid):
        with contextlib.suppress(moorings.StoreFull, moorings.Timeout):
            for _ in range(100):
                with sender.put(bytes(MB), timeout=5) as handle:
                    sender.send(receiver, handle, timeout=5)
        with must_not_raise(moorings.StoreFull):
            neighbour.put(bytes(MB), timeout=3)


@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 3884")
def test_what_is_forwarded_to_a_paused_host_does_not_stop_the_puts_of_others(start, connect):
    here, between, _, silent = start(4, memory="32MiB").nodes
    maker, forwarder, receiver = connect(here), connect(between), connect(silent)
    with paused(silent.pid), contextlib.suppress(moorings.Timeout):
        for _ in range(100):
            with must_not_raise(moorings.StoreFull), maker.put(bytes(MB), timeout=3) as handle:
                maker.send(forwarder, handle)
            forwarder.send(receiver, forwarder.recv().body, timeout=3)


@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 1260")
def test_a_silent_host_that_is_full_and_keeps_nothing_holds_up_no_ticket(start, connect):
    cluster = start(3, copies=3, memory="64MiB", expel_after=120)
    here, dead, _ = cluster.nodes
    worker = connect(here)
    handle = worker.put(bytes(40 * MB))
    with paused(cluster.add_node(memory="16MiB").pid):
        dead.kill()
        declare_dead(dead.id, here)
        with must_not_raise(moorings.Timeout):
            worker.dumps(handle, timeout=6)
