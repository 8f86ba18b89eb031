"""Puts that are short, long, aimed at a consumer, or not waited for."""

import concurrent.futures
import contextlib
import itertools
import os
import time
from concurrent.futures import ThreadPoolExecutor, as_completed, wait
from contextlib import ExitStack, contextmanager
from pathlib import Path
from queue import Queue

import numpy as np
import pytest

import moorings
from support import (
    MB,
    RECLAIM_SECONDS,
    WARM_POOL_BYTES,
    WrongAnswer,
    await_empty,
    demand,
    eventually,
    noise,
    script,
    shared_bytes,
    takes,
)
from support.faults import Saved, await_pools_only, keepers, paused
from support.network import cut_off, isolated, shell
from support.open_bugs import must_not_raise

LONGEST = 32 << 10


def test_short_values_of_every_size_survive_their_owner(start, connect):
    owner, *others = start(3).nodes
    producer, consumer = connect(owner), connect(others[0])
    arrays = [noise(size) for size in 10 * (LONGEST + 1, LONGEST, 9001, 4096, 1000, 1, 0)]
    handles = [producer.put(array) for array in arrays]
    handles += [future.result(60) for future in [producer.put_async(array) for array in arrays]]
    producer.send(consumer.id, handles)
    held = consumer.recv(timeout=60).body
    owner.kill()
    for handle, array in zip(held, 2 * arrays, strict=True):
        assert np.array_equal(handle.fetch(timeout=60), array)


def test_a_full_store_holds_back_short_puts_that_do_not_wait_and_loses_none(start, connect):
    worker = connect(start(1, memory=8 * MB, copies=1).nodes[0])
    all_the_room = worker.create(8 * MB, np.uint8)
    arrays, futures = [noise(LONGEST) for _ in range(32)], []
    with pytest.raises(moorings.StoreFull):
        for array in arrays:
            futures.append(worker.put_async(array, timeout=0.2))
    assert 0 < len(futures) <= 4 and not any(future.done() for future in futures)
    del all_the_room
    for future, array in zip(futures, arrays, strict=False):
        with future.result(60) as handle:
            assert np.array_equal(handle.fetch(), array)
    await_empty(worker)


@pytest.mark.slow
@isolated
def test_messages_pass_a_wrong_mtu_that_begins_while_puts_go_on_the_link(start, connect, tmp_path):
    """With no third host to go through."""
    shell("ip link set lo mtu 9000 gso_max_segs 1")
    near, far = start(2).nodes
    writer, reader = connect(near), connect(far)
    value = bytes(range(250)) * 80
    for _ in range(3):
        writer.put(value).drop()
    cut_off([near], [far], "meta length > 1500 drop")
    writer.put_async(value)
    for body in "behind the put", value:
        writer.send(reader, body)
        assert reader.recv(timeout=25).body == body


def test_short_values_of_every_size_are_fetched_right_and_leave_nothing(start, connect):
    producer, consumer = map(connect, start(2, copies=1).nodes)
    # Together they are more than a link takes.
    arrays = [noise(size) for size in 150 * (LONGEST + 1, LONGEST, LONGEST, 9001, 1000, 1, 0)]
    for fetch in consumer.fetch_many, lambda handles: [each.fetch() for each in handles]:
        producer.send(consumer.id, [producer.put(array) for array in arrays])
        assert all(map(np.array_equal, fetch(consumer.recv(timeout=60).body), arrays))
    await_empty(consumer)


def test_a_short_fetch_goes_round_a_source_that_has_just_stopped(start, connect):
    nodes = start(4).nodes
    producer, consumer = connect(nodes[0]), connect(nodes[1])
    arrays = [noise(20_000) for _ in range(60)]
    producer.send(consumer.id, [producer.put(array) for array in arrays])
    handles = consumer.recv(timeout=60).body
    fetched = [handle.fetch(timeout=60) for handle in handles[:30]]
    with paused(nodes[0].pid):
        fetched += consumer.fetch_many(handles[30:], timeout=20)
    assert all(map(np.array_equal, fetched, arrays))


# Long values, which several threads copy in and several connections carry.

STRIPED_SIZE = 400 * MB
polling_or_not = pytest.mark.parametrize("poll", [False, True], ids=["sleeping", "polling"])


@pytest.mark.parametrize("aim", [{}, {"to": "b"}], ids=["plain", "aimed"])
def test_values_that_end_anywhere_in_a_stripe_arrive_whole_on_every_host(a, b, c, aim):
    for size in [4 * MB, 4 * MB + 1, 6 * MB, 8 * MB - 1, 8 * MB + 1, 16 * MB + 5, 35 * MB + 77]:
        data = noise(size)
        # The parts of a pickle end in the middle of pieces.
        for value in data, [data[: size // 3], data[size // 3 :]]:
            with a.put(value, **aim) as handle:
                for name, worker in ("a", a), ("b", b), ("c", c):
                    a.send(name, handle)
                    with worker.recv(timeout=30).body as theirs:
                        if value is data:
                            assert np.array_equal(theirs[MB:-7], data[MB:-7])
                        found = theirs.fetch()
                        assert np.array_equal(found if value is data else np.hstack(found), data)


@contextlib.contextmanager
def struck(node, fault):
    if fault == "killed":
        node.kill()
    with paused(node.pid) if fault == "paused" else contextlib.nullcontext():
        yield


@polling_or_not
@pytest.mark.parametrize("fault", ["killed", "paused"])
@pytest.mark.parametrize("victim", ["owner", "backup", "puller"])
def test_a_fetch_outlasts_a_fault_in_the_middle_of_its_stripes(start, connect, victim, fault, poll):
    cluster, data = start(3, memory=3 * STRIPED_SIZE, poll=poll), noise(STRIPED_SIZE)
    producer = connect(cluster.nodes[0])
    handle = producer.put(data)
    owner, backup = keepers(handle, cluster)
    (puller,) = set(cluster.nodes) - {owner, backup}
    consumer = connect(puller, "consumer")
    producer.send("consumer", handle)
    theirs = consumer.recv(timeout=30).body
    fetch = theirs.fetch_async()
    while shared_bytes(puller) < 2 * WARM_POOL_BYTES and not fetch.done():
        time.sleep(0.001)
    with struck({"owner": owner, "backup": backup, "puller": puller}[victim], fault):
        if victim == "puller":
            # Its stripes must not keep the keepers from serving each other.
            other = connect(backup, "other")
            producer.send("other", producer.put(data[: 16 * MB], timeout=60))
            assert np.array_equal(other.recv(timeout=30).body.fetch(), data[: 16 * MB])
        else:
            fetch.result(timeout=60)
    if (victim, fault) != ("puller", "killed"):
        assert np.array_equal(fetch.result(timeout=60), data)


STRIPED_WRITER = """
    import sys, numpy as np, moorings
    handle = moorings.connect(sys.argv[1]).put(np.arange(int(sys.argv[2]) // 8))
    sys.stdin.readline()
"""


def test_a_writer_that_dies_in_the_middle_of_its_stripes_leaves_nothing(start, connect):
    owner, backup = start(2, memory=3 * STRIPED_SIZE).nodes
    with script(STRIPED_WRITER, owner.address, STRIPED_SIZE) as writer:
        while shared_bytes(owner) < 2 * WARM_POOL_BYTES:
            assert writer.poll() is None
            time.sleep(0.001)
    await_empty(connect(backup))


def test_a_writer_that_is_bound_to_one_core_fills_every_stripe(cluster, b):
    source = """
        import os, sys, numpy as np, moorings
        os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
        worker = moorings.connect(sys.argv[1])
        worker.send("b", worker.put(np.arange(5_000_001)))
        sys.stdin.readline()
    """
    with script(source, cluster.nodes[0].address):
        assert np.array_equal(b.recv(timeout=60).body.fetch(), np.arange(5_000_001))


# The future of a put does no work until somebody looks at it.


def by_callback(future):
    future.add_done_callback((settled := Queue()).put)
    return settled.get(timeout=60).result()


LOOKS = [
    lambda future: future.result(60),
    lambda future: future.exception(60) or future.result(0),
    lambda future: wait([future], 60).done.pop().result(0),
    lambda future: next(as_completed([future], 60)).result(0),
    lambda future: future.cancel() or future.result(60),
    by_callback,
]


def test_futures_that_are_only_sent_start_no_thread(cluster, b):
    source = """
        import os, sys, moorings
        worker = moorings.connect(sys.argv[1])
        worker.send(sys.argv[2], worker.put(b"tide"))
        threads = os.listdir("/proc/self/task")
        worker.send(sys.argv[2], worker.put_async(b"tide"))
        worker.flush()
        assert set(os.listdir("/proc/self/task")) <= set(threads)
    """
    with script(source, cluster.nodes[0].address, b.id) as sender:
        assert sender.wait(60) == 0
    assert [b.recv().body.fetch() for _ in range(2)] == [b"tide"] * 2
    await_empty(b)


def test_the_first_look_sees_a_put_that_has_ended_and_its_handle_is_the_only_hold(a, b):
    a.send(b, future := a.put_async(bytes(1 << 20)))
    a.flush()
    assert future.done()
    for handle in future.result(0), b.recv().body:
        handle.drop()
    await_empty(a)


@pytest.mark.parametrize("has_ended", [False, True])
def test_threads_that_look_first_at_once_all_get_one_handle(cluster, a, b, has_ended):
    with ThreadPoolExecutor(len(LOOKS)) as pool:
        for _ in range(50):
            with paused(*(node.pid for node in cluster.nodes[1:] if not has_ended)):
                future = a.put_async(b"tide")
                if has_ended:
                    a.send(b, future)
                    a.flush()
                looks = [pool.submit(look, future) for look in LOOKS]
                assert future.done() == has_ended
            assert all(look.result() is future.result() for look in looks)


def test_a_put_that_failed_unseen_gives_its_error_at_the_first_look(start, connect):
    node = start(1, copies=2).nodes[0]
    sender, receiver = connect(node), connect(node)
    sender.send(receiver, future := sender.put_async(b"tide"))
    sender.flush()
    assert isinstance(future.exception(60), moorings.NotSaved)


def test_a_container_that_comes_back_before_its_future_is_read_keeps_its_nest(cluster, a):
    source = """
        import sys, moorings
        model, relay = moorings.connect(sys.argv[1]), moorings.connect(sys.argv[2])
        with model.put(b"sea" * 100_000) as inner:
            future = model.put_async([inner])
        model.send(relay, future)
        with relay.recv(timeout=60).body as seen:
            relay.send(model, seen)
        with model.recv(timeout=60).body as returned:
            future.result(60).drop()
            assert returned.fetch()[0].fetch() == b"sea" * 100_000
    """
    with script(source, *(node.address for node in cluster.nodes[:2])) as program:
        assert program.wait(120) == 0
    await_empty(a)


# `put(value, to=consumer)` and `fetch_async`, on real nodes.

HOSTS = 6  # So that some are not among a host's three ordinary backups.


@pytest.fixture
def workers_of(connect):
    return lambda cluster: [connect(node, f"w{i}") for i, node in enumerate(cluster.nodes)]


def hosts_with_copies(worker):
    return {name for name, host in worker.stats()["hosts"].items() if host["stored_bytes"]}


def test_every_consumers_host_soon_becomes_the_backup(start, workers_of):
    cluster = start(HOSTS)
    maker, *consumers = workers_of(cluster)
    for consumer in consumers:

        def is_the_only_other_copy(consumer=consumer):
            await_empty(maker)
            with maker.put(noise(MB), to=consumer.name) as handle:
                kept_by = [node.address for node in keepers(handle, cluster)]
                return kept_by[1] == consumer.address and len(hosts_with_copies(maker)) == 2

        eventually(is_the_only_other_copy, 10)


@pytest.mark.parametrize("way", ["put", "put_async", "create"])
def test_a_list_of_consumers_all_get_the_bytes_before_any_handle(start, workers_of, way):
    cluster = start(HOSTS)
    maker, *consumers = workers_of(cluster)
    array, names = noise(3 * MB), [consumer.name for consumer in consumers]
    if way == "create":
        draft = maker.create(array.shape, array.dtype, to=names)
        draft.array[:] = array
        handle = draft.seal()
        del draft
    else:
        handle = (
            maker.put(array, to=names)
            if way == "put"
            else maker.put_async(array, to=names).result()
        )
    eventually(lambda: len(hosts_with_copies(maker)) == HOSTS)

    for consumer in consumers:
        maker.send(consumer, handle)
    received = [consumer.recv(timeout=10).body for consumer in consumers]
    for theirs, node in zip(received, cluster.nodes[1:], strict=True):
        with paused(*(other.pid for other in cluster.nodes if other is not node)):
            assert np.array_equal(theirs.fetch(timeout=5), array)
    for each in [handle, *received]:
        each.drop()
    await_empty(maker)


def test_bytes_that_nobody_comes_for_are_freed_with_the_value(start, workers_of):
    maker, *consumers = workers_of(start(HOSTS))
    with maker.put(noise(MB), to=consumers):
        eventually(lambda: len(hosts_with_copies(maker)) == HOSTS)
    await_empty(maker)


def test_a_consumer_that_is_unknown_gone_or_here_is_no_error_and_little_delay(start, workers_of):
    maker, gone, *_ = workers_of(start(3))
    gone.close()
    with takes(at_most=5):
        for to in ["nobody", gone.id, gone.name, maker, [], "0123456789abcdef-w9.9"] * 20:
            assert bytes(maker.put(b"x", to=to).fetch()) == b"x"
    assert maker.stats()["under_replicated"] == 0
    with pytest.raises(TypeError, match="not a worker's id or name"):
        maker.put(b"x", to=[3])


def test_a_paused_consumer_is_gone_round_and_still_gets_the_value(start, workers_of):
    cluster = start(3)
    maker, consumer, _ = workers_of(cluster)
    array = noise(MB)
    with paused(cluster.nodes[1].pid), takes(at_most=1.5):
        handle = maker.put(array, to=consumer)
    maker.send(consumer, handle)
    assert np.array_equal(consumer.recv(timeout=10).body.fetch(timeout=10), array)
    assert cluster.nodes[1] not in keepers(handle, cluster)


def test_a_full_consumer_is_gone_round(start, workers_of):
    cluster = start(3, memory=64 * MB)
    maker, consumer, _ = workers_of(cluster)
    ballast = consumer.create(56 * MB, np.uint8)
    with takes(at_most=5):
        handle = maker.put(noise(16 * MB), to=consumer)
    assert cluster.nodes[1] not in keepers(handle, cluster) and ballast.array.size


def test_bytes_that_are_expected_from_a_paused_host_give_up_their_room(start, workers_of):
    cluster = start(HOSTS, memory=64 * MB)
    maker, *others = workers_of(cluster)
    backups = [keepers(maker.put(b"x"), cluster)[1] for _ in range(6)]
    nodes = zip(others, cluster.nodes[1:], strict=True)
    consumer, node = next(pair for pair in nodes if pair[1] not in backups)
    maker.send(consumer, "so that their link is open")
    consumer.recv(timeout=10)
    with ExitStack() as pauses:
        with paused(node.pid):
            handle = maker.put(noise(40 * MB), to=consumer)
            pauses.enter_context(paused(cluster.nodes[0].pid))
        time.sleep(0.5)
        assert consumer.create(40 * MB, np.uint8, timeout=1).array.size
    handle.drop()


def test_background_fetches_mix_with_puts_and_outlive_their_handles(start, workers_of):
    cluster = start(HOSTS)
    maker, *_, reader = workers_of(cluster)
    arrays = [noise(MB) for _ in range(8)]
    maker.send(reader, [maker.put(value) for value in [*arrays, {"inner": maker.put(b"deep")}]])
    handles = reader.recv(timeout=10).body
    with paused(*(node.pid for node in cluster.nodes[:-1])):
        futures = [handle.fetch_async() for handle in handles] + [reader.put_async(b"more")]
        for handle in handles:
            handle.drop()
        time.sleep(0.2)
        assert not futures[-1].done()
    assert not concurrent.futures.wait(futures, timeout=20).not_done
    *fetched, container, _ = (future.result() for future in futures)
    assert all(map(np.array_equal, fetched, arrays))
    assert bytes(container["inner"].fetch()) == b"deep"
    with pytest.raises(moorings.HandleDropped):
        handles[0].fetch_async()


def test_a_fetch_in_the_background_fails_when_its_node_dies(start, workers_of):
    cluster = start(HOSTS)
    maker, *others = workers_of(cluster)
    handle = maker.put(noise(MB))
    nodes = zip(others, cluster.nodes[1:], strict=True)
    reader, node = next(pair for pair in nodes if pair[1] not in keepers(handle, cluster))
    maker.send(reader, handle)
    theirs = reader.recv(timeout=10).body
    with paused(*(keeper.pid for keeper in keepers(handle, cluster))):
        future = theirs.fetch_async()
        node.kill()
        assert isinstance(future.exception(timeout=10), moorings.Expelled)


# Bytes sent ahead to a put's consumer, when something fails before anyone has read them

EXPEL_AFTER_SECONDS = 6


def unread_bytes(node):
    """What lies in this node's own sockets. Other tests' nodes have the same addresses."""
    own = {os.readlink(file) for file in Path(f"/proc/{node.pid}/fd").iterdir()}
    rows = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines())
    return sum(int(row[4].split(":")[1], 16) for row in rows if f"socket:[{row[9]}]" in own)


def exchange_all_ways(workers):
    """Uses every connection that bytes can be sent ahead on."""
    for sender, receiver in itertools.permutations(workers, 2):
        # Aimed, so that the receiver reads the very bytes that came ahead.
        for to in [receiver] * 12 + [None] * 12:
            saved = Saved.put(sender, MB, to=to).hand(sender, receiver)
            with saved.handle:
                saved.check()


@contextmanager
def sent_ahead_to_a_paused(host, sender, receiver):
    """Sending ahead is a guess, which a node does not make just after a stall or wrong guesses."""
    for _ in range(10):
        with paused(host.pid):
            saved = Saved.put(sender, MB, to=receiver)
            with saved.handle:
                sender.send(receiver.id, saved.handle)
            time.sleep(0.2)
            # A node that is paused has asked for nothing.
            if unread_bytes(host) > MB // 32:
                yield saved
                return
        with receiver.recv(timeout=10).body as handle:
            Saved(handle, saved.seed).check()
        time.sleep(1)
        exchange_all_ways([sender, receiver])
    pytest.fail("no bytes were ever sent ahead")


@pytest.mark.slow
@pytest.mark.parametrize("fate", ["nobody reads", "sender's host dies", "receiver is expelled"])
def test_they_are_right_or_unseen_and_leave_nothing(start, connect, fate):
    cluster = start(3, expel_after=EXPEL_AFTER_SECONDS)
    workers = {node: connect(node) for node in cluster.nodes}
    exchange_all_ways(workers.values())
    sender = workers[cluster.nodes[0]]
    owner, backup, host = cluster.nodes
    receiver = workers[host]

    with sent_ahead_to_a_paused(host, sender, receiver) as saved:
        if fate == "sender's host dies":
            owner.kill()
        elif fate == "receiver is expelled":
            eventually(lambda: len(sender.stats()["hosts"]) == 2, 2 * RECLAIM_SECONDS)
            await_empty(sender)
    if fate != "receiver is expelled":
        with receiver.recv(timeout=10).body as handle:
            if fate != "nobody reads":
                Saved(handle, saved.seed).check()

    # Values of the same size now take the same room, and the same connections.
    survivors = [node for node in cluster.nodes if node.running]
    eventually(lambda: len(workers[backup].stats()["hosts"]) == len(survivors), 2 * RECLAIM_SECONDS)
    exchange_all_ways([connect(node) for node in survivors])
    await_empty(workers[backup])
    await_pools_only(*survivors)


def test_plain_puts_learn_which_neighbour_fetches_each_value_of_a_step(start, workers_of):
    cluster = start(HOSTS)
    maker, *neighbours = workers_of(cluster)
    arrays = [noise(size) for size in (MB, 8000, 30000, 16000, 8000)]

    def is_the_backup(array, neighbour):
        with maker.put(array) as handle:
            maker.send(neighbour, handle)
            with neighbour.recv(timeout=10).body as theirs:
                assert np.array_equal(theirs.fetch(), array)
            return keepers(handle, cluster)[1].address == neighbour.address

    eventually(lambda: all(list(map(is_the_backup, arrays, neighbours))), 30)
    await_empty(maker)


# A put that takes seconds, and loses its backup in the middle.

LONG_SIZE = 700 * MB  # A slow link would be allowed 28 s for it.


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["killed", "paused"])
def test_it_goes_round_a_backup_to_which_it_had_nothing_more_to_say(start, connect, fault):
    cluster = start(3, memory=3 * LONG_SIZE)
    owner, *others = cluster.nodes
    worker, data = connect(owner), np.arange(LONG_SIZE // 8)
    time.sleep(1)
    with ThreadPoolExecutor() as pool, contextlib.ExitStack() as stack:
        put = pool.submit(worker.put, data)
        while not (filling := [node for node in others if shared_bytes(node) > LONG_SIZE // 3]):
            assert not put.done()
            time.sleep(0.002)
        if fault == "killed":
            filling[0].kill()
        else:
            stack.enter_context(paused(filling[0].pid))
        with put.result(timeout=20) as handle:
            assert np.array_equal(handle.fetch(), data)


def await_backup(others):
    """The node that has begun to pull, and the one that has not."""
    while not any(shared_bytes(node) > LONG_SIZE // 10 for node in others):
        time.sleep(0.002)
    return sorted(others, key=shared_bytes, reverse=True)


@pytest.mark.slow
def test_it_tries_another_backup_within_a_second_of_a_pause(start, connect):
    owner, *others = start(3, memory=3 * LONG_SIZE).nodes
    worker, data = connect(owner), np.arange(LONG_SIZE // 8)
    time.sleep(1)
    with ThreadPoolExecutor() as pool:
        put = pool.submit(worker.put, data)
        backup, spare = await_backup(others)
        with paused(backup.pid):
            eventually(lambda: shared_bytes(spare) > WARM_POOL_BYTES, 1)
            with put.result(timeout=20) as handle:
                assert np.array_equal(handle.fetch(), data)


LONG_WRITER = """
    import sys, numpy as np, moorings
    worker = moorings.connect(sys.argv[1])
    handle = worker.put(np.arange(int(sys.argv[2]) // 8))
    print("saved")
    sys.stdin.readline()
"""


@pytest.mark.slow
def test_it_does_not_blame_the_backup_for_a_writer_that_is_held_up(start):
    owner, *others = start(3, memory=3 * LONG_SIZE).nodes
    time.sleep(1)
    with script(LONG_WRITER, owner.address, LONG_SIZE) as writer:
        while shared_bytes(owner) < LONG_SIZE // 10:
            time.sleep(0.002)
        with paused(writer.pid):
            _, spare = await_backup(others)
            deadline = time.monotonic() + 6
            while time.monotonic() < deadline:
                assert shared_bytes(owner) < LONG_SIZE and shared_bytes(spare) <= WARM_POOL_BYTES
                time.sleep(0.05)
        assert writer.stdout.readline() == "saved\n"


@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 6048")
def test_a_seal_keeps_to_its_timeout_and_blames_no_backup_for_its_own_copy(start, connect):
    draft = connect(start(2, memory="1GiB").nodes[0]).create(400 * MB // 8)
    draft.array[:] = 1
    began = time.monotonic()
    with must_not_raise(moorings.NotSaved), contextlib.suppress(moorings.Timeout):
        draft.seal(timeout=0.01)
    demand((took := time.monotonic() - began) < 0.11, f"it took {took} s")
