"""Who gets the room that comes free: puts, backups, fetches and the bodies of long messages."""

import collections
import contextlib
import functools
import itertools
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import numpy as np
import pytest

import moorings
from handoffs.test_carried_values import all_carried
from support import MB, await_empty, demand, eventually, noise, takes
from support.faults import paused, until_full
from support.network import Hosts, isolated, shell
from support.open_bugs import begin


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


def test_a_call_gives_its_cause_though_its_node_stalls_at_the_deadline(start, connect):
    (node,) = start(1, copies=1, memory=8 * MB).nodes
    worker = connect(node)
    _in_use = worker.create(7 * MB, "u1")

    with ThreadPoolExecutor(1) as pool:
        began, putting = time.monotonic(), pool.submit(worker.put, bytes(4 * MB), timeout=3)
        time.sleep(2)
        with paused(node.pid):
            time.sleep(max(0, began + 3.2 - time.monotonic()))
        pytest.raises(moorings.StoreFull, putting.result)


def test_a_body_that_its_receivers_store_cannot_take_is_refused_by_send(start, connect):
    cluster = start(2, memory=64 * MB)
    sender, receiver = connect(cluster.nodes[0]), connect(cluster.add_node(memory=4 * MB))
    with sender.put(bytes(100_000)) as handle:
        sender.send(receiver, "before", tag="long")
        for held in handle, sender.put_async(bytes(100_000)):
            with takes(), pytest.raises(moorings.StoreFull, match="was not sent"):
                sender.send(receiver, (held, bytes(5 * MB)), tag="long")
        held.result().drop()
        sender.send(receiver, (handle, bytes(3 * MB)), tag="long")
        sender.send(receiver, "after", tag="short")
    sender.flush()
    sender.close()
    assert receiver.recv(tag="short", timeout=10).body == "after"
    assert receiver.recv(timeout=10).body == "before"
    assert receiver.recv(timeout=10).body[0].fetch() == bytes(100_000)
    with pytest.raises(moorings.Timeout):
        receiver.recv(timeout=0)
    await_empty(receiver)


def small_values(worker, count):
    """They have all been fetched, so the first MiB is carried."""
    handles = [worker.put(noise(16 << 10, seed)) for seed in range(count)]
    worker.fetch_many(handles)
    return handles


def check_small(handles, count):
    assert len(handles) == count
    for seed, handle in enumerate(handles):
        assert np.array_equal(handle.fetch(), noise(16 << 10, seed))


def await_arrival(sender, other, receiver):
    """Until the receiver's node has all that `sender` has sent. `other` shares that one's host."""
    sender.stats()
    other.send(receiver, "behind them on the link")
    receiver.recv(sender=other.id, timeout=10)


@pytest.mark.parametrize("way", ["message", "ticket"])
def test_more_small_values_than_a_store_can_take_reach_its_worker(start, connect, way):
    cluster = start(1, memory=64 * MB, copies=1)
    sender, receiver = connect(cluster.nodes[0]), connect(cluster.add_node(memory=2 * MB))
    handles = small_values(sender, 200)
    body = handles if way == "message" else sender.dumps(handles, to=receiver.id, timeout=10)
    sender.send(receiver, body)
    sender.send(receiver, "after")
    got = receiver.recv(timeout=10).body
    check_small(got if way == "message" else receiver.loads(got), 200)
    assert receiver.recv(timeout=3).body == "after"
    del handles, body, got
    await_empty(receiver)


@pytest.mark.parametrize("bodies_behind", [0, 3])
def test_messages_reach_a_full_host_and_leave_it_able_to_fetch(start, connect, bodies_behind):
    cluster = start(1, memory=64 * MB, copies=1)
    sender, other = connect(cluster.nodes[0]), connect(cluster.nodes[0])
    receiver = connect(cluster.add_node(memory=4 * MB))
    wanted = receiver.loads(other.dumps(other.put(noise(100_000, 1))))
    _full = receiver.put(bytes(7 * MB // 2))
    sender.send(receiver, small_values(sender, 128))

    def send_bodies(_over):
        """It blocks while unread bodies take a quarter of the receiver's store."""
        for _ in range(bodies_behind):
            sender.send(receiver, bytes(MB), timeout=10)

    with meanwhile(send_bodies):
        handles = receiver.recv(timeout=10).body
        for _ in range(bodies_behind):
            assert receiver.recv(timeout=10).body == bytes(MB)
    assert np.array_equal(wanted.fetch(timeout=5), noise(100_000, 1))
    check_small(handles, 128)


def test_a_body_that_waits_for_room_blocks_only_its_own_sender(start, connect):
    cluster = start(1, memory=64 * MB, copies=1)
    sender, other = connect(cluster.nodes[0]), connect(cluster.nodes[0])
    receiver = connect(cluster.add_node(memory=4 * MB))
    _full = receiver.put(bytes(7 * MB // 2))
    overdraft = receiver.loads(other.dumps(other.put(noise(2 * MB)))).fetch()
    sending = begin(sender.send, receiver, bytes(3 * MB))
    assert not wait([sending], timeout=1).done
    for number in range(20):
        other.send(receiver, body := bytes(number * 3000), timeout=5)
        assert receiver.recv(sender=other.id, timeout=5).body == body

    del overdraft
    sending.result(10)
    assert receiver.recv(timeout=10).body == bytes(3 * MB)


def test_a_message_to_a_host_beyond_its_size_leaves_the_room_for_fetches(start, connect):
    cluster = start(1, memory=64 * MB, copies=1)
    sender, receiver = connect(cluster.nodes[0]), connect(cluster.add_node(memory=8 * MB))
    values = [sender.put(bytes(nbytes)) for nbytes in (100_000, 3 * MB // 2)]
    wanted, large = receiver.loads(sender.dumps(values))
    _held = receiver.put(bytes(15 * MB // 2)), large.fetch()
    sender.send(receiver, small_values(sender, 100))
    handles = receiver.recv(timeout=10).body
    assert wanted.fetch(timeout=2) == bytes(100_000)
    check_small(handles, 100)


def test_a_later_message_does_not_keep_the_room_that_an_earlier_one_needs(start, connect):
    cluster = start(1, memory=64 * MB, copies=1)
    sender, other = connect(cluster.nodes[0]), connect(cluster.nodes[0])
    receiver = connect(cluster.add_node(memory=4 * MB))
    first, second = small_values(sender, 180), small_values(sender, 180)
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
    values = [small_values(sender, 260) for sender in senders]
    for sender, handles in zip(senders, values, strict=True):
        sender.send(receiver, handles[:140])
    earlier = [receiver.recv(timeout=10) for _ in senders]
    for sender, handles in zip(senders, values, strict=True):
        sender.send(receiver, handles)
        await_arrival(sender, other, receiver)
    del earlier
    for _ in senders:
        check_small(receiver.recv(timeout=5).body, 260)


def test_carried_values_that_were_flushed_outlive_their_senders_host(start, connect):
    cluster = start(2, memory=64 * MB, copies=1, expel_after=2)
    sender, other = connect(cluster.nodes[0]), connect(cluster.nodes[0])
    receiver = connect(cluster.add_node(memory=4 * MB))
    handles = small_values(sender, 64)
    for _ in range(3):
        sender.send(receiver, handles)
    sender.flush(timeout=10)
    await_arrival(sender, other, receiver)
    cluster.nodes[0].kill()
    with pytest.raises(moorings.PeerGone):
        receiver.recv(sender=other.id, timeout=20)
    for _ in range(3):
        check_small(receiver.recv(timeout=5).body, 64)


@pytest.mark.parametrize("put_bytes", [MB // 4, 2 * MB])
def test_puts_do_not_take_all_the_room_that_a_message_waits_for(start, connect, put_bytes):
    cluster = start(1, memory=64 * MB, copies=1)
    sender, receiver = connect(cluster.nodes[0]), connect(cluster.add_node(memory=4 * MB))
    handles = small_values(sender, 128)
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
        begin(sender.send, receiver, handles)
        check_small(receiver.recv(timeout=10).body, 128)


def test_a_long_message_that_was_passed_over_leaves_the_store_with_no_further_recv(start, connect):
    (node,) = start(1, memory=4 * MB, copies=1).nodes
    sender, other, receiver = (connect(node) for _ in range(3))
    other.send(receiver, "so that the next recv need not ask the node who this is")
    receiver.recv(sender=other.id, timeout=10)
    for worker, body in (sender, bytes(MB // 2)), (other, "behind it"):
        worker.send(receiver, body)
        worker.flush(timeout=10)
    receiver.recv(sender=other.id, timeout=10)
    receiver.put(bytes(4 * MB), timeout=10).drop()
    assert receiver.recv(timeout=10).body == bytes(MB // 2)


def test_a_message_that_gets_no_nearer_to_its_room_lets_puts_go_on(start, connect):
    cluster = start(1, memory=64 * MB, copies=1)
    sender, receiver = connect(cluster.nodes[0]), connect(cluster.add_node(memory=4 * MB))
    full, small = receiver.put(bytes(4 * MB - 65536)), receiver.put(bytes(65536))
    sender.send(receiver, small_values(sender, 128))
    sender.flush(timeout=10)  # Or the next message may overtake it, and leave it unread.
    await_arrival(sender, connect(cluster.nodes[0]), receiver)
    with pytest.raises((moorings.StoreFull, moorings.Timeout)):
        receiver.put(bytes(65536), timeout=0.5)
    small.drop()
    for _ in range(20):
        receiver.put(bytes(65536), timeout=10).drop()
    full.drop()
    check_small(receiver.recv(timeout=10).body, 128)


@pytest.mark.parametrize("part", [None, slice(128 << 10)], ids=["whole", "part"])
def test_fetches_do_not_take_all_the_room_that_a_message_waits_for(start, connect, part):
    cluster = start(1, memory=64 * MB, copies=1)
    sender, receiver = connect(cluster.nodes[0]), connect(cluster.add_node(memory=8 * MB))
    size = 256 << 10 if part else 128 << 10
    sender.send(receiver, [sender.put(np.zeros(size, np.uint8)) for _ in range(120)])
    wanted, handles = receiver.recv(timeout=5).body, small_values(sender, 60)
    _full = receiver.put(bytes(8 * MB - 65536))
    # Unread, this takes all that a full store lends to long bodies.
    borrower = connect(cluster.nodes[1])
    borrower.send(borrower, bytes(2 * MB - 65536), timeout=5)

    def read(reader, over):
        for handle in itertools.cycle(wanted[reader::24]):
            array = handle[part] if part else handle.fetch(timeout=30)
            if over.wait(0.2 + reader / 100):
                return
            del array

    with meanwhile(*(functools.partial(read, reader) for reader in range(24))):
        time.sleep(1)
        begin(sender.send, receiver, handles)
        message = receiver.recv(timeout=10)
    check_small(message.body, 60)


def test_a_long_message_has_spare_copies_evicted(start, connect):
    cluster = start(1, memory=64 * MB, copies=1)
    sender, receiver = connect(cluster.nodes[0]), connect(cluster.add_node(memory=4 * MB))
    spare = receiver.loads(sender.dumps(sender.put(bytes(7 * MB // 2))))
    spare.fetch()
    sender.send(receiver, small_values(sender, 128))
    assert len(receiver.recv(timeout=10).body) == 128


def test_a_later_fetch_does_not_take_the_room_that_a_body_waits_for(start, connect):
    """Were that fetch of the sender's next body, it would keep the room for ever."""
    cluster, size = start(2, memory=8 * MB, copies=1), 2 * MB + 100_000
    sender, receiver = map(connect, cluster.nodes)
    sender.send(receiver, [sender.put(noise(size)) for _ in range(2)])
    first, later = receiver.recv(timeout=10).body
    _full, array = receiver.create(8 * MB, "u1"), first.fetch(timeout=10)
    first.drop()
    sending = begin(sender.send, receiver, bytes(size))
    assert not wait([sending], timeout=1).done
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


# Full hosts that swap small values don't wait for each other or outgrow their bound.


def swap(workers, outgoing):
    """Each sends the other its list, and lets go of it."""
    for sender, receiver, handles in zip(workers, workers[::-1], outgoing, strict=True):
        sender.send(receiver, handles)
    for handles in outgoing:
        handles.clear()


def test_two_full_hosts_swap_messages_of_which_one_repeats_values(start, connect):
    a, b = map(connect, start(2, memory=4 * MB, copies=1).nodes)
    ours, theirs = small_values(a, 240), small_values(b, 120)
    a.send(b, ours[:120])
    earlier = b.recv(timeout=5)
    swap([a, b], [ours, theirs])
    time.sleep(0.5)
    del earlier
    check_small(a.recv(timeout=5).body, 120)
    check_small(b.recv(timeout=5).body, 240)


@pytest.mark.parametrize("fetched", [MB, 2 * MB])
def test_two_hosts_beyond_their_size_swap_small_messages(start, connect, fetched):
    cluster = start(2, memory=4 * MB, copies=1)
    workers = [connect(node) for node in cluster.nodes]
    outgoing = [small_values(worker, 50) for worker in workers]
    _full = [worker.put(bytes(3 * MB)) for worker in workers]
    far = connect(cluster.add_node(memory=64 * MB))
    for worker in workers:
        far.send(worker, far.put(bytes(fetched)))
    _fetched = [worker.recv(timeout=5).body.fetch() for worker in workers]
    swap(workers, outgoing)
    for worker in workers:
        check_small(worker.recv(timeout=5).body, 50)


@pytest.mark.parametrize("store_mb", [4, 80])
@pytest.mark.parametrize("values", [small_values, all_carried])
def test_two_hosts_swap_messages_that_nearly_fill_them(start, connect, store_mb, values):
    """Bug 530."""
    cluster = start(2, memory=store_mb * MB, copies=1)
    workers, count = [connect(node) for node in cluster.nodes], 60 * store_mb
    swap(workers, [values(worker, count) for worker in workers])
    for worker in workers:
        check_small(worker.recv(timeout=5).body, count)


def test_five_hosts_each_send_such_a_message_to_all(start, connect):
    """Bug 840."""
    workers, count = [connect(node) for node in start(5, memory=80 * MB, copies=1).nodes], 4800
    outgoing = {worker: small_values(worker, count) for worker in workers}
    for sender, receiver in itertools.permutations(workers, 2):
        sender.send(receiver, outgoing[sender])
    del outgoing

    def take_all(worker):
        for _ in workers[1:]:
            check_small(worker.recv(timeout=10).body, count)

    with ThreadPoolExecutor(len(workers)) as pool:
        list(pool.map(take_all, workers))


def numbered(worker, count):
    handles = [worker.put(np.full(1984, number), timeout=20) for number in range(count)]
    worker.fetch_many(handles)
    return handles


def check_numbered(handles, count):
    assert len(handles) == count
    assert all((handle.fetch() == number).all() for number, handle in enumerate(handles))


@pytest.mark.slow
@pytest.mark.heavy
def test_two_full_hosts_swap_values_that_the_other_partly_has(start, connect):
    """Bug 1220. Each message has 368 MiB of values, and a reader on the other host has 128 MiB."""
    nodes = start(2, memory=508 * MB, copies=1, expel_after=120).nodes
    workers, readers = ([connect(node) for node in nodes] for _ in range(2))
    shared = [numbered(worker, 8192) for worker in workers]
    outgoing = [
        numbered(worker, 15360) + known for worker, known in zip(workers, shared, strict=True)
    ]
    for worker, reader in zip(workers, readers[::-1], strict=True):
        worker.send(reader, shared.pop(0))
    read = [reader.recv(timeout=20) for reader in readers]
    swap(workers, outgoing)
    time.sleep(1)
    read.clear()
    for handles in [worker.recv(timeout=8).body for worker in workers]:
        check_numbered(handles[:15360], 15360)
        check_numbered(handles[15360:], 8192)


def heap_bytes(node):
    status = Path(f"/proc/{node.pid}/status").read_text()
    return int(re.search(r"RssAnon:\s*(\d+)", status)[1]) << 10


@pytest.mark.slow
@pytest.mark.parametrize("store", [32 * MB, 128 * MB], ids=["tiny", "small"])
def test_unread_messages_keep_a_node_within_its_bound_on_memory(store):
    """Bugs 941 and 1350."""
    storeful = store // (16 << 10)
    with moorings.LocalCluster(1, memory=1024 * MB, copies=1, expel_after=120) as cluster:
        node = cluster.add_node(memory=store)
        with (
            moorings.connect(cluster.nodes[0].address) as sender,
            moorings.connect(node.address) as waiting,
            moorings.connect(node.address) as reader,
        ):
            half = waiting.put(bytes(store // 2))
            idle = heap_bytes(node)
            sender.send(waiting, numbered(sender, storeful * 9 // 10))
            time.sleep(1)
            sent = 0
            for _ in range(14):
                batch = numbered(sender, storeful // 3)
                sender.send(reader, batch)
                received = reader.recv(timeout=20).body
                try:
                    sender.send(waiting, batch, timeout=10 if sent < storeful // 320 else 0.5)
                    sent += 1
                except moorings.Timeout:
                    assert sent >= storeful // 320, "unread bodies may take a quarter of the store"
                time.sleep(0.3)
                del batch, received
                time.sleep(0.3)
                used = reader.stats()["hosts"][node.id]["used_bytes"]
                assert (heap_bytes(node) - idle + used) / store <= 2.25
            del half
            check_numbered(waiting.recv(timeout=20).body, storeful * 9 // 10)
            for _ in range(sent):
                check_numbered(waiting.recv(timeout=20).body, storeful // 3)


# Bug 3369: the time between two tries counts as a lack of room.

SIDE = 1 << 20


def scene(a, b, control=False):
    teams = [moorings.Team(it, [a.id, b.id]) for it in (a, b)]
    with ThreadPoolExecutor(2) as pool:
        plans = list(pool.map(lambda it: it.plan(it.rank * SIDE, SIDE, np.s_[:]), teams))
    hoard = until_full(lambda _: a.create(SIDE, "f8", timeout=0.5))
    for _ in range(2):
        try:
            plans[0].run(np.ones(SIDE), timeout=0.1)
        except moorings.Timeout:
            del hoard[:2]
            time.sleep(0 if control else 2)
            hoard += [a.create(SIDE, "f8") for _ in range(2)]
        except moorings.StoreFull as error:
            return f"StoreFull after at most 0.2 s with no room: {error}"
    return None


def test_two_short_tries_that_find_no_room_do_not_end_the_team(a, b):
    wrong = scene(a, b)
    demand(not wrong, wrong)
