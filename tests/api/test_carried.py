"""A fetched value travels with its handle."""

import copy
import ctypes
import json
import os
import pickle
import signal
import subprocess
import time

import numpy as np
import pytest

import moorings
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
from support.faults import paused


def why(node, handle):
    return command("why", handle.id, "--json", node=node, check=False).stdout


@pytest.mark.both_shapes
@pytest.mark.parametrize("size", [100, MB])
def test_the_owner_forgets_a_holder_who_has_fetched(start, connect, size):
    nodes = start(3, carry_limit=max(size, 16 << 10)).nodes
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
            sender.create(1, "u1")
        with paused(nodes[0].pid):
            os.kill(nodes[1].pid, signal.SIGCONT)
            assert np.array_equal(receiver.recv(timeout=30).body.fetch(), array)
            assert receiver.recv(timeout=10).body == "the next"


def test_a_drain_waits_for_the_mail_that_its_host_has_yet_to_deliver(start, connect):
    nodes, nbytes = start(4).nodes, 1000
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


def test_fetches_carry_one_mebibyte_and_a_drop_makes_room_for_more(start, connect):
    worker = connect(start(2).nodes[0])
    handles = [worker.put(noise(16 << 10, seed)) for seed in range(70)]
    worker.fetch_many(handles)
    assert [handle.carried for handle in handles] == [True] * 64 + [False] * 6
    await_stats(worker, values=6)
    another = copy.copy(handles[0])
    handles[0].drop()
    handles[-1].fetch()
    assert not handles[-1].carried
    another.drop()
    handles[-1].fetch()
    assert handles[-1].carried


def test_a_value_of_over_a_mebibyte_is_never_carried(start, connect):
    handle = connect(start(2, carry_limit=4 * MB).nodes[0]).put(noise(MB + 8))
    handle.fetch()
    assert not handle.carried


def test_a_carried_handle_is_fetched_in_every_way_and_each_array_is_its_own(start, connect):
    worker, array = connect(start(2).nodes[0]), np.arange(600.0).reshape(20, 30)
    handle = worker.put(array)
    handle.fetch()
    await_empty(worker)
    wholes = [handle.fetch(), *worker.fetch_many([handle]), handle.fetch_async().result(10)]
    assert all(np.array_equal(whole, array) and not whole.flags.writeable for whole in wholes)
    assert np.array_equal(handle[3:9, ::7], array[3:9, ::7])
    assert np.array_equal(handle.fetch_rows(18, 20), array[18:])
    ctypes.memset(wholes[0].ctypes.data, 255, array.nbytes)
    assert np.array_equal(handle.fetch(), array)
    handle.drop()
    assert np.array_equal(wholes[1], array)
    with pytest.raises(moorings.HandleDropped):
        handle.fetch()


def test_a_carried_fetch_needs_the_lease_and_never_revives(start, connect):
    nodes = start(3, expel_after=2).nodes
    worker, witness = connect(nodes[0]), connect(nodes[1])
    (handle,) = carried(worker, 1)
    ticket = worker.dumps(handle)
    with paused(nodes[0].pid):
        eventually(lambda: nodes[0].id not in witness.stats()["hosts"], 20)
        with pytest.raises((moorings.Unavailable, moorings.Expelled)):
            handle.fetch(timeout=0.2)
    eventually(lambda: not worker.alive)
    assert connect(nodes[0]).loads(ticket).fetch() == bytes(16_000)
    for use in (handle.fetch, lambda: copy.copy(handle), lambda: pickle.dumps(handle)):
        with pytest.raises(moorings.Expelled):
            use()


@pytest.mark.parametrize("route", ROUTES)
def test_a_container_carries_containers_and_holds_their_nests(start, connect, route):
    a, b = map(connect, start(2).nodes)
    handle = a.put(noise(MB, 1))
    for depth in range(3):
        handle = a.put([handle, depth])
        handle.fetch()
    await_stats(a, values=1)
    hand_over, collect = ROUTES[route]
    data = hand_over(a, b.id, a.put([handle, None]))
    del handle
    time.sleep(SETTLE_SECONDS)
    handle = collect(b, data)
    for expected in (None, 2, 1, 0):
        handle, depth = handle.fetch()
        assert (depth, handle.carried) == (expected, expected != 0)
    assert np.array_equal(handle.fetch(), noise(MB, 1))
    handle.drop()
    await_empty(b)
