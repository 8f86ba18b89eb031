"""`put(value, to=consumer)` and `fetch_async`, on real nodes."""

import concurrent.futures
import itertools
import os
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path

import numpy as np
import pytest

import moorings
from support import MB, RECLAIM_SECONDS, await_empty, eventually, noise, takes
from support.faults import Saved, await_pools_only, keepers, paused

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
