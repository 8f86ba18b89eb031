"""Sending, and receiving by sender and by tag."""

import asyncio
import collections
import concurrent.futures
import contextlib
import enum
import itertools
import math
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil
import pytest

import moorings
import moorings.aio
from support import MB, await_empty, demand, eventually, noise, script, shared_bytes, takes
from support.faults import paused
from support.open_bugs import begin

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


# Receiving by sender and by tag.


@pytest.fixture
def pool():
    pool = concurrent.futures.ThreadPoolExecutor(16)
    yield pool
    pool.shutdown(wait=False)


class Flood:
    """Sends numbered messages as fast as the receiver allows."""

    def __init__(self, sender, receiver, size):
        self.sent, self.stopping = 0, threading.Event()
        self.thread = threading.Thread(target=self.run, args=(sender, receiver, size), daemon=True)
        self.thread.start()

    def run(self, sender, receiver, size):
        with contextlib.suppress(moorings.Refused, moorings.PeerGone):
            while not self.stopping.is_set() and self.sent * size < 512 * MB:
                sender.send(receiver, (self.sent, bytes(size)), tag="flood")
                self.sent += 1

    def is_held_up(self):
        before = self.sent
        time.sleep(0.5)
        return self.sent == before and self.thread.is_alive()


def test_any_mixture_of_choices_agrees_with_a_list(a, b, c):
    chance, unread = random.Random(), []
    print(seed := chance.getrandbits(32))
    chance.seed(seed)
    for number in range(1500):
        sender, tag = chance.choice([a, b, c]), chance.choice([None, 0, 1, "1", "", -(2**63)])
        if chance.random() < 0.55:
            padding = noise(chance.choice([0, 0, 0, 20_000, 100_000]), number).tobytes()
            sender.send("b", (number, padding, sender.put([sender.put(number)])), tag=tag)
            sender.flush(timeout=10)
            unread.append((sender.id, tag, number, padding))
            continue
        to = chance.choice([None, sender, sender.id, sender.name])
        matches = [m for m in unread if (not to or m[0] == sender.id) and tag in (None, m[1])]
        if not matches:
            with pytest.raises(moorings.Timeout):
                b.recv(sender=to, tag=tag, timeout=0)
            continue
        message = b.recv(sender=to, tag=tag, timeout=10)
        assert (message.sender, message.tag, *message.body[:2]) == matches[0]
        assert message.body[2].fetch()[0].fetch() == matches[0][2]
        unread.remove(matches[0])
    assert [b.recv(timeout=10).body[0] for _ in unread] == [m[2] for m in unread]
    del message
    await_empty(a)


def test_recv_many_chooses_too(a, b):
    for number in range(20):
        a.send("b", number, tag=np.int32(number % 2))
    a.flush(timeout=10)
    odd = []
    while len(odd) < 10:
        odd += [message.body for message in b.recv_many(100, sender="a", tag=1, timeout=10)]
    assert odd == list(range(1, 20, 2))
    assert "tagged 0" in repr(b.recv(timeout=10))


def test_threads_wait_for_their_own_tags(a, b, pool):
    def receive(tag):
        return [
            b.recv(tag=tag, sender="a" if tag % 2 else None, timeout=30).body[0] for _ in numbers
        ]

    numbers = range(300)
    readers = [pool.submit(receive, tag) for tag in range(6)]
    for number in numbers:
        for tag in random.sample(range(6), 6):
            a.send("b", (number, bytes(40_000 if number % 30 == 0 else 0)), tag=tag)
    assert [reader.result() for reader in readers] == [list(numbers)] * 6


@pytest.mark.parametrize("size", [2000, MB])
@pytest.mark.parametrize("choice", [{"sender": "c"}, {"tag": "wanted"}], ids=str)
def test_floods_are_held_up_and_do_not_hold_up_the_awaited_message(
    start, connect, pool, size, choice
):
    # Together, the floods are more than the store.
    nodes = start(3, memory="64MiB").nodes
    b, c = connect(nodes[1], "b"), connect(nodes[2], "c")
    flooders = [connect(node) for node in (nodes[0], nodes[0], nodes[0], nodes[2], nodes[2])]
    floods = [Flood(flooder, "b", size) for flooder in flooders[:2]]
    eventually(lambda: all(flood.is_held_up() for flood in floods), 30)

    waiting = pool.submit(b.recv, timeout=60, **choice)
    for flooder in flooders[2:]:
        eventually(floods[-1].is_held_up, 30)
        floods.append(Flood(flooder, "b", size))
    eventually(lambda: all(flood.is_held_up() for flood in floods), 30)
    assert all(flood.sent * size < 128 * MB for flood in floods)
    with takes(at_most=10):
        for _ in range(3):
            c.send("b", bytes(size), tag="wanted", timeout=10)
        assert waiting.result().sender == c.id
        assert b.recv(timeout=10, **choice).sender == b.recv(timeout=10, **choice).sender == c.id

    for flooder, flood in zip(flooders, floods, strict=True):
        flood.stopping.set()
        for number in range(flood.sent + 1):
            assert b.recv(sender=flooder, timeout=30).body == (number, bytes(size))
    await_empty(c)


def test_a_named_sender_is_never_held_up_by_its_own_other_messages(a, b, pool):
    def send():
        for _ in range(100):
            a.send("b", bytes(MB), tag="data")
        a.send("b", None, tag="done")

    sending = pool.submit(send)
    with pytest.raises(moorings.Timeout):
        b.recv(tag="done", timeout=2)
    assert b.recv(sender="a", tag="done", timeout=30).body is None
    sending.result()


def test_a_poll_finds_a_message_that_is_behind_more_than_a_ring_of_others(a, b, c):
    for _ in range(20):
        a.send("b", bytes(10_000))
    a.flush(timeout=10)
    c.send("b", "here")
    c.flush(timeout=10)
    assert b.recv(sender=c.id, timeout=0).body == "here"


@pytest.mark.parametrize("by", ["name", "id"])
def test_all_that_a_killed_sender_sent_comes_before_peer_gone(cluster, b, by):
    source = """
        import os, sys, moorings
        worker = moorings.connect(sys.argv[1], name="brief")
        print(worker.id)
        for number in range(200):
            worker.send("b", (number, bytes(2_000_000 if number % 50 == 49 else 0)), tag=number % 2)
        os.kill(os.getpid(), 9)
    """
    with script(source, cluster.nodes[0].address) as process:
        id = process.stdout.readline().strip()
        process.wait(60)
    sender = id if by == "id" else "brief"
    for tag in 1, 0:
        for number in range(tag, 200, 2):
            assert b.recv(sender=sender, tag=tag, timeout=10).body[0] == number
        with takes(at_most=5), pytest.raises(moorings.PeerGone, match=id):
            b.recv(sender=sender, tag=tag, timeout=30)
    await_empty(b)


def test_a_wait_for_a_name_outlasts_its_being_unknown_and_is_renewed_after_a_death(
    cluster, connect, b, pool
):
    for life in range(3):
        waiting = pool.submit(b.recv, sender="brief", timeout=20)
        time.sleep(0.6)
        with connect(cluster.nodes[0], "brief") as brief:
            brief.send(b.id, life)
        assert waiting.result().body == life
        with takes(at_most=5), pytest.raises(moorings.PeerGone):
            b.recv(sender="brief", timeout=20)
    with pytest.raises(moorings.PeerGone, match="no live worker is called"):
        b.recv(sender="brief", timeout=0.1)


@pytest.mark.parametrize("fault", ["killed", "paused"])
def test_a_wait_ends_when_the_senders_host_is_expelled(start, connect, fault):
    nodes = start(3, expel_after=3).nodes
    a, b = connect(nodes[0], "a"), connect(nodes[1], "b")
    a.send("b", "last words", tag=1)
    a.flush(timeout=10)
    if fault == "killed":
        nodes[0].kill()
    with paused(*([nodes[0].pid] if fault == "paused" else [])):
        with takes(at_least=2, at_most=20), pytest.raises(moorings.PeerGone):
            b.recv(sender="a", tag=2)
        assert b.recv(sender="a", timeout=5).body == "last words"


def test_a_worker_that_closes_with_messages_aside_frees_them_and_their_senders(a, b):
    a.send("b", a.put(b"unread"))
    flood = Flood(a, b.id, MB)
    with pytest.raises(moorings.Timeout):
        b.recv(tag="never", timeout=1)
    eventually(flood.is_held_up, 30)
    flood.stopping.set()
    b.close()
    flood.thread.join(10)
    assert not flood.thread.is_alive()
    await_empty(a)


def test_bad_tags_and_names_are_refused_and_change_nothing(cluster, a, b):
    a.send("b", "kept")
    with a.put(b"x") as handle:
        for tag in 1.0, True, b"1", (1,), 2**63, -(2**63) - 1, "x" * 1025:
            error = moorings.Refused if type(tag) in (int, str) else TypeError
            with pytest.raises(error, match="tag"):
                a.send("b", handle, tag=tag)
            with pytest.raises(error, match="tag"):
                b.recv(tag=tag, timeout=10)
    for name in "", "x" * 241, "x" * MB, 7:
        for attempt in (
            lambda name: a.send(name, None),
            lambda name: b.recv(sender=name),
            a.watch,
            lambda name: moorings.connect(a.address, name=name),
            lambda name: moorings.connect(a.address, name=name, replace=True),
        ):
            with takes(), pytest.raises(TypeError if name == 7 else moorings.Refused) as raised:
                attempt(name)
            assert len(str(raised.value)) < 200
    with pytest.raises(moorings.Refused, match="name"):
        moorings.connect(a.address, replace=True)
    assert b.recv(timeout=10).body == "kept"
    with pytest.raises(moorings.Timeout):
        b.recv(timeout=0.1)
    assert {worker.name for worker in a.workers()} == {"a", "b"}
    await_empty(a)


# Many messages at once, among threads, and to a worker that dies.

PATIENCE = 60

ECHO = """
    import sys, moorings
    worker = moorings.connect(sys.argv[1], name="echo")
    while True:
        message = worker.recv()
        worker.send(message.sender, message.body)
"""


def test_a_worker_that_is_killed_amid_handoffs_leaves_nothing_held(cluster, a):
    array = noise(100_000)
    handle = a.put(array)
    with script(ECHO, cluster.nodes[1].address):
        for _ in range(500):
            a.send("echo", handle, timeout=PATIENCE)
            a.recv(timeout=PATIENCE).body.drop()
        for _ in range(50):
            a.send("echo", handle)
        handle.drop()
        returned = [a.recv(timeout=PATIENCE)]
    with pytest.raises(moorings.PeerGone):
        while True:
            returned.append(a.recv(sender=returned[0].sender, timeout=PATIENCE))
    assert len(returned) <= 50
    for message in returned:
        with message.body as handle:
            assert np.array_equal(handle.fetch(), array)
    await_empty(a)


def mix(senders, receiver, count):
    """Short messages among long, fused and hasty ones. Each sender's has a thread of its own."""

    def send(sender):
        rng, array = random.Random(sender.id), np.arange(100)
        with sender.put(array) as handle:
            for number in range(count):
                extra = rng.choices([handle, None, bytes(2000), bytes(50_000)], [80, 10, 5, 2])[0]
                if rng.random() < 0.02:
                    extra = sender.put_async(array)
                sender.send(receiver, (number, extra), tag=sender.id)
                if rng.random() < 0.3:
                    time.sleep(0.0015)

    def receive(sender):
        for number in range(count):
            got, extra = receiver.recv(tag=sender.id, timeout=PATIENCE).body
            assert got == number
            if isinstance(extra, moorings.Handle):
                with extra:
                    assert number % 16 or extra.fetch()[-1] == 99

    with ThreadPoolExecutor(2 * len(senders)) as pool:
        for job in [pool.submit(*job) for job in itertools.product([send, receive], senders)]:
            job.result()
    for sender in senders:
        sender.flush()
    with pytest.raises(moorings.Timeout):
        receiver.recv(timeout=0)


def test_messages_of_every_kind_reach_several_threads_once_and_in_order(a, b, c):
    mix([a, b], c, 1000)
    await_empty(a)


def test_a_flush_is_content_with_a_receiver_that_took_the_message_and_left(a, b):
    a.send(b, "stop")
    assert b.recv(timeout=PATIENCE).body == "stop"
    b.close()
    a.flush(timeout=PATIENCE)


# A `send` that waits for a receiver which then goes.
def test_a_blocked_send_raises_if_its_receiver_goes(a, b):
    with pytest.raises(moorings.Timeout):
        while True:
            a.send(b.id, bytes(30_000), timeout=3)
    with a.put(bytes(100_000)) as handle:
        sending = begin(a.send, b.id, handle)
        with pytest.raises(TimeoutError):
            sending.result(0.5)
        b.close()
        assert isinstance(sending.exception(30), moorings.PeerGone)
    await_empty(a)


# `recv_many` gives all that is here, also by the name of a worker that has exited.
def test_recv_many_by_name_gives_all_of_an_exited_workers_messages(a, b, c):
    gone = a.watch("b")
    for step in range(20):
        b.send(a, step)
    b.flush()
    b.close()
    gone.result(timeout=10)
    c.send(a, "last")
    a.recv(sender=c, timeout=10)
    bodies = [message.body for message in a.recv_many(20, sender="b", timeout=10)]
    demand(bodies == list(range(20)), bodies)


# No flush confirms a lost message because another flush has been told of the loss.


def lose_messages(node, receivers, send):
    """Has the receivers leave, and sends to each before the sender's node has heard of that."""
    ids = [receiver.id for receiver in receivers]
    with paused(node.pid):
        for receiver in receivers:
            receiver.close()
        for each in ids:
            send(each)
    return ids


@pytest.fixture
def pair(start, connect):
    """A sender, its node, and three receivers on another host that it has sent to."""
    here, there = start(2).nodes
    sender, receivers = connect(here), [connect(there) for _ in range(3)]
    for receiver in receivers:
        sender.send(receiver.id, "hello")
    sender.flush()
    return sender, here, receivers


def test_one_error_names_every_receiver_that_was_missed(pair):
    sender, node, receivers = pair
    ids = lose_messages(node, receivers, lambda to: sender.send(to, "work"))
    with pytest.raises(moorings.PeerGone) as raised:
        sender.flush(timeout=20)
    assert all(each in str(raised.value) for each in ids)
    sender.flush(timeout=20)


def test_a_thread_hears_of_its_loss_once_though_another_flushed_first(pair):
    sender, node, receivers = pair
    with ThreadPoolExecutor(1) as loser, ThreadPoolExecutor(1) as bystander:
        bystander.submit(sender.send, receivers[1].id, "arrives").result()
        lose_messages(node, receivers[:1], lambda to: loser.submit(sender.send, to, "x").result())
        with pytest.raises(moorings.PeerGone):
            sender.flush(timeout=20)
        with pytest.raises(moorings.PeerGone):
            loser.submit(sender.flush, timeout=20).result()
        for thread in (loser, bystander):
            thread.submit(sender.flush, timeout=20).result()


def test_flushes_that_wait_together_all_hear_of_a_loss(start, connect):
    here, there = start(2).nodes
    receiver = connect(there)

    async def main():
        async with await moorings.aio.connect(here.address) as sender:
            await sender.send(to := receiver.id, "hello")
            await sender.flush()
            with paused(here.pid):
                receiver.close()
                await sender.send(to, "work")
                flushes = [asyncio.create_task(sender.flush(timeout=20)) for _ in range(3)]
                await asyncio.sleep(0.05)
            errors = await asyncio.gather(*flushes, return_exceptions=True)
            assert [type(error) for error in errors] == [moorings.PeerGone] * 3
            await sender.flush(timeout=20)

    asyncio.run(main())


@pytest.mark.parametrize("wrap", [lambda call: call, asyncio.gather], ids=["awaited", "gathered"])
def test_a_task_hears_of_its_loss_once_though_another_flushed_first(start, connect, wrap):
    here, there = start(2).nodes
    receiver = connect(there)

    async def is_told(sender):
        try:
            await wrap(sender.flush(timeout=20))
        except moorings.PeerGone:
            return True
        return False

    async def main():
        async with await moorings.aio.connect(here.address) as sender:
            await sender.send(to := receiver.id, "hello")
            await sender.flush()
            with paused(here.pid):
                receiver.close()
                await wrap(sender.send(to, "work"))
            assert [await asyncio.create_task(is_told(sender)) for _ in range(2)] == [True, False]
            assert [await is_told(sender) for _ in range(2)] == [True, False]

    asyncio.run(main())
