"""Handles that travel on the user's own channel, and copies of handles."""

import copy
import os
import pickle
import signal
import time

import numpy as np
import pytest

import moorings
from support import MB, SETTLE_SECONDS, await_empty, await_stats, noise, script

pytestmark = pytest.mark.both_shapes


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


def test_an_addressed_ticket_is_for_nobody_else_and_ends_with_its_addressee(a, b, c):
    data = a.dumps(a.put(b"private"), to="b")
    with pytest.raises(moorings.BadHandle):
        c.loads(data)
    b.close()
    await_empty(a)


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


def test_a_reusable_ticket_lasts_until_its_maker_is_gone(a, b, c):
    data = a.dumps(a.put(b"again"), reusable=True)
    for reader in [b, c, b]:
        assert reader.loads(data).fetch() == b"again"
        time.sleep(SETTLE_SECONDS / 2)
    a.close()
    await_empty(b)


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


def test_an_object_without_handles_needs_no_ticket(a, b):
    data = a.dumps({"step": 3})
    a.cancel(data)
    assert b.loads(data) == b.loads(data) == {"step": 3}


def test_plain_pickling_makes_an_open_ticket_for_the_newest_live_worker(a, b, c):
    data = pickle.dumps([a.put(np.arange(4))])
    time.sleep(SETTLE_SECONDS)
    c.close()
    (handle,) = pickle.loads(data)
    assert handle.holder == b.id and handle.shape == (4,)
    assert handle.fetch().tolist() == [0, 1, 2, 3]
    handle.drop()
    await_empty(a)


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


def test_a_worker_can_use_a_handle_of_another_worker_in_its_process(a, b, c):
    with a.put(b"lent") as handle:
        assert b.fetch_many([handle]) == [b"lent"]
        b.send(c, [handle, b.put([handle])])
    direct, container = c.recv(timeout=10).body
    assert direct.holder == c.id and direct.fetch() == container.fetch()[0].fetch() == b"lent"
    del direct, container
    await_empty(a)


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
