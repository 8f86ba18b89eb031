"""Whoever holds a container holds every value that can be reached from it."""

import concurrent.futures
import copy
import json
import pickle
import subprocess
import sys
import time
import zlib
from pathlib import Path

import numpy as np
import pytest

import moorings
from support import (
    MB,
    RECLAIM_SECONDS,
    SETTLE_SECONDS,
    await_empty,
    await_stats,
    command,
    demand,
    eventually,
)
from support.faults import Saved, keepers, paused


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
    cluster.nodes[1].restart(repaired=False)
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


# Bug 3370: a sound published value is called lost after a second mending.


def keepers_of_the_field(cluster):
    words = "ls", "--json", "--node", cluster.nodes[-1].address
    said = subprocess.check_output([Path(sys.executable).with_name("moorings"), *words])
    fields = [it for it in json.loads(said)["values"] if it["nbytes"] == 800_000]
    field = min(fields, key=lambda it: it["age_s"])
    return [node for node in cluster.nodes if node.id in (field["owner"], *field["backups"])]


def lose(nodes, cluster, workers):
    for node in nodes:
        node.kill()
    for node in nodes:
        node.restart(repaired=False)
    deadline = time.monotonic() + 20
    while any(set(it.stats()["hosts"]) != {node.id for node in cluster.nodes} for it in workers):
        assert time.monotonic() < deadline
        time.sleep(0.1)


def scene(control=False):
    with moorings.LocalCluster(2, memory="64MiB", rack="doomed") as cluster:
        writer = moorings.connect(cluster.nodes[0].address)
        box, boxes = writer.put([writer.put(np.ones(100_000))]), []
        # They share a rack, so that their backups are on hosts that are free to die.
        workers = [moorings.connect(cluster.add_node(rack="spared").address) for _ in range(3)]
        first, second, reader = workers
        for worker in workers:
            writer.send(worker, box)
            boxes.append(worker.recv(timeout=10).body)
        copies = [each.fetch()[0].fetch() for each in boxes[:2]]
        lose(cluster.nodes[:2], cluster, workers)

        def publish_on_hosts_that_are_free_to_die():
            first.publish("state", boxes[0])
            keepers = keepers_of_the_field(cluster)
            return not set(keepers) & set(cluster.nodes[3:]) and keepers

        keepers = eventually(publish_on_hosts_that_are_free_to_die, 30)
        if not control:
            reader.lookup("state")
        lose(keepers, cluster, workers[1:])
        second.publish("state", boxes[1])
        with moorings.connect(cluster.nodes[0].address) as newcomer:
            assert (newcomer.lookup("state").fetch()[0].fetch() == copies[1]).all()
        try:
            reader.lookup("state").fetch()[0].fetch()
        except moorings.ValueLost as error:
            return f"the reader got {error!r}"
        finally:
            for worker in writer, *workers:
                worker.close()
    return None


def test_a_lookup_gives_the_second_publishers_copy_of_a_lost_value():
    wrong = scene()
    demand(not wrong, wrong)
