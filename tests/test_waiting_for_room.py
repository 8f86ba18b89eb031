"""Who gets the room that comes free: puts, backups, fetches and the bodies of long messages."""

import collections
import contextlib
import functools
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import moorings
from faults import paused
from network import Hosts, isolated, shell
from support import MB, await_empty, eventually, noise


@contextlib.contextmanager
def meanwhile(*loops):
    """Runs each in a thread, with an event that tells it to end."""
    over = threading.Event()
    with ThreadPoolExecutor(len(loops)) as pool:
        running = [pool.submit(loop, over) for loop in loops]
        try:
            yield
        finally:
            over.set()
    for loop in running:
        loop.result()


def test_a_body_that_its_receivers_store_cannot_take_is_an_error_in_its_place(start, connect):
    cluster = start(2, memory=64 * MB)
    sender, receiver = connect(cluster.nodes[0]), connect(cluster.add_node(memory=4 * MB))
    with sender.put(bytes(100_000)) as handle:
        sender.send(receiver, "before")
        sender.send(receiver, (handle, bytes(5 * MB)), tag="long")
        sender.send(receiver, "after", tag="short")
    assert receiver.recv(tag="short", timeout=10).body == "after"
    assert receiver.recv(timeout=10).body == "before"
    with pytest.raises(moorings.StoreFull, match="larger than this host's whole store"):
        receiver.recv(timeout=10)
    sender.send(receiver, "later")
    assert receiver.recv(timeout=10).body == "later"
    await_empty(receiver)


def test_the_error_for_such_a_body_is_not_handed_to_another_stream(start, connect):
    cluster = start(1, memory=64 * MB, copies=1)
    sender, receiver = connect(cluster.nodes[0]), connect(cluster.add_node(memory=4 * MB))
    for body, tag in [("before", "long"), (bytes(5 * MB), "long"), ("other", "short")]:
        sender.send(receiver, body, tag=tag)
    sender.flush()
    assert [m.body for m in receiver.recv_many(5, tag="long", timeout=10)] == ["before"]
    assert receiver.recv(tag="short", timeout=10).body == "other"
    with pytest.raises(moorings.StoreFull):
        receiver.recv(tag="long", timeout=10)


def carried_values(worker, count):
    handles = [worker.put(noise(16 << 10, seed)) for seed in range(count)]
    worker.fetch_many(handles)
    assert all(handle.carried for handle in handles)
    return handles


def check_carried(handles, count):
    assert len(handles) == count
    for seed, handle in enumerate(handles):
        assert np.array_equal(handle.fetch(), noise(16 << 10, seed))


def await_arrival(sender, other, receiver):
    """Until the receiver's node has all that `sender` has sent. `other` shares that one's host."""
    sender.stats()
    other.send(receiver, "behind them on the link")
    receiver.recv(sender=other.id, timeout=10)


@pytest.mark.parametrize("padding", [0, MB], ids=["short", "long"])
def test_so_is_a_message_whose_carried_values_outgrow_the_store(start, connect, padding):
    cluster = start(1, memory=64 * MB, copies=1)
    sender, receiver = connect(cluster.nodes[0]), connect(cluster.add_node(memory=2 * MB))
    handles = carried_values(sender, 200)
    sender.send(receiver, (handles, bytes(padding)))
    # A reader's overdraft takes these, and a value needs its room only once.
    sender.send(receiver, handles[:150] * 3)
    with pytest.raises(moorings.StoreFull, match="larger than this host's whole store"):
        receiver.recv(timeout=10)
    assert len(receiver.recv(timeout=10).body) == 450
    del handles
    await_empty(receiver)


@pytest.mark.parametrize("nbytes", [1025, 2049])
def test_short_carried_values_count_for_the_room_that_they_take(start, connect, nbytes):
    cluster = start(1, memory=64 * MB, copies=1)
    sender, receiver = connect(cluster.nodes[0]), connect(cluster.add_node(memory=2 * MB))
    puts = [sender.put_async(bytes(nbytes)) for _ in range(2 * MB // nbytes)]
    sender.fetch_many(handles := [put.result() for put in puts])
    sender.send(receiver, handles)
    sender.send(receiver, fitting := handles[: len(handles) * 3 // 5])
    with pytest.raises(moorings.StoreFull, match="larger than this host's whole store"):
        receiver.recv(timeout=10)
    assert len(receiver.recv(timeout=10).body) == len(fitting)


def test_short_carried_values_of_different_sizes_count_for_a_page_each(start, connect):
    cluster = start(1, memory=64 * MB, copies=1)
    sender, receiver = connect(cluster.nodes[0]), connect(cluster.add_node(memory=2 * MB))
    # A reader's overdraft ends at 640 pages. Before the last value come 638, and six part full.
    sizes = [20, 100, 200, 400, 800, 1600, 8000] + [16_000] * 160
    sender.fetch_many(handles := [sender.put(bytes(nbytes)) for nbytes in sizes])
    sender.send(receiver, handles)
    sender.send(receiver, handles[:-1])
    with pytest.raises(moorings.StoreFull, match="larger than this host's whole store"):
        receiver.recv(timeout=10)
    assert len(receiver.recv(timeout=10).body) == len(handles) - 1


def test_a_ticket_whose_carried_values_outgrow_the_store_holds_up_no_mail(start, connect):
    cluster = start(1, memory=64 * MB, copies=1)
    sender, receiver = connect(cluster.nodes[0]), connect(cluster.add_node(memory=2 * MB))
    with contextlib.suppress(moorings.StoreFull, moorings.Timeout):
        sender.dumps(carried_values(sender, 200), to=[receiver.id], timeout=2)
    sender.send(receiver, "after")
    assert receiver.recv(timeout=3).body == "after"


def test_such_a_ticket_is_refused_and_its_other_addressees_hold_nothing(start, connect):
    cluster = start(2, memory=64 * MB, copies=1)
    maker, roomy = map(connect, cluster.nodes)
    small = connect(cluster.add_node(memory=2 * MB))
    handles = carried_values(maker, 200)
    with pytest.raises(moorings.StoreFull, match="more than an addressee's whole store"):
        maker.dumps(handles, to=[roomy.id, small.id], timeout=10)
    fitting = maker.dumps(handles[:100], to=[small.id], timeout=10)
    assert np.array_equal(small.loads(fitting, timeout=10)[99].fetch(), noise(16 << 10, 99))
    for handle in handles:
        handle.drop()
    await_empty(maker)


@pytest.mark.parametrize("bodies_behind", [0, 3])
def test_a_message_that_waits_for_room_leaves_the_room_for_fetches(start, connect, bodies_behind):
    cluster = start(1, memory=64 * MB, copies=1)
    sender, other = connect(cluster.nodes[0]), connect(cluster.nodes[0])
    receiver = connect(cluster.add_node(memory=4 * MB))
    wanted = receiver.loads(other.dumps(other.put(noise(100_000, 1))))
    full = receiver.put(bytes(7 * MB // 2))
    sender.send(receiver, handles := carried_values(sender, 128))
    for _ in range(bodies_behind):
        sender.send(receiver, bytes(MB))
    sender.stats()
    other.send(receiver, "behind them on the link")
    receiver.recv(sender=other.id, timeout=10)
    with pytest.raises(moorings.Timeout):
        receiver.recv(timeout=0.3)

    other.send(receiver, bytes(100_000))
    assert receiver.recv(sender=other.id, timeout=5).body == bytes(100_000)
    assert np.array_equal(wanted.fetch(timeout=5), noise(100_000, 1))
    other.send(receiver, other.loads(sender.dumps(handles[-1])))
    one_of_them = receiver.recv(sender=other.id, timeout=5).body
    assert np.array_equal(one_of_them.fetch(timeout=5), noise(16 << 10, 127))

    full.drop()
    for seed, handle in enumerate(receiver.recv(timeout=10).body):
        assert np.array_equal(handle.fetch(), noise(16 << 10, seed))
    for _ in range(bodies_behind):
        assert receiver.recv(timeout=10).body == bytes(MB)


def test_messages_that_queue_behind_it_block_only_their_own_sender(start, connect):
    cluster = start(1, memory=64 * MB, copies=1)
    sender, other = connect(cluster.nodes[0]), connect(cluster.nodes[0])
    receiver = connect(cluster.add_node(memory=4 * MB))
    full = receiver.put(bytes(7 * MB // 2))
    sender.send(receiver, carried_values(sender, 128))
    with pytest.raises(moorings.Timeout):
        for sent in range(10_000):
            sender.send(receiver, sent, timeout=0.5)
            time.sleep(0.001)
    for number in range(20):
        other.send(receiver, body := bytes(number * 10_000), timeout=5)
        assert receiver.recv(sender=other.id, timeout=5).body == body

    full.drop()
    sender.send(receiver, sent, timeout=10)
    assert len(receiver.recv(timeout=10).body) == 128
    assert [receiver.recv(timeout=10).body for _ in range(sent + 1)] == list(range(sent + 1))


def test_a_backup_does_not_take_the_room_that_a_bulky_message_was_given(start, connect):
    cluster = start(1, memory=64 * MB)
    receiver = connect(cluster.add_node(memory=8 * MB))
    sender, other = connect(cluster.nodes[0]), connect(cluster.nodes[0])
    handles = carried_values(sender, 256)
    room, rest = receiver.put(bytes(15 * MB // 4)), receiver.put(bytes(4 * MB))
    put = other.put_async(bytes(7 * MB // 2))
    with pytest.raises(TimeoutError):
        put.result(timeout=0.5)
    sender.send(receiver, handles)
    with pytest.raises(moorings.Timeout):
        receiver.recv(timeout=0.5)

    room.drop()
    assert len(receiver.recv(timeout=5).body) == 256
    assert put.result(timeout=10).fetch() == bytes(7 * MB // 2)
    rest.drop()


def test_a_message_that_is_not_bulky_leaves_the_room_for_fetches_too(start, connect):
    cluster = start(1, memory=64 * MB, copies=1)
    sender, receiver = connect(cluster.nodes[0]), connect(cluster.add_node(memory=8 * MB))
    values = [sender.put(bytes(nbytes)) for nbytes in (100_000, 3 * MB // 2)]
    wanted, large = receiver.loads(sender.dumps(values))
    _held = receiver.put(bytes(15 * MB // 2)), large.fetch()
    sender.send(receiver, carried_values(sender, 100))
    with contextlib.suppress(moorings.Timeout):
        receiver.recv(timeout=1)
    assert wanted.fetch(timeout=2) == bytes(100_000)
    del _held
    check_carried(receiver.recv(timeout=10).body, 100)


def test_a_later_message_does_not_keep_the_room_that_an_earlier_one_needs(start, connect):
    cluster = start(1, memory=64 * MB, copies=1)
    sender, other = connect(cluster.nodes[0]), connect(cluster.nodes[0])
    receiver = connect(cluster.add_node(memory=4 * MB))
    first, second = carried_values(sender, 180), carried_values(sender, 180)
    for body in (first, second, first):
        sender.send(receiver, body)
    sender.stats()
    other.send(receiver, "behind them on the link")
    receiver.recv(sender=other.id, timeout=10)
    for _ in range(3):
        assert len(receiver.recv(timeout=3).body) == 180


def test_two_senders_messages_do_not_each_keep_room_that_the_other_needs(start, connect):
    cluster = start(1, memory=64 * MB, copies=1)
    *senders, other = (connect(cluster.nodes[0]) for _ in range(3))
    receiver = connect(cluster.add_node(memory=4 * MB))
    values = [carried_values(sender, 260) for sender in senders]
    for sender, handles in zip(senders, values, strict=True):
        sender.send(receiver, handles[:140])
    earlier = [receiver.recv(timeout=10) for _ in senders]
    for sender, handles in zip(senders, values, strict=True):
        sender.send(receiver, handles)
        await_arrival(sender, other, receiver)
    del earlier
    for _ in senders:
        check_carried(receiver.recv(timeout=5).body, 260)


@pytest.mark.parametrize("killed", ["before", "after"])
def test_values_that_gave_up_their_room_outlive_their_senders_host(start, connect, killed):
    cluster = start(2, memory=64 * MB, copies=1, expel_after=2)
    sender, other = connect(cluster.nodes[0]), connect(cluster.nodes[0])
    receiver = connect(cluster.add_node(memory=4 * MB))
    first, second = carried_values(sender, 180), carried_values(sender, 180)
    for body in (first, second, first):
        sender.send(receiver, body)
    await_arrival(sender, other, receiver)
    if killed == "after":
        check_carried(receiver.recv(timeout=5).body, 180)
        held = receiver.recv(timeout=5)
    cluster.nodes[0].kill()
    with pytest.raises(moorings.PeerGone):
        receiver.recv(sender=other.id, timeout=20)
    held = None  # noqa: F841
    for _ in range(3 if killed == "before" else 1):
        check_carried(receiver.recv(timeout=5).body, 180)


def test_any_amount_of_values_can_be_set_aside(start, connect):
    """They are over 32 MiB, and the sender has dropped them."""
    cluster = start(1, memory=256 * MB, copies=1)
    sender, other = connect(cluster.nodes[0]), connect(cluster.nodes[0])
    receiver = connect(cluster.add_node(memory=48 * MB))
    first, second = carried_values(sender, 2500), carried_values(sender, 2500)
    sender.send(receiver, first)
    held = receiver.recv(timeout=20)
    sender.send(receiver, second)
    sender.send(receiver, first)
    del first, second
    await_arrival(sender, other, receiver)
    time.sleep(0.5)
    del held
    for _ in range(2):
        check_carried(receiver.recv(timeout=10).body, 2500)
    await_empty(receiver)


def test_a_value_that_a_worker_has_keeps_its_room_beside_a_message_that_waits(start, connect):
    cluster = start(2, memory=64 * MB, copies=1)
    sender, other = connect(cluster.nodes[0]), connect(cluster.nodes[0])
    receiver, third = connect(cluster.add_node(memory=4 * MB)), connect(cluster.nodes[1])
    first, second = carried_values(sender, 180), carried_values(sender, 180)
    for body in (first, second, first):
        sender.send(receiver, body)
    await_arrival(sender, other, receiver)
    kept = receiver.recv(timeout=5).body[:100]
    check_carried(receiver.recv(timeout=5).body, 180)
    check_carried(kept, 100)
    receiver.send(third, kept)
    check_carried(third.recv(timeout=5).body, 100)
    check_carried(receiver.recv(timeout=5).body, 180)


@pytest.mark.parametrize("put_bytes", [MB // 4, 2 * MB])
def test_puts_do_not_take_all_the_room_that_a_message_waits_for(start, connect, put_bytes):
    cluster = start(1, memory=64 * MB, copies=1)
    sender, receiver = connect(cluster.nodes[0]), connect(cluster.add_node(memory=4 * MB))
    handles = carried_values(sender, 128)
    held = collections.deque(receiver.put(bytes(put_bytes)) for _ in range(4 * MB // put_bytes))

    def produce(over):
        while not over.is_set():
            with contextlib.suppress(moorings.StoreFull, moorings.Timeout):
                held.append(receiver.put(bytes(put_bytes), timeout=1))

    def expire(over):
        while not over.wait(0.3):
            with contextlib.suppress(IndexError):
                held.popleft().drop()

    with meanwhile(expire, *[produce] * 4):
        sender.send(receiver, handles)
        check_carried(receiver.recv(timeout=10).body, 128)


def test_a_message_that_gets_no_nearer_to_its_room_lets_puts_go_on(start, connect):
    cluster = start(1, memory=64 * MB, copies=1)
    sender, receiver = connect(cluster.nodes[0]), connect(cluster.add_node(memory=4 * MB))
    full, small = receiver.put(bytes(4 * MB - 65536)), receiver.put(bytes(65536))
    sender.send(receiver, carried_values(sender, 128))
    await_arrival(sender, connect(cluster.nodes[0]), receiver)
    with pytest.raises((moorings.StoreFull, moorings.Timeout)):
        receiver.put(bytes(65536), timeout=0.5)
    small.drop()
    for _ in range(20):
        receiver.put(bytes(65536), timeout=10).drop()
    full.drop()
    check_carried(receiver.recv(timeout=10).body, 128)


def swap_carried_values(workers, outgoing):
    """Each sends the other its list, and lets go of it."""
    for sender, receiver, handles in zip(workers, workers[::-1], outgoing, strict=True):
        sender.send(receiver, handles)
    for handles in outgoing:
        handles.clear()


def test_two_full_hosts_swap_messages_of_which_one_repeats_values(start, connect):
    a, b = map(connect, start(2, memory=4 * MB, copies=1).nodes)
    ours, theirs = carried_values(a, 240), carried_values(b, 120)
    a.send(b, ours[:120])
    earlier = b.recv(timeout=5)
    swap_carried_values([a, b], [ours, theirs])
    time.sleep(0.5)
    del earlier
    check_carried(a.recv(timeout=5).body, 120)
    check_carried(b.recv(timeout=5).body, 240)


def test_two_hosts_beyond_their_size_swap_small_messages(start, connect):
    cluster = start(2, memory=4 * MB, copies=1)
    workers = [connect(node) for node in cluster.nodes]
    outgoing = [carried_values(worker, 50) for worker in workers]
    _full = [worker.put(bytes(3 * MB)) for worker in workers]
    far = connect(cluster.add_node(memory=64 * MB))
    for worker in workers:
        far.send(worker, far.put(bytes(MB)))
    _fetched = [worker.recv(timeout=5).body.fetch() for worker in workers]
    swap_carried_values(workers, outgoing)
    for worker in workers:
        check_carried(worker.recv(timeout=5).body, 50)


OVER_32_MIB = pytest.mark.xfail(strict=True, raises=moorings.Timeout, reason="bug 530")


@pytest.mark.parametrize("store_mb", [4, pytest.param(80, marks=OVER_32_MIB)])
def test_two_hosts_swap_messages_that_nearly_fill_them(start, connect, store_mb):
    cluster = start(2, memory=store_mb * MB, copies=1)
    workers, count = [connect(node) for node in cluster.nodes], 60 * store_mb
    swap_carried_values(workers, [carried_values(worker, count) for worker in workers])
    for worker in workers:
        check_carried(worker.recv(timeout=5).body, count)


@pytest.mark.xfail(strict=True, raises=moorings.Timeout, reason="bug 840")
def test_five_hosts_each_send_such_a_message_to_all(start, connect):
    workers, count = [connect(node) for node in start(5, memory=80 * MB, copies=1).nodes], 4800
    outgoing = {worker: carried_values(worker, count) for worker in workers}
    for sender, receiver in itertools.permutations(workers, 2):
        sender.send(receiver, outgoing[sender])
    del outgoing

    def take_all(worker):
        for _ in workers[1:]:
            check_carried(worker.recv(timeout=10).body, count)

    with ThreadPoolExecutor(len(workers)) as pool:
        list(pool.map(take_all, workers))


def heap_bytes(node):
    status = Path(f"/proc/{node.pid}/status").read_text()
    return int(status.partition("RssAnon:")[2].split()[0]) << 10


def test_a_host_that_waits_for_a_peer_takes_no_more_beside_its_store(start, connect):
    cluster = start(2, memory=512 * MB, copies=1, expel_after=60)
    sender, peer = map(connect, cluster.nodes)
    worker, count = connect(node := cluster.add_node(memory=128 * MB)), 7300
    mine, own = carried_values(worker, 1), worker.put(bytes(64 * MB))
    worker.send(peer, "opens the link")
    peer.recv(timeout=10)
    before = heap_bytes(node)
    with paused(cluster.nodes[1].pid):
        worker.send(peer.id, mine)
        for _ in range(3):
            sender.send(worker, carried_values(sender, count))
        with pytest.raises(moorings.Timeout):
            worker.recv(timeout=4)
        # There are 32 MiB of enclosures and the records. Fetches may yet take the store to 2.25.
        assert heap_bytes(node) - before < 96 * MB
    own.drop()
    check_carried(worker.recv(timeout=20).body, count)


def test_a_message_that_had_arrived_outlives_its_senders_host_however_much_is_set_aside(
    start, connect
):
    cluster = start(2, memory=256 * MB, copies=1, expel_after=2)
    sender, other = connect(cluster.nodes[0]), connect(cluster.nodes[0])
    receiver = connect(cluster.add_node(memory=64 * MB))
    first, second = carried_values(sender, 1500), carried_values(sender, 1500)
    sender.send(receiver, first)
    held, filler = receiver.recv(timeout=20), receiver.put(bytes(40 * MB))
    sender.send(receiver, second)
    sender.send(receiver, first)
    await_arrival(sender, other, receiver)
    del held
    time.sleep(1)
    cluster.nodes[0].kill()
    with pytest.raises(moorings.PeerGone):
        receiver.recv(sender=other.id, timeout=20)
    filler.drop()
    for _ in range(2):
        check_carried(receiver.recv(sender=sender.id, timeout=10).body, 1500)


@pytest.mark.parametrize("part", [None, slice(128 << 10)], ids=["whole", "part"])
def test_fetches_do_not_take_all_the_room_that_a_message_waits_for(start, connect, part):
    cluster = start(1, memory=64 * MB, copies=1)
    sender, receiver = connect(cluster.nodes[0]), connect(cluster.add_node(memory=8 * MB))
    size = 256 << 10 if part else 128 << 10
    sender.send(receiver, [sender.put(np.zeros(size, np.uint8)) for _ in range(120)])
    wanted, handles = receiver.recv(timeout=5).body, carried_values(sender, 60)
    _full = receiver.put(bytes(8 * MB - 65536))

    def read(reader, over):
        for handle in itertools.cycle(wanted[reader::24]):
            array = handle[part] if part else handle.fetch(timeout=30)
            if over.wait(0.2 + reader / 100):
                return
            del array

    with meanwhile(*(functools.partial(read, reader) for reader in range(24))):
        time.sleep(1)
        sender.send(receiver, handles)
        message = receiver.recv(timeout=10)
    check_carried(message.body, 60)


def test_a_bulky_message_has_spare_copies_evicted(start, connect):
    cluster = start(1, memory=64 * MB, copies=1)
    sender, receiver = connect(cluster.nodes[0]), connect(cluster.add_node(memory=4 * MB))
    spare = receiver.loads(sender.dumps(sender.put(bytes(7 * MB // 2))))
    spare.fetch()
    sender.send(receiver, carried_values(sender, 128))
    assert len(receiver.recv(timeout=10).body) == 128


def test_a_later_fetch_does_not_take_the_room_that_a_body_waits_for(start, connect):
    """Were that fetch of the sender's next body, it would keep the room for ever."""
    cluster, size = start(2, memory=4 * MB, copies=1), MB + 100_000
    sender, receiver = map(connect, cluster.nodes)
    sender.send(receiver, [sender.put(noise(size)) for _ in range(2)])
    first, later = receiver.recv(timeout=10).body
    _full, array = receiver.create(4 * MB, "u1"), first.fetch(timeout=10)
    first.drop()
    sender.send(receiver, bytes(size))
    sender.stats()
    connect(cluster.nodes[0]).send(receiver, "behind it on the link")
    assert receiver.recv(timeout=10).body == "behind it on the link"
    # The node finds the room free, and the fetch asking for it, in one turn.
    with paused(cluster.nodes[1].pid):
        del array
        fetch = later.fetch_async()
    assert receiver.recv(timeout=10).body == bytes(size)
    assert len(fetch.result(10)) == size


@pytest.mark.parametrize("large_is", ["put among backups", "backup among puts", "put among puts"])
def test_small_values_do_not_take_all_the_room_that_a_large_one_waits_for(start, connect, large_is):
    is_alone = large_is == "put among puts"
    cluster = start(1, memory=16 * MB, copies=1 if is_alone else 2)
    tight = cluster.nodes[0]
    roomy = tight if is_alone else cluster.add_node(memory=256 * MB)
    small, large = map(connect, (tight, roomy) if large_is[0] == "b" else (roomy, tight))
    held = collections.deque(small.put(bytes(MB)) for _ in range(16))

    def produce(over):
        while not over.is_set():
            with contextlib.suppress(moorings.StoreFull, moorings.Timeout, moorings.NotSaved):
                held.append(small.put(bytes(MB), timeout=2))

    def expire(over):
        """Alone, it needs longer than a put may hold the line with nothing gained."""
        while not over.wait(0.9 if is_alone else 0.3):
            with contextlib.suppress(IndexError):
                held.popleft().drop()

    with meanwhile(expire, *[produce] * 4):
        large.put(bytes(8 * MB))


def test_readers_do_not_keep_a_large_put_out_of_a_host_that_spills(start, connect, tmp_path):
    worker = connect(start(1, memory=22 * MB, copies=1, spill_directory=tmp_path).nodes[0])
    handles, reading = [worker.put(noise(3 * MB)) for _ in range(12)], threading.Event()

    def read(over):
        """It lets go of each array when it has the next, or has waited for that for a while."""
        arrays = []
        for handle in itertools.cycle(handles):
            while not over.wait(0.05):
                try:
                    arrays[:] = [handle.fetch(timeout=0.3)]
                    break
                except (moorings.Timeout, moorings.Unavailable):
                    arrays.clear()
            else:
                return
            reading.set()

    with meanwhile(read):
        assert reading.wait(10)
        worker.put(bytes(20 * MB))


@pytest.mark.parametrize("part", [False, True], ids=["whole", "part"])
@isolated
def test_a_put_does_not_wait_for_the_end_of_a_fetch_that_has_its_room(tmp_path, part):
    """The fetch would need over two minutes, and the put must end within its 20 s."""
    flags = ["--copies=1", f"--spill-directory={tmp_path}"]
    a, b = Hosts(tmp_path, flags=flags, count=2).workers
    _rest = b.create(490 * MB, "u1")
    shell("tc qdisc add dev v1 root tbf rate 1mbit burst 64kb latency 50ms")
    value = noise(21 * MB if part else 20 * MB)
    a.send(b.id, a.put(value))
    handle = b.recv(timeout=10).body
    with ThreadPoolExecutor() as pool:
        fetching = pool.submit(lambda: handle[: 20 * MB] if part else handle.fetch())
        eventually(lambda: sum(h["used_bytes"] for h in b.stats()["hosts"].values()) >= 530 * MB)
        try:
            b.put(bytes(10 * MB), timeout=20)
            assert not fetching.done()
        finally:
            shell("tc qdisc del dev v1 root")
        assert np.array_equal(fetching.result(), value[: 20 * MB])


def test_long_bodies_for_a_paused_host_leave_room_in_the_senders_store(start, connect):
    cluster = start(2, memory=64 * MB, copies=1)
    (sender, receiver), bystander, sent = map(connect, cluster.nodes), connect(cluster.nodes[0]), 0
    sender.send(receiver, "hello")
    receiver.recv(timeout=10)
    with paused(cluster.nodes[1].pid):
        with pytest.raises(moorings.Timeout):
            while True:
                sender.send(receiver, (sent, bytes(MB)), timeout=4)
                sent += 1
        bystander.put(bytes(32 * MB), timeout=5)
    assert [receiver.recv(timeout=10).body[0] for _ in range(sent)] == list(range(sent))
    sender.send(receiver, "again", timeout=10)


@pytest.mark.slow
def test_a_waiting_message_does_not_hold_up_fetches_that_make_their_own_room(start, connect):
    cluster = start(1, memory=512 * MB, copies=1)
    sender, full = connect(cluster.nodes[0]), cluster.add_node(memory=8 * MB)
    receiver, reader = connect(full), connect(full)
    sender.send(reader, [sender.put(np.full(20_000, index)) for index in range(8)])
    wanted = reader.recv().body
    held = [reader.put(np.zeros(32_000)) for _ in range(30)]
    carried = [sender.put(np.full(1984, index)) for index in range(450)]
    sender.fetch_many(carried)
    sender.send(receiver, carried)
    time.sleep(2)
    while wanted:
        wanted.pop().fetch(timeout=3)
        held.pop().drop()
        time.sleep(0.1)
