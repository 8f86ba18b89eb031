"""Making, loading and ending tickets, and copying handles."""

import asyncio
import contextlib
import copy
import json
import math
import os
import pickle
import signal
import subprocess
import sys
import time

import numpy as np
import pytest

import moorings
from moorings import aio
from support import (
    MB,
    MOORINGS,
    SETTLE_SECONDS,
    await_empty,
    await_stats,
    command,
    eventually,
    noise,
    script,
)
from support.faults import keepers, pause, paused


@pytest.mark.both_shapes
def test_an_addressed_ticket_waits_for_each_addressee(a, b, c):
    array = noise(MB)
    data = a.dumps({"sst": a.put(array)}, to=["b", c.id])
    a.close()
    assert np.array_equal(b.loads(data)["sst"].fetch(), array)
    time.sleep(SETTLE_SECONDS)
    assert np.array_equal(c.loads(bytearray(data))["sst"].fetch(), array)
    await_empty(b)
    with pytest.raises(moorings.HandleExpired):
        b.loads(data)


@pytest.mark.both_shapes
def test_an_addressed_ticket_is_for_nobody_else_and_ends_with_its_addressee(a, b, c):
    data = a.dumps(a.put(b"private"), to="b")
    with pytest.raises(moorings.BadHandle):
        c.loads(data)
    b.close()
    await_empty(a)


@pytest.mark.both_shapes
def test_an_open_ticket_lasts_until_its_first_load(a, b, c):
    data = a.dumps(a.put(b"open"))
    a.close()
    time.sleep(SETTLE_SECONDS)
    first = b.loads(data)
    second = c.loads(data)
    first.drop()
    time.sleep(SETTLE_SECONDS)
    assert second.fetch() == b"open"
    second.drop()
    await_empty(b)
    with pytest.raises(moorings.HandleExpired):
        b.loads(data)


@pytest.mark.both_shapes
def test_a_reusable_ticket_lasts_until_its_maker_is_gone(a, b, c):
    data = a.dumps(a.put(b"again"), reusable=True)
    for reader in [b, c, b]:
        assert reader.loads(data).fetch() == b"again"
        time.sleep(SETTLE_SECONDS / 2)
    a.close()
    await_empty(b)


@pytest.mark.both_shapes
@pytest.mark.parametrize("kind", [{}, {"to": "b"}, {"reusable": True}], ids=str)
def test_a_ticket_ends_when_cancelled_or_at_its_deadline(a, b, kind):
    cancelled = a.dumps(a.put(b"cancelled"), **kind)
    timed = a.dumps(a.put(b"timed"), ttl=3, **kind)
    a.cancel(cancelled)
    await_stats(a, values=1)
    await_empty(a)
    for data in [cancelled, timed]:
        with pytest.raises(moorings.HandleExpired) as raised:
            b.loads(data)
        assert ("this reusable ticket" in str(raised.value)) == ("reusable" in kind)


@pytest.mark.both_shapes
def test_an_object_without_handles_needs_no_ticket(a, b):
    data = a.dumps({"step": 3})
    a.cancel(data)
    assert b.loads(data) == b.loads(data) == {"step": 3}


@pytest.mark.both_shapes
def test_plain_pickling_makes_an_open_ticket_for_the_newest_live_worker(a, b, c):
    data = pickle.dumps([a.put(np.arange(4))])
    time.sleep(SETTLE_SECONDS)
    c.close()
    (handle,) = pickle.loads(data)
    assert handle.holder == b.id and handle.shape == (4,)
    assert handle.fetch().tolist() == [0, 1, 2, 3]
    handle.drop()
    await_empty(a)


@pytest.mark.both_shapes
def test_a_copy_is_an_equal_handle_with_a_life_of_its_own(a):
    handle, other = a.put(b"one"), a.put(b"one")
    shallow, deep = copy.copy(handle), copy.deepcopy({"k": handle})["k"]
    assert handle == shallow == deep != other and handle != handle.id
    assert len({handle, shallow, deep, other}) == 2
    for dropped in [handle, shallow, other]:
        dropped.drop()
    await_stats(a, values=1)
    assert deep.fetch() == b"one" and deep in {handle}
    deep.drop()
    await_empty(a)


@pytest.mark.both_shapes
def test_a_worker_can_use_a_handle_of_another_worker_in_its_process(a, b, c):
    with a.put(b"lent") as handle:
        assert b.fetch_many([handle]) == [b"lent"]
        b.send(c, [handle, b.put([handle])])
    direct, container = c.recv(timeout=10).body
    assert direct.holder == c.id and direct.fetch() == container.fetch()[0].fetch() == b"lent"
    del direct, container
    await_empty(a)


@pytest.mark.both_shapes
def test_a_pickle_is_loaded_in_its_own_cluster_whatever_the_environment_names(a, start):
    program = """
        import pickle, sys, moorings
        own = moorings.connect() if sys.argv[2] == "connected" else None
        print(bytes(pickle.loads(bytes.fromhex(sys.argv[1])).fetch()))
        assert own in (None, moorings.current_worker())
    """
    environment = os.environ | {"MOORINGS_NODE": start(2, voters=None).nodes[0].address}
    for state in ("new", "connected"):
        with script(program, pickle.dumps(a.put(b"value")).hex(), state, env=environment) as child:
            assert (child.stdout.read(), child.wait()) == ("b'value'\n", 0)


@pytest.mark.both_shapes
@pytest.mark.slow
def test_a_load_that_returned_is_final_though_its_process_dies_with_a_full_ring(cluster, a):
    """The node is stopped as the pickle ends, so only the ring's worth of requests leaves."""
    program = """
        import os, pickle, signal, sys, moorings

        class Pauser:
            def __reduce__(self):
                return os.kill, (int(sys.argv[2]), signal.SIGSTOP)

        worker = moorings.connect(sys.argv[1])
        unfinished = worker.dumps(worker.put(b"never loaded"))
        data = pickle.dumps([*(worker.put(bytes(100)) for _ in range(3000)), Pauser()])
        handles = pickle.loads(data)
        print(unfinished.hex(), flush=True)
        os._exit(0)
    """
    node = cluster.nodes[1]
    try:
        with script(program, node.address, str(node.pid)) as child:
            unfinished = bytes.fromhex(child.stdout.readline())
            assert child.wait(60) == 0
    finally:
        os.kill(node.pid, signal.SIGCONT)
    await_stats(a, values=1)
    assert a.loads(unfinished).fetch() == b"never loaded"


# A load is a check and then a cancel, and a node can give tickets a deadline.

VALUE = b"tide" * 25_000
HOOKS = []


def run_hooks():
    while HOOKS:
        HOOKS.pop()()


class Hook:
    """As it is unpickled, it calls whatever is in `HOOKS`."""

    def __reduce__(self):
        return run_hooks, ()


@pytest.mark.parametrize("is_async", [False, True], ids=["blocking", "asyncio"])
@pytest.mark.parametrize("kind", ["open", "addressed"])
def test_a_load_waits_for_room_in_the_ring_and_has_spent_nothing_if_it_times_out(
    cluster, a, b, kind, is_async
):
    node, filler = cluster.nodes[1], b.put(b"filler")

    def fill_the_ring():
        pause(node.pid)
        for _ in range(20_000):
            copy.copy(filler)

    def loads(timeout):
        if is_async:
            return asyncio.run(aio.Worker(b).loads(ticket, timeout=timeout))
        return b.loads(ticket, timeout=timeout)

    with a.put(VALUE) as handle:
        ticket = a.dumps([handle, Hook()], to=b if kind == "addressed" else None)
    HOOKS.append(fill_the_ring)
    try:
        with pytest.raises(moorings.Timeout, match="end of a load"):
            loads(2)
    finally:
        os.kill(node.pid, signal.SIGCONT)
    time.sleep(SETTLE_SECONDS)
    HOOKS.extend([lambda: os.kill(node.pid, signal.SIGCONT), fill_the_ring])
    assert loads(20)[0].fetch() == VALUE
    filler.drop()
    await_empty(a)


@pytest.mark.parametrize(("tickets", "handles_in_each"), [(5000, 1), (1, 20_000)])
def test_a_process_that_is_killed_as_its_last_load_returns_leaves_no_ticket(
    a, b, tmp_path, tickets, handles_in_each
):
    """The cancels are more than the ring holds."""
    code = """
        import copy, os, pickle, sys, moorings

        worker = moorings.connect(sys.argv[1])
        for ticket in pickle.load(open(sys.argv[2], "rb")):
            handles = worker.loads(ticket)
            copy.copy(handles[0])
        os.kill(os.getpid(), 9)
    """
    with a.put(VALUE) as handle:
        made = [a.dumps([handle] * handles_in_each) for _ in range(tickets)]
    (tmp_path / "tickets").write_bytes(pickle.dumps(made))
    with script(code, b.address, tmp_path / "tickets") as loader:
        assert loader.wait(60) == -signal.SIGKILL
    await_empty(a)


def test_a_load_does_not_wait_for_a_silent_backup(cluster, a):
    with a.put(VALUE) as handle:
        ticket, (_, backup) = a.dumps(handle), keepers(handle, cluster)
    with paused(backup.pid):
        assert a.loads(ticket, timeout=1).fetch() == VALUE
    await_empty(a)


@pytest.mark.slow
def test_a_plain_pickle_whose_keepers_are_away_gives_a_stand_in_that_loads_later(start, connect):
    cluster = start(2, expel_after=2)
    writer = connect(cluster.nodes[0])
    with writer.put(VALUE) as handle:
        data, away = pickle.dumps(["sst", handle]), list(cluster.nodes)
    home, *_ = (cluster.add_node() for _ in range(3))
    reader = connect(home)
    with paused(*(node.pid for node in away)):
        eventually(lambda: len(reader.stats()["hosts"]) == 3)
        with contextlib.suppress(moorings.Unavailable):
            reader.put(b"so that they have been expelled")
        name, stand_in = pickle.loads(data)
        assert (name, stand_in.id) == ("sst", handle.id)
        with pytest.raises(moorings.Unavailable):
            stand_in.fetch()

    def fetch():
        with contextlib.suppress(moorings.Unavailable):
            return stand_in.fetch()

    assert eventually(fetch) == VALUE and stand_in.holder == reader.id
    stand_in.drop()
    await_empty(reader)


def test_ticket_ttl_ends_only_the_tickets_that_have_no_other_end_or_limit(start, connect):
    a, b = map(connect, start(2, ticket_ttl=2, carry_limit=1).nodes)
    ending = [a.dumps(a.put(VALUE)), a.dumps(a.put(VALUE), to=b)]
    data = pickle.dumps(a.put(VALUE))
    terms = {"reusable": True}, {"ttl": 3600}, {"ttl": math.inf}, {"to": b, "ttl": math.inf}
    lasting = [a.dumps(a.put(VALUE), **each) for each in terms]
    await_stats(a, values=len(lasting))
    time.sleep(SETTLE_SECONDS)
    for ticket in ending:
        with pytest.raises(moorings.HandleExpired):
            b.loads(ticket)
    with pytest.raises(moorings.HandleExpired):
        pickle.loads(data)
    assert all(b.loads(ticket).fetch() == VALUE for ticket in lasting)


def test_a_ticket_ttl_of_zero_is_refused():
    with pytest.raises(moorings.Error, match="--ticket-ttl must be over 0"):
        moorings.LocalCluster(2, ticket_ttl=0)


FORGETFUL = """
import pickle, time, moorings

worker = moorings.connect()
pickle.dumps(worker.put(bytes(100_000)))
assert worker.stats()["values"] == 1
while worker.stats()["values"]:
    time.sleep(0.1)
print("ended")
"""


def test_run_gives_its_nodes_ticket_ttl():
    done = command(
        "run", "--hosts", "2", "--ticket-ttl", "2", "--", sys.executable, "-c", FORGETFUL
    )
    assert done.stdout == "ended\n"


def test_up_gives_its_nodes_ticket_ttl():
    words = [MOORINGS, "up", "--hosts", "2", "--ticket-ttl", "2", "--json"]
    with subprocess.Popen(words, stdout=subprocess.PIPE) as up:
        try:
            address = json.loads(up.stdout.readline())["nodes"][0]["address"]
            with script(FORGETFUL, env=os.environ | {"MOORINGS_NODE": address}) as program:
                assert program.communicate(timeout=30)[0] == "ended\n"
        finally:
            up.terminate()
