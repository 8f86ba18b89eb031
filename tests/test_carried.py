"""A fetched value travels with its handle."""

import json
import os
import pickle
import signal
import subprocess
import time

import numpy as np
import psutil
import pytest

from faults import fill, paused
from support import (
    MB,
    MOORINGS,
    SETTLE_SECONDS,
    WARM_POOL_BYTES,
    await_empty,
    await_stats,
    command,
    eventually,
    noise,
    shared_bytes,
)


def why(node, handle):
    return command("why", handle.id, "--json", node=node, check=False).stdout


@pytest.mark.both_shapes
@pytest.mark.parametrize("size", [100, pytest.param(100 * MB, marks=pytest.mark.slow)])
def test_the_owner_forgets_a_holder_who_has_fetched(start, connect, size):
    nodes = start(3, **({"carry_limit": size + MB} if size > MB else {})).nodes
    a, b, c = map(connect, nodes)
    array = noise(size)
    original = a.put(array)
    a.send(b.id, original)
    handle = b.recv(timeout=10).body
    eventually(lambda: json.dumps(b.id) in why(nodes[0], handle))

    assert np.array_equal(handle.fetch(), array)
    eventually(lambda: json.dumps(b.id) not in why(nodes[0], handle))
    assert json.dumps(a.id) in why(nodes[0], handle)
    original.drop()
    eventually(lambda: a.stats()["hosts"][nodes[0].id]["stored_bytes"] == 0)
    eventually(lambda: shared_bytes(nodes[0]) < 2 * WARM_POOL_BYTES)

    b.send(c.id, handle)
    b.close()
    with c.recv(timeout=30).body as passed:
        assert (passed.id, passed.shape) == (original.id, array.shape)
        time.sleep(SETTLE_SECONDS)
        nodes[0].kill()
        nodes[1].kill()
        assert np.array_equal(passed.fetch(timeout=10), array)


# How a sender hands something to a receiver, and how the receiver then gets it.
ROUTES = {
    "message": (lambda w, to, h: w.send(to, h), lambda w, _: w.recv(timeout=10).body),
    "addressed": (lambda w, to, h: w.dumps(h, to=to), lambda w, data: w.loads(data)),
    "open": (lambda w, to, h: w.dumps(h), lambda w, data: w.loads(data)),
    "pickle": (lambda w, to, h: pickle.dumps(h), lambda w, data: pickle.loads(data)),
}


@pytest.mark.parametrize("nested", [False, True])
@pytest.mark.parametrize("route", ROUTES)
def test_a_carried_handle_goes_every_way_that_a_handle_can(start, connect, route, nested):
    a, b, c = map(connect, start(3, carry_limit=4 * MB).nodes)
    array = noise(MB)
    a.send(b.id, a.put({"inner": a.put(array)}))
    handle = b.recv(timeout=10).body
    handle.fetch()
    await_stats(a, values=1)

    hand_over, collect = ROUTES[route]
    data = hand_over(b, c.id, b.put([handle]) if nested else handle)
    b.close()
    time.sleep(SETTLE_SECONDS)
    handle = collect(c, data).fetch()[0] if nested else collect(c, data)
    assert np.array_equal(handle.fetch()["inner"].fetch(), array)
    handle.drop()
    await_empty(a)


def acquainted(connect, nodes):
    """A sender and a receiver, whose hosts have a connection already."""
    sender, receiver = map(connect, nodes[:2])
    sender.send(receiver, "hello")
    receiver.recv(timeout=10)
    return sender, receiver


def test_a_carried_value_that_has_reached_a_host_outlives_its_senders(start, connect):
    nodes = start(3, expel_after=10).nodes
    sender, receiver = acquainted(connect, nodes)
    array = noise(800)
    handle = sender.put(array)
    handle.fetch()
    await_stats(sender, values=0)
    with paused(nodes[1].pid):
        sender.send(receiver, handle)
        sender.send(receiver, "the next")
        # A node writes to its links at the end of a turn, and these calls take a turn each.
        for _ in range(3):
            handle.fetch()
        with paused(nodes[0].pid):
            os.kill(nodes[1].pid, signal.SIGCONT)
            assert np.array_equal(receiver.recv(timeout=30).body.fetch(), array)
            assert receiver.recv(timeout=10).body == "the next"


@pytest.mark.parametrize("nbytes", [1000, 100_000], ids=["carried", "long body"])
def test_a_drain_waits_for_the_mail_that_its_host_has_yet_to_deliver(start, connect, nbytes):
    nodes = start(4).nodes
    sender, receiver = acquainted(connect, nodes)
    handle = sender.put(b"x" * 1000)
    handle.fetch()
    command("drain", node=nodes[0])
    with paused(nodes[1].pid):
        sender.send(receiver, (handle, bytes(nbytes)))
        sender.close()
        drain = subprocess.Popen([MOORINGS, "drain", "--node", nodes[0].address])
        with pytest.raises(subprocess.TimeoutExpired):
            drain.wait(2)
    assert drain.wait(60) == 0
    nodes[0].kill()
    handle, padding = receiver.recv(timeout=10).body
    assert (bytes(handle.fetch()), padding) == (b"x" * 1000, bytes(nbytes))


def carried(worker, count, byte=0):
    puts = [worker.put_async(bytes([byte]) * 16_000) for _ in range(count)]
    worker.fetch_many(handles := [put.result() for put in puts])
    return handles


def test_carried_values_that_find_a_host_full_wait_with_their_senders(start, connect):
    """All but the first 32 MiB, that is. The rest would be in the receiving node's own memory."""
    cluster = start(1, copies=1, memory="16MiB")
    full, roomy = cluster.nodes[0], cluster.add_node(memory="256MiB")
    receiver, sender, witness = connect(full), connect(roomy), connect(full)
    held = fill(receiver)
    for number in range(40):
        sender.send(receiver, carried(sender, 250, number))
        sender.send(witness, number)
        assert witness.recv(timeout=30).body == number
    memory = psutil.Process(full.pid).memory_info()
    assert memory.rss - memory.shared < 96 * MB
    held.clear()
    for number in range(40):
        handles = receiver.recv(timeout=30).body
        assert [bytes(h.fetch()) for h in handles] == [bytes([number]) * 16_000] * 250
        del handles


def test_a_value_that_is_being_pulled_keeps_its_room_when_a_message_brings_it(start, connect):
    """Its first message holds back later ones, which would take all the room that comes."""
    cluster = start(1, copies=1, memory="16MiB")
    full, slow, other = cluster.nodes[0], *(cluster.add_node(memory="256MiB") for _ in range(2))
    receiver, filler, witness = (connect(full) for _ in range(3))
    sender, second = connect(slow), connect(other)

    def send(worker, to, body):
        worker.send(to, body)
        worker.send(witness, None)
        witness.recv(timeout=30)

    (first,) = carried(sender, 1)
    sender.send(second, first)
    again = second.recv(timeout=10).body
    _held = fill(filler)
    # So many wait for room that the sender's have to be pulled.
    for _ in range(16):
        send(sender, filler, carried(sender, 250))
    send(sender, receiver, first)
    for _ in range(8):
        send(sender, receiver, carried(sender, 250))
    with paused(slow.pid):
        filler.close()
        time.sleep(SETTLE_SECONDS)
        send(second, receiver, again)
    assert bytes(receiver.recv(sender=sender, timeout=20).body.fetch()) == bytes(16_000)
    for _ in range(8):
        assert len(receiver.recv(sender=sender, timeout=20).body) == 250
