"""Receiving by sender and by tag."""

import concurrent.futures
import contextlib
import random
import threading
import time

import numpy as np
import pytest

import moorings
from support import MB, await_empty, eventually, noise, script, takes
from support.faults import paused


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
