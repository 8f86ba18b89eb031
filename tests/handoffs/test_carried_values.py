"""A value's bytes travel with its handle, or ahead of it."""

import contextlib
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
    WrongAnswer,
    await_empty,
    await_stats,
    command,
    demand,
    eventually,
    noise,
    shared_bytes,
    takes,
)
from support.faults import keepers, paused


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


# One body takes 1 MiB of carried bytes. The rest are put again, under other ids.

SIZE = 16 << 10
MOST_CARRIED = 64


def all_carried(worker, count):
    """More than fetches alone would carry, since whatever is loaded stays carried."""
    tickets = []
    for seed in range(count):
        with worker.put(noise(SIZE, seed)) as handle:
            handle.fetch()
            tickets.append(worker.dumps(handle))
    handles = [worker.loads(ticket) for ticket in tickets]
    assert all(handle.carried for handle in handles)
    return handles


def by_message(sender, receiver, body):
    sender.send(receiver, body)
    return receiver.recv(timeout=10).body


def by_name(sender, receiver, body):
    sender.publish("state", body)
    found = receiver.lookup("state")
    sender.unpublish("state")
    return found


WAYS = {
    "message": by_message,
    "open": lambda a, b, body: b.loads(a.dumps(body)),
    "addressed": lambda a, b, body: b.loads(a.dumps(body, to=b.id)),
    "container": lambda a, b, body: by_message(a, b, a.put(body)).fetch(),
    "name": by_name,
}


@pytest.mark.parametrize("way", WAYS)
def test_handles_keep_their_order_identity_and_bytes_when_some_are_put_again(start, connect, way):
    a, b, _ = map(connect, start(3).nodes)
    sent = all_carried(a, 100)
    sent.insert(3, a.put(noise(100_000, 1)))
    got = WAYS[way](a, b, sent)
    assert got == sent
    assert [(h.id, hash(h), h.shape) for h in got] == [(h.id, hash(h), h.shape) for h in sent]
    assert [h.carried for h in got] == [True] * 3 + [False] + [True] * 61 + [False] * 36
    assert sum(h.carried for h in sent) == 100
    a.close()
    await_stats(b, values=37)
    assert np.array_equal(got.pop(3).fetch(), noise(100_000, 1))
    for seed, handle in enumerate(got):
        with handle:
            assert np.array_equal(handle.fetch(), noise(SIZE, seed))
    await_empty(b)


def test_a_value_is_put_again_once_however_many_of_its_handles_go(start, connect):
    a, b = map(connect, start(2).nodes)
    *others, handle = all_carried(a, MOST_CARRIED + 1)
    copies = [a.loads(a.dumps(handle)) for _ in range(200)]
    _, got = by_message(a, b, (others, copies))
    await_stats(b, values=1)
    assert set(got) == {handle} and np.array_equal(got[-1].fetch(), noise(SIZE, MOST_CARRIED))


@pytest.mark.parametrize("way", WAYS)
def test_a_body_has_the_bytes_of_a_value_once_however_many_of_its_handles_go(start, connect, way):
    a, b = map(connect, start(2).nodes)
    grid, mask = all_carried(a, 2)
    tasks = [(step, grid, mask) for step in range(100)]
    assert len(a.dumps(tasks)) < 3 * SIZE
    got = WAYS[way](a, b, tasks)
    assert got == tasks and all(it.carried for _, *handles in got for it in handles)
    a.close()
    for _, *handles in got:
        for seed, handle in enumerate(handles):
            with handle:
                assert np.array_equal(handle.fetch(), noise(SIZE, seed))


def test_a_carried_container_that_is_put_again_keeps_its_nest(start, connect):
    a, b = map(connect, start(2).nodes)
    container = a.put([a.put(noise(100_000, 1))])
    container.fetch()
    ticket = a.dumps(container)
    del container
    body = [*all_carried(a, MOST_CARRIED), a.loads(ticket)]
    assert body[-1].carried
    got = by_message(a, b, body)[-1]
    a.close()
    assert not got.carried and got == body[-1]
    await_stats(b, values=2)
    assert np.array_equal(pickle.loads(pickle.dumps(got)).fetch()[0].fetch(), noise(100_000, 1))


def test_ls_says_which_value_one_was_put_again_from(start, connect):
    nodes = start(2).nodes
    worker = connect(nodes[0])
    last = worker.loads(worker.dumps(all_carried(worker, MOST_CARRIED + 1)))[-1]
    await_stats(worker, values=1)
    [value] = json.loads(command("ls", "--json", node=nodes[1]).stdout)["values"]
    assert value["site"] == f"{last.id}, put again"
    assert "put again" in command("why", last.id, node=nodes[1]).stdout
    eventually(lambda: worker.id in command("why", value["id"], node=nodes[1]).stdout)


def test_a_send_that_cannot_put_them_again_sends_nothing_and_leaks_nothing(start, connect):
    nodes = start(2).nodes
    sender, receiver = connect(nodes[0]), connect(nodes[0])
    handles = all_carried(sender, 100)
    await_stats(sender, values=0)
    with paused(nodes[1].pid):
        with pytest.raises((moorings.NotSaved, moorings.Timeout)):
            sender.send(receiver, handles, timeout=0.5)
        assert len(by_message(sender, receiver, handles[:MOST_CARRIED])) == MOST_CARRIED
    await_empty(sender)


# A value's bytes leave with its first message, once values from its line are being fetched.

HOSTS = 6  # So that some are not among a host's three ordinary backups.
CHEAP = 256 << 10  # Whether a longer value is pushed depends on how quickly puts are saved.
MOST_WASTED = 4  # For one value that was fetched.


class Line:
    """One line of code, whose values go to hosts that don't keep them."""

    def __init__(self, cluster, connect):
        self.cluster, self.connect = cluster, connect
        self.receivers = {node.address: connect(node) for node in cluster.nodes[1:]}
        self.observer = connect(cluster.nodes[0])

    @staticmethod
    def put(maker, array):
        return maker.put(array)

    def hand_over(self, array):
        # A new worker has no habit for its backups to follow.
        maker = self.connect(self.cluster.nodes[0])
        with self.put(maker, array) as handle:
            kept_by = keepers(handle, self.cluster)
            self.node = next(node for node in self.cluster.nodes if node not in kept_by)
            maker.send(receiver := self.receivers[self.node.address], handle)
        return receiver.recv(timeout=10).body

    def read(self, handle, array):
        with handle:
            assert np.array_equal(handle.fetch(timeout=10), array)
        # The value goes only after the owner has heard all that the reader's host has said.
        await_empty(self.observer)

    def copies(self):
        return sum(bool(host["stored_bytes"]) for host in self.observer.stats()["hosts"].values())


@pytest.mark.parametrize(("size", "encrypts"), [(40_001, True), (CHEAP, False), (CHEAP, True)])
def test_the_bytes_come_unasked_once_the_line_has_been_fetched(start, connect, size, encrypts):
    line = Line(start(HOSTS, encrypt_values=encrypts), connect)
    line.read(line.hand_over(array := noise(size)), array)
    # More than one fetch earns, so fetches of bytes that were there already must count too.
    for _ in range(MOST_WASTED + 1):
        handle = line.hand_over(array := noise(size))
        eventually(lambda: line.copies() == 3)
        with paused(*(node.pid for node in line.cluster.nodes if node is not line.node)):
            assert np.array_equal(handle.fetch(timeout=5), array)
        line.read(handle, array)


def test_a_line_that_is_not_fetched_moves_few_bytes_or_none(start, connect):
    line, array = Line(start(HOSTS), connect), noise(CHEAP)

    def spares_after(count):
        handles = [line.hand_over(array) for _ in range(count)]

        def spare():
            hosts = line.observer.stats()["hosts"].values()
            return sum(host["stored_bytes"] for host in hosts) // CHEAP - 2 * count

        return handles, spare

    handles, spare = spares_after(3)
    eventually(lambda: spare() == 0)
    first, *others = handles
    for handle in others:
        handle.drop()
    line.read(first, array)

    handles, spare = spares_after(3 * MOST_WASTED)
    eventually(lambda: spare() == MOST_WASTED)
    for handle in handles:
        handle.drop()
    await_empty(line.observer)


def test_bytes_for_a_paused_host_hold_up_nothing_and_stay_right(start, connect):
    line = Line(cluster := start(HOSTS), connect)
    line.read(line.hand_over(array := noise(2 * MB)), array)
    maker, sent = connect(cluster.nodes[0]), []
    for _ in range(MOST_WASTED):
        handle = line.put(maker, array := noise(2 * MB))
        node = next(node for node in cluster.nodes if node not in keepers(handle, cluster))
        with paused(node.pid), takes(at_most=2), handle:
            maker.send(receiver := line.receivers[node.address], handle)
            for number in range(20):
                maker.send(line.observer, number)
                assert line.observer.recv(timeout=2).body == number
        sent.append((receiver.recv(timeout=10).body, array))
    for handle, array in sent:
        with handle:
            assert np.array_equal(handle.fetch(timeout=10), array)
    await_empty(maker)


# A handle whose bytes are on its receiver's host comes with a pin that can be taken back.


def begin_fetching(worker):
    """Only a worker that has been fetching is given pins."""
    with worker.put(bytes(99_999)) as handle:
        worker.fetch_many([handle] * 64)


def hand_over(sender, receiver, value):
    with sender.put(value, to=receiver) as handle:
        sender.send(receiver, handle)


@pytest.fixture
def pair(start, connect):
    """Each of the two hosts has every value."""

    def pair(**settings):
        near, far = start(2, **settings).nodes
        begin_fetching(receiver := connect(far))
        return connect(near), receiver, far

    return pair


def test_a_fetch_of_what_was_delivered_does_not_wait_for_the_node(pair):
    sender, receiver, far = pair()
    values = [noise(nbytes) for nbytes in (0, 4096, MB)]
    for value in values:
        sender.send(receiver, sender.put_async(value, to=receiver))
    handles = [receiver.recv().body for _ in values]
    with paused(far.pid):
        fetched = [handles[0].fetch(timeout=5), *receiver.fetch_many(handles[1:], timeout=5)]
    assert np.array_equal(handles[2].fetch(), values[2])
    del handles
    await_stats(sender, values=0)
    for _ in range(8):
        receiver.put(noise(MB)).drop()
    assert all(map(np.array_equal, fetched, values))
    del fetched
    await_empty(sender)


def test_a_dropped_handle_takes_no_pin(pair):
    sender, receiver, _ = pair()
    kept = sender.put(noise(MB))
    sender.send(receiver, kept)
    (handle := receiver.recv().body).drop()
    with pytest.raises(moorings.HandleDropped):
        handle.fetch()


def test_values_that_displace_each_other_each_give_their_own_bytes(pair):
    sender, receiver, _ = pair(carry_limit=1)
    for _ in range(4):
        handles = [sender.put(b"%9d" % number) for number in range(300)]
        for step in 1, 64, 128:
            sender.send(receiver, handles[::step] * 2)
            wanted = [b"%9d" % number for number in range(0, 300, step)] * 2
            assert receiver.fetch_many(receiver.recv().body) == wanted
    del handles
    await_empty(sender)


def test_memory_comes_back_from_a_handle_that_was_never_fetched(pair):
    sender, receiver, far = pair()
    hand_over(sender, receiver, noise(48 * MB))
    with receiver.recv().body:
        assert shared_bytes(far) > 48 * MB
    # Asking the node would itself make it take its pins back.
    eventually(lambda: shared_bytes(far) < 24 * MB)


def test_unread_messages_keep_nothing_from_being_spilled(pair, tmp_path):
    sender, receiver, _ = pair(memory="32MiB", spill_directory=tmp_path)
    values = [noise(4 * MB) for _ in range(24)]
    for value in values:
        hand_over(sender, receiver, value)
    for value in values:
        assert np.array_equal(receiver.recv().body.fetch(), value)
    await_empty(sender)


def test_a_dead_nodes_pin_gives_the_right_bytes_or_an_error(pair):
    sender, receiver, far = pair()
    values = [noise(MB) for _ in range(2)]
    for value in values:
        hand_over(sender, receiver, value)
    handles = [receiver.recv().body for _ in values]
    fetched = [handles[0].fetch()]
    far.kill()
    with contextlib.suppress(moorings.Expelled):
        fetched.append(handles[1].fetch())
    far.restart()
    assert all(map(np.array_equal, fetched, values))
    eventually(lambda: not receiver.alive)
    with pytest.raises(moorings.Expelled):
        handles[1].fetch()


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 6204")
def test_a_small_value_is_carried_after_fetch_async(start, connect):
    cluster = start(3)
    maker = connect(cluster.nodes[0])
    made = maker.put(b"tide" * 200)
    reader = connect(next(node for node in cluster.nodes if node.id not in made.hosts))
    maker.send(reader.id, made)
    handle = reader.recv(timeout=60).body
    assert handle.fetch_async().result(60) == b"tide" * 200
    demand(handle.carried, "it is not carried")
