"""Whoever holds a container holds every value that can be reached from it."""

import asyncio
import base64
import bz2
import collections
import concurrent.futures
import contextlib
import contextvars
import copy
import gc
import gzip
import json
import lzma
import pickle
import signal
import threading
import time
import tracemalloc
import weakref
import zlib
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest

import moorings
from faults import Saved, keepers, paused
from moorings import aio
from support import (
    MB,
    RECLAIM_SECONDS,
    SETTLE_SECONDS,
    await_empty,
    await_stats,
    command,
    eventually,
    script,
)


def by_message(sender, receiver, handle):
    sender.send(receiver.id, handle)
    return receiver.recv(timeout=60).body


def by_open_ticket(sender, receiver, handle):
    ticket = sender.dumps(handle)
    handle.drop()
    return receiver.loads(ticket)


def by_addressed_ticket(sender, receiver, handle):
    ticket = sender.dumps(handle, to=receiver.id)
    handle.drop()
    return receiver.loads(ticket)


def by_reusable_ticket(sender, receiver, handle):
    ticket = sender.dumps(handle, reusable=True)
    handle.drop()
    receiver.loads(ticket).drop()
    loaded = receiver.loads(ticket)
    sender.cancel(ticket)
    return loaded


ROUTES = [by_message, by_open_ticket, by_addressed_ticket, by_reusable_ticket]


def pass_along_every_route(handle, *workers):
    """From the first worker to each in turn. Only the handle that is returned is left."""
    for turn, route in enumerate(ROUTES):
        with handle:
            handle = route(workers[turn % len(workers)], workers[(turn + 1) % len(workers)], handle)
    return handle


def why(handle, node):
    return json.loads(command("why", handle.id, "--json", node=node).stdout)


def numbered(worker, count):
    handles = []
    for first in range(0, count, 500):
        saving = [worker.put_async(b"%d" % n) for n in range(first, min(count, first + 500))]
        handles += [future.result() for future in saving]
    return handles


def wrapped(worker, handle, depth):
    for _ in range(depth):
        with handle:
            handle = worker.put([handle])
    return handle


def unwrapped(handle, depth):
    for _ in range(depth):
        with handle:
            (handle,) = handle.fetch(timeout=10)
    return handle


@pytest.mark.parametrize("width", [1000, pytest.param(100_000, marks=pytest.mark.heavy)])
def test_a_wide_nest_goes_by_every_route(start, connect, width):
    a, b, c = map(connect, start(3, carry_limit=1, memory=2048 * MB).nodes)
    container = pass_along_every_route(a.put(numbered(a, width)), a, b, c)
    await_stats(a, values=width + 1, handles=width + 1)
    with container:
        inner = container.fetch()
    assert [bytes(value) for value in b.fetch_many(inner)] == [b"%d" % n for n in range(width)]
    del inner
    await_empty(a)


@pytest.mark.slow
def test_a_deep_nest_goes_by_every_route(a, b, c):
    depth = 10_000
    outer = pass_along_every_route(wrapped(a, a.put(b"pearl"), depth), a, b, c)
    await_stats(a, values=depth + 1, handles=depth + 1)
    with outer, unwrapped(copy.copy(outer), depth) as innermost:
        assert innermost.fetch() == b"pearl"
    await_empty(a)


def test_a_value_that_many_containers_share_is_handed_over_once(a, b):
    """There are 2**60 ways down to the first value."""
    pair = [a.put(b"left"), a.put(b"right")]
    for _ in range(60):
        pair = [a.put(pair), a.put(pair[::-1])]
    before = a.stats()["handoffs"]
    received = by_message(a, b, [*pair, pair[0]])
    assert a.stats()["handoffs"] - before == 3 + 120
    del pair
    await_stats(a, values=122, handles=3 + 120)
    handle = received.pop()
    del received
    for _ in range(60):
        handle = handle.fetch()[0]
    assert handle.fetch() == b"left"
    await_stats(a, values=1, handles=1)


def test_handles_that_are_fetched_out_of_a_container_are_handles_of_their_own(a, b):
    container = by_message(a, b, wrapped(a, a.put(b"pearl"), 2))
    first, second = container.fetch()[0], b.fetch_many([container])[0][0]
    first.drop()
    container.drop()
    await_stats(a, values=2, handles=2)
    assert bytes(unwrapped(second, 1).fetch()) == b"pearl"
    await_empty(a)


def test_a_put_that_nobody_waits_for_holds_its_nest(a, b):
    with wrapped(a, a.put(b"pearl"), 1) as middle:
        saving = a.put_async([middle])
    outer = saving.result()
    await_stats(a, values=3, handles=3)
    with outer:
        assert unwrapped(by_message(a, b, outer), 2).fetch() == b"pearl"
    await_empty(a)


def test_a_container_that_is_dropped_during_its_fetch_gives_live_handles(cluster, connect):
    maker = connect(cluster.nodes[0])
    with wrapped(maker, maker.put(b"pearl"), 2) as made:
        both = keepers(made, cluster)
        reader = connect(next(node for node in cluster.nodes if node not in both))
        container = by_message(maker, reader, made)
    with concurrent.futures.ThreadPoolExecutor() as pool, paused(*(node.pid for node in both)):
        fetching = pool.submit(container.fetch)
        time.sleep(SETTLE_SECONDS)
        assert not fetching.done()
        container.drop()
    (middle,) = fetching.result(20)
    await_stats(reader, values=2)
    assert unwrapped(middle, 1).fetch() == b"pearl"


def test_a_fetch_that_carries_an_inner_value_leaves_it_saved_for_its_container(start, connect):
    a, b, c = map(connect, start(3).nodes)
    container = by_message(a, b, wrapped(a, a.put(b"pearl"), 1))
    (inner,) = container.fetch()
    assert inner.fetch() == b"pearl" and inner.carried and container.carried
    await_stats(a, values=1)
    time.sleep(SETTLE_SECONDS)
    assert why(inner, b)["stored"]
    container, inner = by_message(b, c, (container, inner))
    b.close()
    assert inner.carried and not container.fetch()[0].carried
    assert unwrapped(pickle.loads(pickle.dumps(container)), 1).fetch() == inner.fetch() == b"pearl"


def test_a_carried_value_in_a_nest_outlives_the_host_that_carried_it(start, connect):
    cluster = start(4)
    a, b, c = map(connect, cluster.nodes[:3])
    inner = by_message(a, b, a.put(b"pearl"))
    assert inner.fetch() == b"pearl" and inner.carried
    await_stats(a, values=0)
    container = by_message(b, c, wrapped(b, inner, 2))
    cluster.nodes[1].kill()
    innermost = unwrapped(container, 2)
    assert (innermost.id, innermost.fetch(timeout=10)) == (inner.id, b"pearl")


def test_why_names_the_worker_that_holds_a_value_through_a_container(a, b):
    inner = a.put(b"pearl")
    with by_message(a, b, wrapped(a, inner, 2)):

        def holders():
            return [(each["kind"], each["id"]) for each in why(inner, a)["value"]["holders"]]

        eventually(lambda: holders() == [("worker", b.id)], explain=holders)
    await_empty(a)


def test_ls_shows_a_containers_open_ticket_once_with_the_size_of_its_nest(a, b):
    inner = [a.put(bytes(1000)), by_message(b, a, b.put(bytes(2000))), a.put(bytes(3000))]
    with a.put(inner) as container:
        a.dumps(container)
    del inner
    (ticket,) = json.loads(command("ls", "--json", node=a).stdout)["tickets"]
    assert ticket["nbytes"] == 6000 + container.nbytes
    command("cancel", ticket["id"], node=a)
    await_empty(a)


def test_a_ticket_whose_graph_is_garbage_gives_an_error_and_holds_nothing(a, b):
    with a.put(b"pearl") as inner, a.put([inner]) as container:
        ticket = a.dumps(container, reusable=True)
    # The graph's one index is followed by the container's label and a body of a few bytes.
    refused = 0
    for at in range(len(ticket) - 24, len(ticket) - 4):
        content = ticket[:at] + bytes([ticket[at] ^ 0x55]) + ticket[at + 1 : -4]
        try:
            b.loads(content + zlib.crc32(content).to_bytes(4, "little"), timeout=0.2)
        except moorings.Error as error:
            refused += "what a container holds" in str(error)
    assert refused
    a.cancel(ticket)
    await_empty(a)


def test_an_expelled_worker_loses_its_nests(cluster, a, b):
    container = by_message(a, b, wrapped(a, a.put(b"pearl"), 2))
    (middle,) = container.fetch()
    cluster.nodes[1].restart()
    eventually(lambda: not b.alive)
    for handle in (container, middle):
        for use in (handle.fetch, handle.__copy__, lambda handle=handle: a.put([handle])):
            with pytest.raises(moorings.Expelled):
                use()
    await_empty(a)


@pytest.mark.slow
@pytest.mark.parametrize("fate", ["killed", "cut off"])
def test_a_value_two_containers_deep_outlives_all_their_keepers(start, connect, fate):
    """Its holder has fetched nothing, and every host that keeps a container is expelled."""
    cluster = start(7, carry_limit=1)
    writer, *others = map(connect, cluster.nodes)
    for other in others * 20:
        saved = Saved.put(other, MB).hand(other, writer)
        with saved.handle, writer.put([saved.handle]) as middle:
            outer = writer.put([middle])
            doomed = {*keepers(outer, cluster), *keepers(middle, cluster)}
            spared = set(keepers(saved.handle, cluster))
        if not doomed & spared:
            break
    node = next(node for node in cluster.nodes if node not in doomed | spared)
    holder = connect(node)
    with outer:
        outer = by_message(writer, holder, outer)
    await_stats(holder, values=3)
    with paused(*(keeper.pid for keeper in doomed)):
        for keeper in doomed:
            if fate == "killed":
                keeper.kill()
            command("expel", keeper.id, node=node)
        time.sleep(RECLAIM_SECONDS)
        assert why(saved.handle, node)["stored"]
    if fate == "cut off":
        eventually(lambda: len(holder.stats()["hosts"]) == 7, 30)
        eventually(lambda: holder.stats()["values"] == 3, 30)
        Saved(unwrapped(outer, 2), saved.seed).check()
    outer.drop()
    await_empty(holder)


class Compressed:
    """Pickles its own state."""

    def __init__(self, sst):
        self.sst = sst

    def __getstate__(self):
        return zlib.compress(pickle.dumps(self.sst))

    def __setstate__(self, state):
        self.sst = pickle.loads(zlib.decompress(state))


class Lazy(Compressed):
    def __setstate__(self, state):
        self.load = lambda: pickle.loads(zlib.decompress(state))


@pytest.mark.parametrize("extra", [None, lambda: 1], ids=["by name", "with definitions"])
@pytest.mark.parametrize("is_carried", [False, True], ids=["listed", "carried"])
def test_a_handle_in_an_inner_pickle_is_held_for_every_load(start, connect, extra, is_carried):
    a, b = (connect(node) for node in start(2).nodes)
    with a.put(b"tide") as handle:
        if is_carried:
            handle.fetch()
        state = Compressed(Compressed(handle)), extra
        container, ticket = a.put(state), a.dumps(state, reusable=True)
        a.publish("state", state)
    for load in container.fetch, lambda: b.loads(ticket), lambda: b.lookup("state"):
        for _ in range(2):
            with load()[0].sst.sst as loaded:
                assert loaded.fetch() == b"tide"
    container.drop()
    a.cancel(ticket)
    a.unpublish("state")
    await_empty(a)


@pytest.mark.parametrize("is_carried", [False, True], ids=["listed", "carried"])
def test_an_inner_pickle_can_be_loaded_late(start, connect, is_carried):
    a, b = (connect(node) for node in start(2).nodes)
    with a.put(b"tide") as handle:
        if is_carried:
            handle.fetch()
        a.send(b, Lazy(handle))
        a.send(b, a.put(Lazy(handle)))
    assert b.recv(timeout=10).body.load().fetch() == b"tide"
    with b.recv(timeout=10).body as container:
        for _ in range(2):
            lazy = container.fetch()
            time.sleep(SETTLE_SECONDS)
            assert lazy.load().fetch() == b"tide"
    await_empty(a)
    with pytest.raises(moorings.HandleExpired):
        lazy.load()


CODECS = {
    "none": (bytes, bytes),
    "zlib": (zlib.compress, zlib.decompress),
    "gzip": (gzip.compress, gzip.decompress),
    "bz2": (bz2.compress, bz2.decompress),
    "lzma": (lzma.compress, lzma.decompress),
    "text": (
        lambda data: base64.b64encode(zlib.compress(data)).decode(),
        lambda text: zlib.decompress(base64.b64decode(text)),
    ),
    "array": (lambda data: np.frombuffer(zlib.compress(data), "u1"), zlib.decompress),
    "its own": (lambda data: data[::-1], lambda data: data[::-1]),
}


class Encoded:
    def __init__(self, codec, sst):
        self.codec, self.sst = codec, sst

    def __getstate__(self):
        return self.codec, CODECS[self.codec][0](pickle.dumps(self.sst))

    def __setstate__(self, state):
        self.sst = pickle.loads(CODECS[state[0]][1](state[1]))


@pytest.mark.parametrize(
    "codec",
    [
        *list(CODECS)[:-1],
        pytest.param(
            "its own",
            marks=[
                pytest.mark.slow,
                pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 58"),
            ],
        ),
    ],
)
def test_an_inner_pickle_that_is_never_loaded_ends_with_its_container(a, codec):
    with a.put(b"tide") as handle:
        a.put([Compressed(Encoded(codec, handle)), Encoded(codec, handle), lambda: 1]).drop()
    await_empty(a)


def test_an_inner_pickle_that_cannot_be_seen_ends_with_a_container_that_was_loaded(a):
    with a.put(b"tide") as handle:
        container = a.put(Encoded("its own", handle))
    with container:
        for _ in range(2):
            time.sleep(SETTLE_SECONDS)
            assert container.fetch().sst.fetch() == b"tide"
    await_empty(a)


def test_an_inner_pickle_that_cannot_be_seen_serves_a_container_that_was_pickled_twice(a):
    with a.put(b"tide") as handle:
        container = a.put([Encoded("its own", handle), lambda: 1])
        with pytest.raises(TypeError):
            a.put([Encoded("its own", handle), (n for n in ())])
    for _ in range(2):
        time.sleep(SETTLE_SECONDS)
        assert container.fetch()[0].sst.fetch() == b"tide"


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 228")
def test_an_inner_pickle_ends_with_a_send_that_fails(a):
    with a.put(b"tide") as handle, pytest.raises(moorings.PeerGone):
        a.send("nobody", Compressed(handle), timeout=0.1)
    gc.collect()
    await_empty(a)


@pytest.mark.parametrize("codec", list(CODECS)[:-1])
def test_an_inner_pickle_ends_with_a_put_that_fails(a, codec):
    with a.put(b"tide") as handle, pytest.raises(TypeError):
        a.put([Encoded(codec, handle), (n for n in ())])
    await_empty(a)


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 58")
def test_an_inner_pickle_that_cannot_be_seen_ends_with_a_try_that_is_thrown_away(a):
    with a.put(b"tide") as handle:
        a.put([Encoded("its own", handle), lambda: 1]).fetch()
        with pytest.raises(TypeError):
            a.put([Encoded("its own", handle), (n for n in ())])
    gc.collect()
    await_empty(a)


class Cached(Compressed):
    state = None

    def __getstate__(self):
        self.state = self.state or super().__getstate__()
        return self.state


class CachedInArray(Cached):
    def __getstate__(self):
        if self.state is None:
            self.state = np.frombuffer(super().__getstate__(), "u1").copy()
        return self.state


class CachedInBytearray(Cached):
    def __getstate__(self):
        self.state = self.state or bytearray(super().__getstate__())
        return self.state


@pytest.mark.parametrize("kind", [Compressed, Cached, CachedInArray, CachedInBytearray])
def test_a_message_that_is_pickled_twice_keeps_only_the_tickets_that_it_carries(a, b, kind):
    with a.put(b"tide") as handle:
        a.send(b, [kind(handle), lambda: 1])
    time.sleep(SETTLE_SECONDS)
    with b.recv(timeout=10).body[0].sst as handle:
        assert handle.fetch() == b"tide"
    await_empty(a)


class Journalled:
    """Keeps each pickle of its handle aside."""

    def __init__(self, sst, is_in_state):
        self.sst, self.is_in_state, self.pickles = sst, is_in_state, []

    def __getstate__(self):
        self.pickles.append(pickle.dumps(self.sst))
        return {"sst": self.pickles[-1] if self.is_in_state else None}


GIVEN_UP = pytest.mark.xfail(strict=True, raises=moorings.HandleExpired, reason="bug 58")


@pytest.mark.parametrize(
    "case", ["fails", "is pickled twice", pytest.param("has it too", marks=GIVEN_UP)]
)
def test_an_inner_pickle_that_is_kept_aside_holds_its_value_though_the_put(a, case):
    rest = {"fails": (n for n in ()), "is pickled twice": lambda: 1}.get(case)
    with a.put(b"tide") as handle, contextlib.suppress(TypeError):
        journalled = Journalled(handle, is_in_state=case == "has it too")
        a.put([journalled, rest]).drop()
    for data in journalled.pickles:
        time.sleep(SETTLE_SECONDS)
        with pickle.loads(data) as handle:
            assert handle.fetch() == b"tide"
    await_empty(a)


def test_each_container_holds_an_inner_pickle_that_its_object_has_cached(a):
    with a.put(b"tide") as handle:
        cached = Cached(handle)
        with a.put(cached):
            second = a.put(cached)
    time.sleep(SETTLE_SECONDS)
    assert second.fetch().sst.fetch() == b"tide"


def keep_by(way, a, b, value):
    """Gives a function that reads it for the last time."""
    if way == "send":
        a.send(b, value)
        return lambda: b.recv(timeout=10).body
    if way == "dumps":
        ticket = a.dumps(value)
        return lambda: b.loads(ticket)
    containers = [a.put(value)]
    return lambda: containers.pop().fetch()


@pytest.mark.parametrize("is_carried", [False, True], ids=["listed", "carried"])
@pytest.mark.parametrize(
    ("kind", "ways"),
    [
        (Cached, "put send dumps"),
        (CachedInArray, "send put send"),
        (CachedInBytearray, "dumps put put"),
    ],
)
def test_whatever_has_a_cached_pickle_holds_its_value(a, b, kind, ways, is_carried):
    with a.put(b"tide") as handle:
        if is_carried:
            handle.fetch()
        cached = kind(handle)
        readers = [keep_by(way, a, b, [cached, lambda: 1]) for way in ways.split()]
    for read in readers[1], readers[0], readers[2]:
        time.sleep(SETTLE_SECONDS)
        assert read()[0].sst.fetch() == b"tide"
    await_empty(a)


def test_a_cached_pickle_whose_copy_of_a_carried_value_has_gone_is_not_put(start, connect):
    a = connect(start(3).nodes[0])
    with a.put(b"tide") as handle:
        handle.fetch()
        assert handle.carried
        a.put(cached := Cached(handle)).drop()
        time.sleep(SETTLE_SECONDS)
        with pytest.raises(moorings.HandleExpired, match="earlier pickle"):
            a.put(cached)


def test_a_cached_pickle_whose_value_has_gone_is_not_put(a):
    with a.put(b"tide") as handle:
        a.put(cached := Cached(handle)).drop()
    await_empty(a)
    with pytest.raises(moorings.HandleExpired, match="earlier pickle"):
        a.put(cached)


class Remembering(Cached):
    def __setstate__(self, state):
        self.state = state
        super().__setstate__(state)


@pytest.mark.parametrize("how", ["loaded", "copied"])
def test_an_expired_pickle_that_an_object_was_read_from_is_not_published(start, connect, how):
    a = connect(start(3).nodes[0])
    with a.put(b"tide") as handle, a.put(Remembering(handle)) as container:
        read = container.fetch()
    del handle
    if how == "copied":
        read.sst = copy.copy(read.sst)
    read.sst.fetch()
    assert read.sst.carried
    await_stats(a, values=0)
    with pytest.raises(moorings.HandleExpired, match="earlier pickle"):
        a.publish("checkpoint", read)


def test_a_pickle_that_has_expired_unread_replaces_no_checkpoint(a):
    """No handle is left in the program, and the same bytes are also there as plain data."""
    with a.put(b"tide") as handle:
        a.put(cached := Cached(handle)).drop()
    del handle, cached.sst
    await_empty(a)
    a.publish("checkpoint", "good")
    shared = [cached.state]
    for state in cached, [cached.state, cached, lambda: 1], [shared, SimpleNamespace(old=shared)]:
        for call in a.put, a.dumps, partial(a.send, a), partial(a.publish, "checkpoint"):
            with pytest.raises(moorings.HandleExpired, match="earlier pickle"):
                call(state)
    assert a.lookup("checkpoint") == "good"


def test_a_process_that_has_read_a_cached_pickle_from_a_plain_one_holds_its_value(cluster, a):
    code = """
        import pickle, sys, types, moorings

        worker = moorings.connect(sys.argv[1])
        state = bytes.fromhex(input())
        with pickle.loads(state):
            worker.publish("second", types.SimpleNamespace(state=state))
    """
    with a.put(b"tide") as handle:
        first = a.put(journalled := Journalled(handle, is_in_state=True))
    with first, script(code, cluster.nodes[0].address) as relay:
        relay.communicate(journalled.pickles[0].hex(), timeout=30)
    time.sleep(SETTLE_SECONDS)
    assert pickle.loads(a.lookup("second").state).fetch() == b"tide"


class Versioned:
    """Keeps its last state too, and never loads that."""

    def __init__(self, sst):
        self.sst, self.state = sst, None

    def __getstate__(self):
        last, self.state = self.state, pickle.dumps(self.sst)
        return self.state, last

    def __setstate__(self, states):
        self.sst, self.state = pickle.loads(states[0]), None


@pytest.mark.xfail(strict=True, raises=moorings.HandleExpired, reason="bug 58")
def test_an_object_that_never_loads_its_expired_pickle_is_put(a):
    with a.put(b"tide") as handle:
        a.put(versioned := Versioned(handle)).drop()
    await_empty(a)
    versioned.sst = a.put(b"ebb")
    assert a.put(versioned).fetch().sst.fetch() == b"ebb"


def test_an_old_pickle_of_a_dropped_handle_is_put_as_any_bytes_are(a):
    with a.put(b"tide") as handle:
        a.put(cached := Cached(handle)).drop()
    await_empty(a)
    old, live = a.put([cached.state, Compressed(a.put(b"ebb"))]).fetch()
    assert live.sst.fetch() == b"ebb"
    with pytest.raises(moorings.HandleExpired):
        pickle.loads(zlib.decompress(old))


def test_what_only_looks_like_an_inner_pickle_is_put(a):
    a.put(Compressed(a.put(b"tide"))).drop()
    deep = bytes(100)
    for _ in range(1200):
        deep = pickle.dumps(deep)
    marks = [f"log: moorings-inner-{id}-00ff-00ff; and so on" for id in ("0" * 16, a.id[:16])]
    for thing in deep, *marks:
        assert a.put([thing, range(3)]).fetch()[0] == thing


def test_a_put_does_not_unpack_compressed_data_that_is_no_pickle(a):
    a.put(Compressed(a.put(b"tide"))).drop()
    masks = [codec.compress(bytes(32 * MB)) for codec in (zlib, gzip, bz2)]
    masks.append(lzma.compress(bytes(32 * MB), preset=0))
    tracemalloc.start()
    try:
        a.put([masks, range(3)])
        assert tracemalloc.get_traced_memory()[1] < 10 * MB
    finally:
        tracemalloc.stop()


class Headed(Cached):
    def __getstate__(self):
        self.state = self.state or zlib.compress(b"v1" + pickle.dumps(self.sst))
        return self.state

    def __setstate__(self, state):
        self.sst = pickle.loads(zlib.decompress(state)[2:])


@pytest.mark.parametrize("kind", [Cached, Headed])
def test_each_container_holds_a_cached_pickle_of_much_data(a, kind):
    with a.put(b"tide") as handle:
        cached = kind([bytes(2 * MB), handle])
        first, second = a.put(cached), a.put(cached)
    first.drop()
    time.sleep(SETTLE_SECONDS)
    assert second.fetch().sst[1].fetch() == b"tide"


@pytest.mark.parametrize("codec", ["zlib", "gzip", "bz2", "lzma"])
def test_a_later_container_holds_every_handle_in_a_long_pickle_of_protocol_0(a, codec):
    """There are enough for the search to cut some in two."""

    class Old(Cached):
        def __getstate__(self):
            self.state = self.state or CODECS[codec][0](pickle.dumps(self.sst, 0))
            return self.state

    handles = numbered(a, 500)
    old = Old([("~" * 1000 + str(n), handle) for n, handle in enumerate(handles)])
    with a.put(old):
        second = a.put(SimpleNamespace(state=old.state))
    del handles, old
    await_stats(a, values=501, handles=501)
    loaded = pickle.loads(CODECS[codec][1](second.fetch().state))
    assert [bytes(handle.fetch()) for _, handle in loaded] == [b"%d" % n for n in range(500)]


def test_the_search_of_much_compressed_data_ends_by_the_timeout(a):
    a.put(Compressed(a.put(b"tide"))).drop()
    terabyte = bz2.compress(bytes(32 * MB)) * 32768
    began = time.monotonic()
    with pytest.raises(moorings.Timeout, match="compressed"):
        a.put([terabyte, range(3)], timeout=1)
    assert time.monotonic() - began < 10


ASYNCIO_CALLS = {
    "put": lambda worker, value: worker.put(value),
    "send": lambda worker, value: worker.send(worker, value),
    "dumps": lambda worker, value: worker.dumps(value),
    "publish": lambda worker, value: worker.publish("mask", value),
}


@pytest.mark.parametrize("call", ASYNCIO_CALLS)
def test_a_call_whose_handle_is_dropped_during_its_search_raises_and_does_nothing(a, call):
    async def drop_meanwhile():
        with a.put(bytes(MB)) as handle:
            value = SimpleNamespace(handle=handle, mask=mask)
            task = asyncio.create_task(ASYNCIO_CALLS[call](aio.Worker(a), value))
            await asyncio.sleep(0)
        with pytest.raises(moorings.HandleDropped):
            await task

    a.put(Compressed(a.put(b"tide"))).drop()
    mask = bz2.compress(bytes(8 * MB)) * 16
    asyncio.run(drop_meanwhile())
    with pytest.raises(moorings.Timeout):
        a.recv(timeout=0.1)
    assert a.published() == []
    await_empty(a)


@pytest.mark.parametrize("head", [b"", b"\x80\x04"], ids=["data", "pickle"])
@pytest.mark.parametrize("call", ASYNCIO_CALLS)
def test_the_loop_runs_during_a_long_search_and_can_cancel_it(a, call, head):
    async def cancel_it():
        task = asyncio.create_task(ASYNCIO_CALLS[call](aio.Worker(a), SimpleNamespace(m=mask)))
        await asyncio.sleep(0)
        assert time.monotonic() - began < 1 and task.cancel()
        await asyncio.wait([task])
        assert task.cancelled()

    a.put(Compressed(a.put(b"tide"))).drop()
    mask = bz2.compress(head) + bz2.compress(bytes(8 * MB)) * 128
    threads, began = set(threading.enumerate()), time.monotonic()
    asyncio.run(cancel_it())
    for thread in set(threading.enumerate()) - threads:
        thread.join(1)
        assert not thread.is_alive()
    await_empty(a)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 853")
def test_the_loop_runs_during_the_search_of_an_object_that_pickles_a_handle(a):
    async def put_briefly(value):
        task = asyncio.create_task(aio.Worker(a).put(value, timeout=1))
        await asyncio.sleep(0)
        waited = time.monotonic() - began
        task.cancel()
        await asyncio.gather(task, return_exceptions=True)
        return waited

    value = [Journalled(a.put(b"tide"), is_in_state=True), bz2.compress(bytes(8 * MB)) * 48]
    began = time.monotonic()
    assert asyncio.run(put_briefly(value)) < 0.3


@pytest.mark.parametrize("call", ASYNCIO_CALLS)
def test_a_long_search_of_an_asyncio_call_holds_what_it_finds(a, call):
    async def make_and_send_another():
        worker = aio.Worker(a)
        made, _ = await asyncio.gather(ASYNCIO_CALLS[call](worker, value), worker.send(a, "next"))
        return made

    with a.put(b"tide") as handle:
        first = a.put(journalled := Journalled(handle, is_in_state=True))
    value = [bz2.compress(bytes(8 * MB)) * 8, journalled.pickles[0], np.arange(9999)]
    value.append(SimpleNamespace())  # So that every call pickles it.
    with first:
        made = asyncio.run(make_and_send_another())
    time.sleep(SETTLE_SECONDS)
    if call == "send":
        got = (message := a.recv()).body
        assert message.sender == a.id
    else:
        got = made.fetch() if call == "put" else a.loads(made) if made else a.lookup("mask")
    assert a.recv().body == "next" and np.array_equal(got[2], value[2])
    assert got[:2] == value[:2]
    if call in ("put", "publish"):  # The others hold it only while they are being read.
        assert pickle.loads(got[1]).fetch() == b"tide"


@pytest.mark.parametrize(
    "contain",
    [
        lambda old: collections.OrderedDict(old=old),
        lambda old: collections.defaultdict(list, old=old),
        lambda old: collections.Counter([old]),
        lambda old: collections.deque([old], 5),
        lambda old: [np.frombuffer(old, "u1")],
    ],
    ids=["OrderedDict", "defaultdict", "Counter", "deque", "array"],
)
def test_an_expired_pickle_in_an_inert_container_is_refused_only_in_an_object(a, contain):
    with a.put(b"tide") as handle:
        a.put(journalled := Journalled(handle, is_in_state=True)).drop()
    await_empty(a)
    container = contain(journalled.pickles[0])
    for call in a.put, partial(a.send, a):
        call(container)
        with pytest.raises(moorings.HandleExpired, match="earlier pickle"):
            call(SimpleNamespace(state=container))


class CachedInItsOwnWay(Encoded):
    state = None

    def __getstate__(self):
        self.state = self.state or super().__getstate__()
        return self.state


@GIVEN_UP
def test_each_container_holds_a_cached_pickle_that_cannot_be_seen(a):
    with a.put(b"tide") as handle:
        cached = CachedInItsOwnWay("its own", handle)
        first, second = a.put(cached), a.put(cached)
    with first:
        first.fetch()
    time.sleep(SETTLE_SECONDS)
    assert second.fetch().sst.fetch() == b"tide"


def test_a_process_that_passes_on_an_unread_pickle_holds_its_value(cluster, a):
    code = """
        import sys, moorings

        worker = moorings.connect(sys.argv[1])
        with worker.lookup("first") as first:
            worker.publish("second", worker.put(first.fetch()))
    """

    class Unread:
        def __reduce__(self):
            return dict, ([("data", zlib.compress(pickle.dumps(a.put(b"tide"))))],)

    a.publish("first", a.put(Unread()))
    with script(code, cluster.nodes[0].address) as relay:
        assert relay.wait(30) == 0
    a.unpublish("first")
    time.sleep(SETTLE_SECONDS)
    with a.lookup("second") as second:
        assert pickle.loads(zlib.decompress(second.fetch()["data"])).fetch() == b"tide"
    a.unpublish("second")
    await_empty(a)


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 58")
def test_an_inner_pickle_ends_with_a_worker_that_is_killed_in_the_put(cluster, a):
    code = """
        import pickle, sys, moorings

        class Inner:
            def __getstate__(self):
                return pickle.dumps(handle)

        class Slow:
            def __getstate__(self):
                input("1\\n")

        worker = moorings.connect(sys.argv[1])
        handle = worker.put(b"tide")
        worker.put([Inner(), Slow()])
    """
    with script(code, cluster.nodes[0].address) as putter:
        int(putter.stdout.readline())
    await_empty(a)


class Interrupted:
    def __init__(self, interrupt):
        self.interrupt = interrupt

    def __getstate__(self):
        self.interrupt()


@pytest.mark.parametrize(
    "by", ["signal", "__del__", "weakref.finalize", "a later callback", "__getstate__"]
)
def test_a_pickle_that_is_no_part_of_a_put_keeps_its_own_ticket(a, by):
    handle, pickles, contexts = a.put(b"tide"), [], []

    def save(*_):
        pickles.append(pickle.dumps(handle))

    class Doomed:
        def __del__(self):
            save()

    interruptions = {
        "signal": lambda: signal.raise_signal(signal.SIGUSR1),
        "__del__": Doomed,
        "weakref.finalize": lambda: weakref.finalize(set(), save),
        "a later callback": lambda: contexts.append(contextvars.copy_context()),
        "__getstate__": save,
    }
    usual = signal.signal(signal.SIGUSR1, save)
    try:
        a.put(Interrupted(interruptions[by])).drop()
    finally:
        signal.signal(signal.SIGUSR1, usual)
    for context in contexts:
        context.run(save)
    handle.drop()
    time.sleep(SETTLE_SECONDS)
    assert pickle.loads(pickles[0]).fetch() == b"tide"
    contexts.clear()
    await_empty(a)


@pytest.mark.parametrize("is_masked", [False, True], ids=["plain", "masked"])
def test_an_array_holds_the_handles_in_its_dtypes_metadata(a, is_masked):
    with a.put(b"tide") as handle:
        array = np.ones(3, np.dtype("f8", metadata={"grid": handle}))
        container = a.put(np.ma.array(array, mask=[0, 1, 0]) if is_masked else array)
        with pytest.raises(moorings.Refused, match="use put"):
            a.create(3, array.dtype)
    for _ in range(2):
        with container.fetch().dtype.metadata["grid"] as grid:
            assert grid.fetch() == b"tide"
        time.sleep(SETTLE_SECONDS)
    assert (container.dtype, container[2]) == (array.dtype, 1)
    with a.put(b"tide") as handle:
        records = np.ones(3, [(("Salt", "s"), np.dtype("f4", metadata={"grid": handle}), 2)])
        with a.put(records) as table:
            assert table.dtype == records.dtype and not table.dtype["s"].base.metadata
    container.drop()
    await_empty(a)
