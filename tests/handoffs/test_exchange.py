"""Put, hand over, fetch and drop."""

import concurrent.futures
import gc
import os
import pickle
import subprocess
import sys
import threading
import time
import weakref
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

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
    demand,
    eventually,
    noise,
    script,
    shared_bytes,
    takes,
)
from support.faults import paused, until_full
from support.open_bugs import demand_soon, run_apart


@pytest.mark.both_shapes
@pytest.mark.parametrize("size", [0, 1, 4097, MB, 9 * MB + 1])
def test_an_exchange_delivers_every_byte_and_frees_the_value(a, b, size):
    array = noise(size)
    handle = a.put(array)
    a.send("b", {"step": 3, "sst": handle})
    handle.drop()

    message = b.recv(timeout=10)
    assert (message.sender, message.body["step"]) == (a.id, 3)
    with message.body["sst"] as received:
        assert (received.id, received.nbytes) == (handle.id, size)
        assert np.array_equal(received.fetch(), array)
    await_empty(a)


@pytest.mark.both_shapes
def test_a_sole_handle_survives_a_long_relay(a, b, c):
    array, ring = noise(MB), [a, b, c]
    handle = a.put(array)
    for hop in range(300):
        sender, receiver = ring[hop % 3], ring[(hop + 1) % 3]
        sender.send(receiver.id, handle)
        handle.drop()
        handle = receiver.recv(timeout=10).body
        time.sleep(0.005)
    assert np.array_equal(handle.fetch(), array)
    handle.drop()
    await_empty(a)


@pytest.mark.both_shapes
def test_a_sender_may_close_at_once(a, b):
    array = noise(MB)
    a.send("b", a.put(array))
    a.close()
    time.sleep(SETTLE_SECONDS)
    assert np.array_equal(b.recv(timeout=10).body.fetch(), array)
    await_empty(b)


@pytest.mark.both_shapes
def test_each_handle_received_is_dropped_by_itself(a, b):
    with a.put(b"salt") as handle:
        a.send("b", handle)
        a.send("b", [handle, handle])
        a.send("b", [handle, handle, 1j])
    handles = [b.recv(timeout=10).body, *b.recv(timeout=10).body, *b.recv(timeout=10).body[:2]]
    for handle in handles[:-1]:
        handle.drop()
        handle.drop()
    time.sleep(SETTLE_SECONDS)
    assert handles[-1].fetch() == b"salt"
    handles[-1].drop()
    await_empty(a)


@pytest.mark.both_shapes
def test_garbage_collection_drops(a):
    cycle = [a.put(noise(MB))]
    cycle.append(cycle)
    await_stats(a, values=1, handles=1)
    del cycle
    gc.collect()
    await_empty(a)


@pytest.mark.both_shapes
def test_closing_drops_handles_and_unread_messages(a, b):
    kept = b.put(noise(MB))
    a.send("b", a.put(noise(MB)))
    a.flush(timeout=10)
    b.close()
    await_empty(a)
    with pytest.raises(moorings.Error):
        kept.fetch()


@pytest.mark.both_shapes
def test_an_array_outlives_its_handle_its_value_and_its_worker(cluster, connect, a, b):
    array = noise(4 * MB)
    a.send("b", a.put(array))
    kept = b.recv(timeout=10).body.fetch()
    b.close()
    await_stats(a, values=0)
    neighbour = connect(cluster.nodes[1])
    for _ in range(20):
        neighbour.put(noise(4 * MB))
    assert np.array_equal(kept, array)


@pytest.mark.both_shapes
def test_nested_handles_live_as_long_as_their_container(a, b):
    array = noise(MB)
    outer = a.put({"middle": a.put([a.put(array)])})
    a.send("b", outer)
    outer.drop()
    time.sleep(SETTLE_SECONDS)

    with b.recv(timeout=10).body as outer:
        outer.fetch()["middle"].drop()
        (inner,) = outer.fetch()["middle"].fetch()
    await_stats(a, values=1)
    assert np.array_equal(inner.fetch(), array)
    inner.drop()
    await_empty(a)


@pytest.mark.both_shapes
def test_put_async_has_copied_the_value_when_it_returns(a):
    array = np.zeros(MB, np.uint8)
    futures = []
    for fill in range(50):
        array[:] = fill
        futures.append(a.put_async(array))
    assert not concurrent.futures.wait(futures, timeout=30).not_done
    for fill, future in enumerate(futures):
        assert (future.result().fetch() == fill).all()
    del futures, future
    await_empty(a)


@pytest.mark.both_shapes
def test_fetch_many_keeps_the_order(a, b):
    values = [noise(MB).tobytes(), {"depth": 4000}, b"", "north"] * 5
    a.send("b", [a.put(value) for value in values])
    assert b.fetch_many(b.recv(timeout=10).body) == values
    assert b.fetch_many([]) == []


@pytest.mark.both_shapes
def test_a_value_survives_the_loss_of_its_owner(cluster, a, b):
    array = noise(4 * MB)
    a.send("b", a.put(array))
    handle = b.recv(timeout=10).body
    cluster.nodes[0].kill()
    assert np.array_equal(handle.fetch(timeout=60), array)
    with pytest.raises(moorings.Expelled):
        a.recv(timeout=10)


@pytest.mark.both_shapes
def test_stats_count_for_the_cluster_and_each_host(cluster, a, b):
    handle = a.put(noise(MB))
    a.send("b", handle)
    received = b.recv(timeout=10).body
    await_stats(a, values=1, handles=2, under_replicated=0, workers=2, expelled=0, handoffs=1)

    stats = b.stats()
    assert 2 * received.nbytes <= stats["stored_bytes"] < 2.1 * received.nbytes
    assert set(stats["hosts"]) == {node.id for node in cluster.nodes}
    for key in "values stored_bytes handles under_replicated workers handoffs".split():
        assert sum(host[key] for host in stats["hosts"].values()) == stats[key]
    for counts in [stats, *stats["hosts"].values()]:
        assert counts["bookkeeping_messages"] >= 0 and counts["expelled"] == 0


@pytest.mark.both_shapes
@pytest.mark.slow
def test_memory_goes_back_to_the_operating_system(cluster, a, b):
    before = [shared_bytes(node) for node in cluster.nodes]
    a.send("b", [a.put(noise(size)) for size in [200 * MB] + [MB] * 100 + [5000] * 1000])
    handles = b.recv(timeout=10).body
    b.fetch_many(handles)
    assert shared_bytes(*cluster.nodes) - sum(before) >= 600 * MB
    del handles

    def growth():
        return [shared_bytes(node) - then for node, then in zip(cluster.nodes, before, strict=True)]

    eventually(lambda: max(growth()) <= WARM_POOL_BYTES, explain=growth)


# Calls in great numbers harm neither the process nor its memory.


@pytest.mark.slow
@pytest.mark.heavy  # It only computes, and beside others has taken 21 s of its 30.
def test_40_000_awaited_calls_each_return_or_raise_unavailable(start):
    source = """
        import asyncio, os, sys, moorings.aio
        os.environ["RUST_BACKTRACE"] = "0"

        async def main():
            maker, taker = [await moorings.aio.connect(address) for address in sys.argv[1:]]
            await maker.send(taker, [await maker.put(b"%8d" % n) for n in range(1000)])
            handles = (await taker.recv()).body
            print("begun")
            for call in lambda n: maker.put(bytes(800)), lambda n: taker.fetch(handles[n % 1000]):
                for it in await asyncio.gather(*map(call, range(40_000)), return_exceptions=True):
                    assert isinstance(it, moorings.Unavailable) or not isinstance(it, BaseException)
            await maker.put(b"still usable")

        asyncio.run(main())
    """
    nodes = start(3, memory="256MiB").nodes[:2]
    code, said = run_apart(source, *(node.address for node in nodes), seconds=30)
    assert "begun" in said
    demand(code == 0, f"the process ended with {code}")


def test_watches_that_are_cancelled_and_forgotten_do_not_pile_up(a, b):
    futures = weakref.WeakSet()
    for _ in range(1000):
        futures.add(future := a.watch(b.id))
        future.cancel()
    demand_soon(lambda: gc.collect() >= 0 and len(futures) < 10, 3, "the futures are still kept")


# Calls that are made while the interpreter ends.

PROGRAM = """
import moorings, sys

class Model:
    def __init__(self):
        self.worker = moorings.connect(sys.argv[1])
        self.state = self.worker.put(b"sst")

    def __del__(self):
        self.state.drop()
        self.worker.close()
        print("closed")

model = Model()
"""


def test_a_finalizer_can_drop_and_close_at_exit(a):
    words = [sys.executable, "-c", PROGRAM, a.address]
    done = subprocess.run(words, capture_output=True, text=True, check=True, timeout=60)
    demand(done.stdout == "closed\n", done.stderr)


# A finalizer may use a worker wherever the collector runs, even in the middle of a load.
@pytest.mark.parametrize(
    "finalizer",
    [
        "lambda self: functools.partial(worker.send, worker)('done')",
        "lambda self: pickle.loads(spare.pop())",
        "staticmethod(functools.partial(pickle.loads, pickle.dumps(complex(1))))",
    ],
    ids=["sends", "loads", "loads with no frame"],
)
def test_a_finalizer_frees_no_trace_function_that_python_is_about_to_call(
    a, monkeypatch, finalizer
):
    """The collection comes at each allocation in turn, and freed memory is overwritten."""
    program = f"""
        import functools, gc, pickle, sys, moorings

        class Job:
            __del__ = {finalizer}

        def load(data, allocations):
            gc.collect(0)
            job = Job()
            job.me = job
            del job
            # Or Python would reuse tuples, which starts no collection.
            taken = [(each, each, each) for each in range(2100)]
            gc.set_threshold(gc.get_count()[0] + allocations)
            pickle.loads(other)
            loaded = pickle.loads(data)
            return loaded, taken

        def trace(*event):
            return trace

        errors = []
        sys.unraisablehook = errors.append
        gc.set_threshold(0)
        worker = moorings.connect(sys.argv[1])
        handle, other = worker.put(b"tide"), pickle.dumps(complex(1))
        for tracer in None, trace:
            for allocations in range(60):
                data, spare = pickle.dumps(handle), [pickle.dumps(handle)]
                sys.settrace(tracer)
                assert load(data, allocations)[0].fetch() == b"tide"
                gc.collect(1)
                gc.set_threshold(0)
                assert sys.gettrace() is tracer
                sys.settrace(None)
                for unused in spare:
                    worker.cancel(unused)
        assert not errors, errors[0].exc_value
    """
    monkeypatch.setenv("PYTHONMALLOC", "debug")
    with script(program, a.address) as child:
        assert child.wait(60) == 0
    await_empty(a)


# Bad input, a full store, and calls that must not hang.


def fill(worker, size):
    def put(seed):
        assert seed < 1000, "the store has no limit"
        return worker.put(noise(size, seed), timeout=1)

    return until_full(put)


def test_every_error_is_a_moorings_error_that_can_be_pickled():
    names = "Expelled ValueLost Unavailable NotSaved StoreFull HandleDropped HandleExpired"
    for name in [*names.split(), "BadHandle", "PeerGone", "Timeout", "Refused", "BadMessage"]:
        error = pickle.loads(pickle.dumps(getattr(moorings, name)("what to do")))
        assert isinstance(error, moorings.Error)
        assert (type(error).__name__, str(error)) == (name, "what to do")
    assert issubclass(moorings.Timeout, TimeoutError)


@pytest.mark.both_shapes
def test_a_full_store_waits_for_room_and_evicts_nothing_saved(start, connect):
    a, b = map(connect, start(2, memory=64 * MB, carry_limit=1).nodes)
    handles = fill(a, 8 * MB)
    assert len(handles) >= 5
    with takes(at_least=1.5, at_most=4), pytest.raises(moorings.StoreFull):
        a.put(noise(8 * MB), timeout=2)

    a.send(b.id, handles)
    for seed, handle in enumerate(b.recv(timeout=10).body):
        assert np.array_equal(handle.fetch(timeout=10), noise(8 * MB, seed))
    del handle

    threading.Timer(1, handles.clear).start()
    with takes(at_least=0.9, at_most=16):
        a.put(noise(8 * MB), timeout=20)
    await_empty(a)


def test_a_node_says_why_puts_wait_when_values_sent_to_a_paused_host_fill_it(start, connect):
    nodes = start(3, memory=64 * MB, carry_limit=1).nodes
    a, sleeper = connect(nodes[0]), connect(nodes[2])
    a.send(sleeper.id, None)
    with paused(nodes[2].pid):
        for seed in range(7):
            with a.put(noise(8 * MB, seed), timeout=20) as handle:
                a.send(sleeper.id, handle)
        with pytest.raises(moorings.StoreFull, match=r"Nothing that was sent to n\d can be freed"):
            a.put(noise(16 * MB), timeout=5)
    assert nodes[0].log.read_text().count("puts are waiting: no room for") == 1
    assert sleeper.recv(timeout=10).body is None
    for seed in range(7):
        with sleeper.recv(timeout=10).body as handle:
            assert np.array_equal(handle.fetch(timeout=10), noise(8 * MB, seed))
    a.put(noise(16 * MB), timeout=20)


@pytest.mark.slow
def test_a_put_without_a_timeout_does_not_wait_for_room_for_ever(start, connect):
    worker = connect(start(2, memory=64 * MB).nodes[0])
    handles = fill(worker, 8 * MB)
    with takes(at_most=120), pytest.raises(moorings.StoreFull):
        worker.put(noise(8 * MB))
    assert np.array_equal(handles[0].fetch(), noise(8 * MB, 0))


@pytest.mark.slow
def test_a_put_waits_20_s_in_all_for_room_here_and_on_its_backups(start, connect):
    cluster = start(3, memory=64 * MB)
    a, b, c = map(connect, cluster.nodes)
    elsewhere = [worker.create(64 * MB, "u1") for worker in (b, c)]
    here = [a.create(64 * MB, "u1")]
    threading.Timer(8, here.clear).start()

    def put(nbytes):
        with takes(at_least=19, at_most=24), pytest.raises(moorings.StoreFull, match="back up"):
            a.put(noise(nbytes))

    with ThreadPoolExecutor() as pool:
        list(pool.map(put, [MB // 8, 8 * MB]))
    elsewhere.clear()
    await_empty(a)


def test_a_full_host_can_fetch_what_other_hosts_keep(start, connect):
    cluster = start(2, memory=256 * MB, carry_limit=1)
    a = connect(cluster.nodes[0])
    remote = [a.put(noise(2 * MB, seed)) for seed in range(60)]
    small = connect(cluster.add_node(memory=64 * MB))
    own = fill(small, 2 * MB)
    a.send(small.id, remote)
    for seed, handle in enumerate(small.recv(timeout=10).body):
        assert np.array_equal(handle.fetch(timeout=10), noise(2 * MB, seed))
    for seed, handle in enumerate(own):
        assert np.array_equal(handle.fetch(timeout=10), noise(2 * MB, seed))


def test_a_value_that_can_never_fit_fails_at_once(start, connect):
    worker = connect(start(2, memory=64 * MB).nodes[0])
    with takes(at_most=3), pytest.raises(moorings.StoreFull):
        worker.put(bytes(100 * MB))


@pytest.mark.both_shapes
def test_a_put_never_quietly_keeps_one_copy(start, connect):
    cluster = start(1)
    alone = connect(cluster.nodes[0])
    with pytest.raises(moorings.NotSaved, match="backup"):
        alone.put(noise(MB), timeout=3)
    await_empty(alone)
    cluster.add_node()
    assert alone.put(b"safe now", timeout=20).fetch() == b"safe now"


def test_a_lone_host_refuses_an_open_ticket_until_the_next_host_joins(start, connect):
    cluster = start(2)
    alone = connect(cluster.nodes[0])
    handle = alone.put(b"still here")
    cluster.nodes[1].kill()
    command("expel", cluster.nodes[1].id, node=cluster.nodes[0])
    with pytest.raises(moorings.NotSaved, match="backup"):
        alone.dumps(handle)
    joiner = connect(cluster.add_node())
    with handle:
        ticket = alone.dumps(handle)
    await_stats(joiner, values=1, under_replicated=0)
    cluster.nodes[0].kill()
    command("expel", cluster.nodes[0].id, "--dead", node=cluster.nodes[2])
    assert joiner.loads(ticket, timeout=10).fetch() == b"still here"


@pytest.mark.both_shapes
def test_a_cluster_without_backups_keeps_one_copy(start, connect):
    worker = connect(start(1, backups=False).nodes[0])
    handle = worker.put(noise(MB, 1))
    await_stats(worker, values=1)
    assert MB <= worker.stats()["stored_bytes"] < 1.1 * MB
    assert np.array_equal(handle.fetch(), noise(MB, 1))


def test_a_dropped_handle_is_refused_everywhere(a, b):
    handle = a.put(np.arange(9))
    handle.drop()
    for use in [
        handle.fetch,
        lambda: handle.fetch_rows(0, 1),
        lambda: a.fetch_many([handle]),
        lambda: a.send("b", handle),
        lambda: a.send("b", {handle}),
        lambda: a.put([handle]),
        lambda: a.dumps(handle),
        lambda: pickle.dumps(handle),
    ]:
        with pytest.raises(moorings.HandleDropped):
            use()
    assert "dropped" in repr(handle) and handle.shape == (9,)


def test_forged_tickets_are_refused(a, b):
    data = a.dumps(a.put(b"genuine"))
    flipped = (data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :] for at in range(len(data)))
    cut = (data[:length] for length in range(len(data)))
    for forgery in [os.urandom(100), data + b"\0", *flipped, *cut]:
        with pytest.raises(moorings.BadHandle):
            b.loads(forgery)
    assert b.loads(data).fetch() == b"genuine"
    with pytest.raises(TypeError):
        moorings.Handle()


def test_handles_from_another_cluster_are_refused(start, connect, a):
    stranger = connect(start(2).nodes[0])
    ours, theirs = a.put(b"ours"), stranger.put(b"theirs")
    assert ours != theirs
    for use in [
        lambda: a.loads(stranger.dumps(theirs)),
        lambda: a.send(a.id, theirs),
        lambda: a.put([theirs]),
    ]:
        with pytest.raises(moorings.BadHandle):
            use()


def test_a_receiver_that_has_left_is_gone(a, b):
    b.close()
    with takes(at_most=10), pytest.raises(moorings.PeerGone):
        a.send(b.id, a.put(b"undeliverable"))
        a.flush(timeout=10)
    await_empty(a)


@pytest.mark.slow
def test_a_receiver_that_never_comes_is_gone(a):
    with takes(at_most=90), pytest.raises(moorings.PeerGone, match="nobody"):
        a.send("nobody", a.put(b"undeliverable"))
    await_empty(a)


def test_a_missing_node_is_explained(tmp_path):
    with takes(), pytest.raises(moorings.Unavailable, match="moorings up") as raised:
        moorings.connect(tmp_path / "none.sock")
    assert "none.sock" in str(raised.value)


def test_bad_flags_are_explained(start):
    done = command("node", "--listen", "127.0.0.1:0", "--join", "zk://x", check=False)
    assert done.returncode != 0 and "panicked" not in done.stderr
    with pytest.raises(moorings.Error, match="--expel-before"):
        start(2, expel_before=3)
    with pytest.raises(moorings.Error, match="--memory"):
        start(2, memory="plenty")
    with pytest.raises(moorings.Error, match="join="):
        start(2, registry="zk://x")


def test_bad_arguments_are_explained(a):
    for call in [
        lambda: a.recv(timeout=float("nan")),
        lambda: a.recv_many(0),
        lambda: a.create(-1, "f8"),
        lambda: a.dumps(None, ttl=-1),
        lambda: a.dumps(a.put(b""), to=[]),
    ]:
        with pytest.raises(moorings.Refused):
            call()
    with pytest.raises(TypeError, match="moorings.connect"):
        pickle.dumps(a)


@pytest.mark.parametrize("silent", [slice(1, None), slice(None)], ids=["other nodes", "all nodes"])
def test_no_call_hangs_past_its_timeout(start, connect, silent):
    cluster = start(2, carry_limit=1)
    b = connect(cluster.nodes[0])
    b_id, remote = b.id, b.put(noise(MB))
    late = cluster.add_node()
    a = connect(late)
    b.send(a.id, remote)
    handle = a.recv(timeout=10).body
    a.send(b_id, "resolves the receiver")
    with paused(*(node.pid for node in [late, *cluster.nodes[:2]][silent])):
        a.send(b_id, "stuck")
        for call in [
            a.recv,
            a.flush,
            handle.fetch,
            lambda timeout: a.put(b"x", timeout=timeout),
            lambda timeout: a.fetch_many([handle], timeout=timeout),
        ]:
            with takes(0.45, 1.5), pytest.raises((moorings.Timeout, moorings.NotSaved)) as e:
                call(timeout=0.5)
            assert type(pickle.loads(pickle.dumps(e.value))) is e.type
    assert np.array_equal(handle.fetch(timeout=10), remote.fetch())
    handle.drop()
    remote.drop()
    await_empty(a)


def test_handles_do_not_revive_through_a_new_worker(cluster, connect, a):
    handle = a.put(noise(MB))
    cluster.nodes[0].restart(repaired=False)
    again = connect(cluster.nodes[0])
    for use in [handle.fetch, lambda: again.send(again.id, handle), lambda: a.put(b"x")]:
        with pytest.raises(moorings.Expelled):
            use()
    assert again.id != a.id and again.put(b"new", timeout=20).fetch() == b"new"


def test_a_node_gives_back_the_memory_that_a_burst_of_values_took(cluster, a):
    def private_bytes():
        status = Path(f"/proc/{cluster.nodes[0].pid}/status").read_text()
        return int(status.partition("RssAnon:")[2].split()[0]) << 10

    at_rest = private_bytes()
    handles = [a.put(b"x") for _ in range(8000)]
    burst = private_bytes() - at_rest
    assert burst > 2 * MB
    handles.clear()
    eventually(lambda: private_bytes() - at_rest < burst / 4)


def test_the_command_is_built_with_its_allocators_settings(monkeypatch):
    monkeypatch.setenv("_RJEM_MALLOC_CONF", "confirm_conf:true")
    done = subprocess.run([MOORINGS, "--version"], capture_output=True, text=True, check=True)
    assert "Set conf value: narenas:1" in done.stderr
