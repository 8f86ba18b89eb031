"""Long messages wait for a receiver while unread ones take half of its store."""

import contextlib
from concurrent.futures import FIRST_COMPLETED, FIRST_EXCEPTION, wait

import pytest

import moorings
from support import MB, WrongAnswer, await_empty, demand, eventually
from support.faults import paused
from support.open_bugs import begin


def body(number, size=4 * MB):
    return bytes([number]) * size


def with_a_small_host(start, count=2):
    cluster = start(count, memory="256MiB")
    return list(cluster.nodes), cluster.add_node(memory="32MiB")


def crowd(senders, receiver):
    """Each sends 4 MiB. Gives the sends, once half of a store of 32 MiB has gone."""
    sends = [begin(sender.send, receiver.id, body(n)) for n, sender in enumerate(senders)]
    eventually(lambda: sum(send.done() for send in sends) >= 4, 60)
    return sends


def standstill(sends):
    """Gives those that wait, once an idle receiver has moved all that it will out of the store."""
    eventually(lambda: sum(send.done() for send in sends) >= 10, 60)
    while (waiting := [send for send in sends if not send.done()]) and wait(
        waiting, 3, FIRST_COMPLETED
    ).done:
        pass
    return waiting


def test_a_busy_receiver_can_still_put_and_its_senders_wait(start, connect):
    others, small = with_a_small_host(start)
    root = connect(small)
    sends = crowd([connect(others[n % 2]) for n in range(16)], root)
    # The store takes four. Moves stop from six on, and the last may begin at five and add four.
    assert len(standstill(sends)) >= 16 - (4 + 5 + 4)
    # Half of the store, and the body that was granted at just that much.
    eventually(lambda: root.stats()["hosts"][small.id]["stored_bytes"] < 21 * MB, 60)
    root.put(bytes(8 * MB), timeout=30).drop()
    assert sorted(root.recv(timeout=30).body for _ in sends) == [body(n) for n in range(16)]
    assert [send.result(30) for send in sends] == [None] * 16
    await_empty(root)


@pytest.mark.slow
def test_a_sender_waits_for_its_receiver_beyond_the_limit_on_a_wait_for_room(start, connect):
    cluster = start(1, memory="256MiB", expel_after=8)
    root = connect(cluster.add_node(memory="32MiB"))
    sends = crowd([connect(cluster.nodes[0]) for _ in range(14)], root)
    assert wait(sends, timeout=8 + 15 + 2).not_done
    assert sorted(root.recv(timeout=30).body for _ in sends) == [body(n) for n in range(14)]
    assert [send.result(30) for send in sends] == [None] * 14


def test_a_send_that_times_out_in_line_sends_nothing(start, connect):
    others, small = with_a_small_host(start)
    root, late = connect(small), connect(others[0])
    sends = crowd([connect(others[0]) for _ in range(14)], root)
    assert standstill(sends)
    with pytest.raises(moorings.Timeout):
        late.send(root.id, body(99), timeout=0.5)
    assert sorted(root.recv(timeout=30).body for _ in sends) == [body(n) for n in range(14)]
    late.send(root.id, "next")
    assert root.recv(timeout=30).body == "next"
    await_empty(root)


def test_a_busy_receiver_holds_up_no_neighbour(start, connect):
    others, small = with_a_small_host(start)
    busy, neighbour, sender = connect(small), connect(small), connect(others[0])
    crowd([connect(others[1]) for _ in range(8)], busy)
    for number in range(3):
        sender.send(neighbour.id, body(number), timeout=30)
        assert neighbour.recv(timeout=30).body == body(number)


def test_the_offers_of_a_silent_host_hold_up_no_other(start, connect):
    others, small = with_a_small_host(start, 3)
    root, healthy = connect(small), connect(others[1])
    sends = crowd([connect(others[0]) for _ in range(20)], root)
    assert len(standstill(sends)) >= 7
    with paused(others[0].pid):
        for _ in range(2):
            root.recv(timeout=20)
        with contextlib.suppress(moorings.Timeout):
            while True:
                root.recv(timeout=0.5)
        # The silent host is expelled only after 30 s.
        healthy.send(root.id, body(99, MB), timeout=15)
        assert root.recv(sender=healthy.id, timeout=20).body == body(99, MB)


def test_senders_on_the_receivers_own_host_hold_up_no_other(start, connect):
    others, small = with_a_small_host(start)
    root, far = connect(small), connect(others[0])
    for number in range(5):
        connect(small).send(root.id, body(number), timeout=30)
    far.send(root.id, body(99, MB), timeout=30)
    assert root.recv(sender=far.id, timeout=30).body == body(99, MB)


def test_a_receiver_may_ask_first_for_the_sender_that_is_last_in_line(start, connect):
    others, small = with_a_small_host(start)
    root, senders = connect(small), [connect(others[n % 2]) for n in range(12)]

    def send_four(sender, number):
        for _ in range(4):
            sender.send(root.id, body(number, 6 * MB))

    sends = [begin(send_four, sender, number) for number, sender in enumerate(senders)]
    for number, sender in reversed(list(enumerate(senders))):
        for _ in range(4):
            assert root.recv(sender=sender.id, timeout=60).body == body(number, 6 * MB)
    assert [send.result(30) for send in sends] == [None] * 12


@pytest.mark.parametrize(
    ("hosts", "steps", "size"),
    [(4, [1, -1], 16 * MB), (7, range(1, 7), 7 * MB)],
    ids=["ring", "all to all"],
)
def test_ranks_may_send_over_half_a_store_before_they_receive(start, connect, hosts, steps, size):
    ranks = [connect(node) for node in start(hosts, memory="56MiB").nodes]

    def exchange(rank):
        for step in steps:
            ranks[rank].send(ranks[(rank + step) % hosts].id, body(rank, size), timeout=60)
        for sender in [(rank - step) % hosts for step in steps]:
            assert ranks[rank].recv(sender=ranks[sender].id, timeout=60).body == body(sender, size)

    for exchanging in [begin(exchange, rank) for rank in range(hosts)]:
        exchanging.result(120)


@pytest.mark.parametrize("ballast", [0, 24 * MB], ids=["empty", "nearly full"])
def test_later_bodies_do_not_keep_out_one_that_recv_must_fetch(start, connect, ballast):
    others, small = with_a_small_host(start, 3)
    root, early = connect(small), connect(others[0])
    _held = root.put(bytes(ballast))
    early.send(root.id, None)
    root.recv(timeout=30)
    with paused(small.pid):
        early.send(root.id, body(99), timeout=30)
    early.flush(timeout=30)
    sends = crowd([connect(others[n % 3]) for n in range(16)], root)
    assert root.recv(timeout=40).body == body(99)
    assert sorted(root.recv(timeout=40).body for _ in sends) == [body(n) for n in range(16)]


@pytest.mark.slow
@pytest.mark.xfail(reason="bug 6381", strict=True, raises=WrongAnswer)
def test_senders_wait_though_their_bodies_are_more_than_their_own_store(start, connect):
    (node,) = start(1, memory="32MiB", copies=1).nodes
    sends = crowd([connect(node) for _ in range(24)], connect(node))
    ended = wait(sends, timeout=40, return_when=FIRST_EXCEPTION).done
    demand(not any(isinstance(it.exception(), moorings.StoreFull) for it in ended), "StoreFull")


@pytest.mark.parametrize(
    ("memory", "count", "size"),
    [("32MiB", 10, 4 * MB), ("80MiB", 3, 33 * MB)],
    ids=["five quarters of a store", "too long for the heartbeat"],
)
def test_each_worker_may_send_one_body_before_the_root_receives(
    start, connect, memory, count, size
):
    cluster = start(2, memory="256MiB")
    root = connect(cluster.add_node(memory=memory))
    senders = [connect(cluster.nodes[n % 2]) for n in range(count)]
    sends = [begin(sender.send, root.id, body(n, size)) for n, sender in enumerate(senders)]
    assert [send.result(60) for send in sends] == [None] * count
    bodies = sorted(root.recv(timeout=30).body for _ in sends)
    assert bodies == [body(n, size) for n in range(count)]
    await_empty(root)


def test_what_an_idle_receiver_has_moved_counts_only_until_it_is_read(start, connect):
    others, small = with_a_small_host(start)
    senders = [connect(others[n % 2]) for n in range(10)]
    for root in [connect(small), connect(small)]:
        sends = crowd(senders, root)
        assert [send.result(60) for send in sends] == [None] * 10
        assert sorted(root.recv(timeout=30).body for _ in sends) == [body(n) for n in range(10)]


def test_a_move_frees_no_throttled_sender_until_the_receiver_looks(start, connect):
    others, small = with_a_small_host(start)
    root, eager = connect(small), connect(others[0])
    eager.send(root.id, body(99, 9 * MB), timeout=30)
    with pytest.raises(moorings.Timeout):
        while True:
            eager.flush(timeout=30)
            eager.send(root.id, None, timeout=1)
    sends = crowd([connect(others[1]) for _ in range(6)], root)
    assert [send.result(60) for send in sends] == [None] * 6
    last = begin(lambda: eager.send(root.id, "last", tag=1))
    assert not wait([last], timeout=1).done
    assert root.recv(tag=1, timeout=30).body == "last"
