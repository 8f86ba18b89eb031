"""Sending and receiving."""

import collections
import concurrent.futures
import enum
import math
import threading
import time

import numpy as np
import psutil
import pytest

import moorings
from support import MB, await_empty, eventually, noise, shared_bytes, takes

Position = collections.namedtuple("Position", "latitude longitude")


class Tide(enum.IntEnum):
    EBB = 1


class Unloadable:
    def __reduce__(self):
        return int, ("not a number",)


def nest(depth):
    return [nest(depth - 1)] if depth else []


BODIES = [
    *(None, True, False, 0, -1, 127, 128, 2**63 - 1, -(2**63), 2**63, -(2**200)),
    *(0.0, -0.0, math.inf, math.nan, 1j, "", "Ægir 🌊", "\ud800", b"", b"\0" * 300),
    *((), [], {}, (1, [2.0, {"three": (None,), 4: b"5"}]), {(1, 2): 3}, {1, 2}, bytearray(b"x")),
    *(Position(1, 2), Tide.EBB, collections.OrderedDict(z=1), np.float64(1), np.arange(3)),
    *(nest(depth) for depth in (31, 32, 33, 100)),
]


def test_bodies_keep_their_types_and_values(a, b):
    for body in BODIES:
        a.send("b", body)
        received = b.recv(timeout=10).body
        assert (type(received), repr(received)) == (type(body), repr(body))


def test_bodies_keep_sharing_and_cycles(a, b):
    shared, cycle, long = [1], {}, "x" * MB
    cycle["self"] = cycle
    for body in [(shared, shared), cycle, [long] * 100_000]:
        a.send("b", body)
    pair, cycle, longs = (b.recv(timeout=10).body for _ in range(3))
    assert pair[0] is pair[1] and cycle["self"] is cycle and longs[0] is longs[-1]


@pytest.mark.both_shapes
def test_messages_arrive_once_and_in_order_whatever_their_size(a, b):
    sizes = [10, 40_000, 0, 5 * MB, 32_760, 1] * 5
    for index, size in enumerate(sizes):
        a.send("b", (index, noise(size, index).tobytes(), a.put(index)))
    for index, size in enumerate(sizes):
        number, payload, handle = b.recv(timeout=10).body
        assert (number, handle.fetch()) == (index, index)
        assert payload == noise(size, index).tobytes()
    del handle
    with pytest.raises(moorings.Timeout):
        b.recv(timeout=0.2)
    await_empty(a)


def test_a_message_may_hold_very_many_handles(a, b):
    a.send("b", [a.put(np.arange(3))] * 100_000)
    handles = b.recv(timeout=30).body
    assert len(handles) == 100_000 and handles[-1].fetch().tolist() == [0, 1, 2]
    del handles
    await_empty(a)


def test_a_worker_can_write_to_itself(a):
    a.send(a.id, a.put(b"echo"))
    assert a.recv(timeout=10).body.fetch() == b"echo"


def test_recv_many_returns_at_least_one_and_at_most_max(a, b):
    for number in range(25):
        a.send("b", number)
    received = []
    while len(received) < 25:
        batch = b.recv_many(10, timeout=10)
        assert 1 <= len(batch) <= 10
        received += [message.body for message in batch]
    assert received == list(range(25))
    with pytest.raises(moorings.Timeout):
        b.recv_many(10, timeout=0)


def test_threads_share_a_worker(a, b):
    def send(thread):
        for number in range(500):
            a.send("b", (thread, number, a.put(number) if number % 50 == 0 else None))

    def receive():
        return [b.recv(timeout=30).body[:2] for _ in range(500)]

    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        readers = [pool.submit(receive) for _ in range(4)]
        list(pool.map(send, range(4)))
        received = sorted(body for reader in readers for body in reader.result())
    assert received == [(thread, number) for thread in range(4) for number in range(500)]
    await_empty(a)


@pytest.mark.both_shapes
def test_send_waits_for_a_name_that_is_not_yet_known(cluster, connect, a):
    with concurrent.futures.ThreadPoolExecutor() as pool:
        sending = pool.submit(a.send, "late", "hello")
        time.sleep(1)
        assert connect(cluster.nodes[1], "late").recv(timeout=10).body == "hello"
        sending.result()


@pytest.mark.both_shapes
def test_a_name_belongs_to_one_live_worker_at_a_time(cluster, connect, a, b):
    a.send("b", "first")
    assert b.recv(timeout=10).body == "first"
    with pytest.raises(moorings.Error, match="name"):
        connect(cluster.nodes[2], "b")
    b.close()
    successor = connect(cluster.nodes[2], "b")
    assert successor.id != b.id
    time.sleep(1)
    a.send("b", "second")
    assert successor.recv(timeout=10).body == "second"


def test_serialization_that_fails_halfway_leaks_nothing(a, b):
    with a.put(b"first") as handle:
        for attempt in [a.put, a.put_async, a.dumps, lambda body: a.send("b", body)]:
            with pytest.raises(TypeError):
                attempt([handle, threading.Lock()])
    await_empty(a)
    with pytest.raises(moorings.Timeout):
        b.recv(timeout=0)


def test_a_body_that_cannot_be_unpickled_loses_no_other_message(a, b):
    for body in [1, 2, [a.put(b"x"), Unloadable(), a.put(b"y")], 3, 4]:
        a.send("b", body)
    a.flush(timeout=10)
    received, failures = [], 0
    while len(received) < 4:
        try:
            received += [message.body for message in b.recv_many(10, timeout=10)]
        except moorings.BadMessage as error:
            assert isinstance(error.__cause__, ValueError) and received == [1, 2]
            failures += 1
    assert (received, failures) == ([1, 2, 3, 4], 1)
    await_empty(a)


@pytest.mark.parametrize("size", [1000, MB])
def test_a_slow_receiver_slows_only_those_who_send_to_it(cluster, connect, a, b, c, size):
    def footprint():
        private = (psutil.Process(node.pid).memory_info() for node in cluster.nodes)
        return shared_bytes(*cluster.nodes) + sum(memory.rss - memory.shared for memory in private)

    def flood():
        while not enough.is_set() and len(sent) * size < 1024 * MB:
            a.send("b", (len(sent), bytes(size)))
            sent.append(None)

    def is_held_up():
        count = len(sent)
        time.sleep(1)
        return len(sent) == count

    before, sent, enough = footprint(), [], threading.Event()
    flooding = threading.Thread(target=flood, daemon=True)
    flooding.start()
    eventually(is_held_up, 60)
    assert flooding.is_alive() and footprint() - before < 256 * MB

    neighbour = connect(cluster.nodes[1])
    with takes(at_most=5):
        for sender, receiver in [(a, neighbour), (a, c), (c, neighbour), (b, c)]:
            sender.send(receiver.id, sender.put(b"unhindered"))
            assert receiver.recv(timeout=5).body.fetch() == b"unhindered"

    enough.set()
    for number in range(len(sent) + 1):
        assert b.recv(timeout=30).body[0] == number
    flooding.join()
