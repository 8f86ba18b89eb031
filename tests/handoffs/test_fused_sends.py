"""The future of a put, sent in place of its handle."""

import asyncio
import pickle
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor, wait
from types import SimpleNamespace

import numpy as np
import pytest

import moorings
import moorings.aio
from support import await_empty, command, eventually
from support.faults import control_thread, loop_slowed, pause, paused, until_full


def no_backups(cluster):
    """No put on the first host can end meanwhile."""
    return paused(*(node.pid for node in cluster.nodes[1:]))


def await_refusals(sender, other):
    """Of the other's host. Its answer follows them on the link."""
    sender.send(other, "is it full?")
    other.send(other.recv().sender, "it is")
    sender.recv()


@pytest.fixture
def neighbour(cluster, connect):
    return connect(cluster.nodes[0])


def test_futures_arrive_as_handles_and_the_memory_comes_back(a, b):
    for count in 0, 500, 1 << 17, 1 << 20:
        field = np.arange(count, dtype=float)
        future = a.put_async(field, to=b)
        field[:] = -1
        plain, pickled, long = [future, future], SimpleNamespace(it={1: future}), bytes(99_999)
        for body in plain, (pickled, frozenset()), (future, long):
            a.send(b, body)
        handles = [*b.recv().body, b.recv().body[0].it[1], b.recv().body[0]]
        for handle in handles:
            assert handle == future.result()
            assert np.array_equal(handle.fetch(), np.arange(count))
        for handle in *handles, future.result():
            handle.drop()
    await_empty(a)


def test_a_message_waits_in_its_order_until_its_value_is_saved(cluster, a, neighbour):
    inner = a.put(b"inner")
    with no_backups(cluster):
        a.send(neighbour, a.put_async({"inner": inner}))
        inner.drop()
        a.send(neighbour, "later")
        with pytest.raises(moorings.Timeout):
            neighbour.recv(timeout=0.2)
        with pytest.raises((moorings.Timeout, moorings.Unavailable)):
            a.flush(timeout=0.1)
    a.flush()
    assert neighbour.recv().body.fetch()["inner"].fetch() == b"inner"
    assert neighbour.recv().body == "later"
    await_empty(a)


def test_many_fused_and_plain_messages_keep_their_order(a, b):
    for number in range(3000):
        a.send(b, (number, None if number % 3 else a.put_async(b"%9d" % number, to=b)))
    for number in range(3000):
        arrived, handle = b.recv().body
        assert arrived == number
        assert handle is None if number % 3 else handle.fetch() == b"%9d" % number
    await_empty(a)


@pytest.mark.parametrize("end", ["worker.close()", "os.kill(os.getpid(), 9)"])
def test_a_sent_put_outlasts_its_worker(cluster, neighbour, end):
    program = f"""if True:
        import os, moorings
        worker = moorings.connect({str(neighbour.address)!r})
        worker.send({neighbour.id!r}, "ready")
        worker.recv(timeout=60)
        worker.send({neighbour.id!r}, worker.put_async(b"tide" * 99_999))
        {end}"""
    with subprocess.Popen([sys.executable, "-c", program]):
        sender = neighbour.recv().sender
        gone = neighbour.watch(sender)
        with no_backups(cluster):
            neighbour.send(sender, "go")
            gone.result()
            with pytest.raises(moorings.Timeout):
                neighbour.recv(sender=sender, timeout=0.3)
    assert neighbour.recv(sender=sender).body.fetch() == b"tide" * 99_999
    with pytest.raises(moorings.PeerGone):
        neighbour.recv(sender=sender)
    await_empty(neighbour)


@pytest.mark.parametrize("victim", [1, 2])
def test_a_sent_put_goes_round_a_backup_that_is_killed(cluster, a, neighbour, victim):
    pause(cluster.nodes[victim].pid)
    a.send(neighbour, [a.put_async(b"%9d" % number) for number in range(8)])
    cluster.nodes[victim].kill()
    assert neighbour.fetch_many(neighbour.recv().body) == [b"%9d" % n for n in range(8)]


def test_a_delivered_value_survives_its_senders_host(cluster, a, b):
    a.send(b, a.put_async(b"tide" * 99_999))
    handle = b.recv().body
    cluster.nodes[0].kill()
    assert handle.fetch() == b"tide" * 99_999


def test_the_handle_of_a_failed_put_arrives_and_raises_its_error(start, connect):
    worker = connect(start(1, copies=2).nodes[0])
    future = worker.put_async(np.ones(5))
    worker.send(worker, future)
    handle = worker.recv().body
    assert isinstance(future.exception(), moorings.NotSaved)
    worker.send(worker, [future, handle])
    for void in handle, *worker.recv().body:
        assert void.shape == (5,)
        for use in type(void).fetch, worker.put, worker.dumps, lambda it: worker.publish("x", it):
            with pytest.raises(moorings.NotSaved, match="its put failed: there is no second host"):
                use(void)
        void.drop()
    await_empty(worker)


def left_alone_with_a_value(start, connect):
    """Every later put fails, for want of a second host."""
    cluster = start(1, copies=2)
    worker, other = connect(cluster.nodes[0]), cluster.add_node()
    eventually(lambda: len(worker.stats()["hosts"]) == 2)
    value = worker.put(bytes(99_999))
    other.kill()
    expel = "expel", other.id, "--dead"
    eventually(lambda: command(*expel, node=cluster.nodes[0], check=False).returncode == 0, 90)
    return worker, value


def fail_while_watched(worker, value):
    wait([future := worker.put_async(value)])
    return future


def fail_before_the_first_look(worker, value):
    worker.send(worker, future := worker.put_async(value))
    worker.recv().body.drop()
    return future


@pytest.mark.parametrize("fail", [fail_while_watched, fail_before_the_first_look])
def test_the_future_of_a_failed_container_holds_none_of_its_contents(start, connect, fail):
    worker, inner = left_alone_with_a_value(start, connect)
    future = fail(worker, [inner])
    with pytest.raises(moorings.NotSaved):
        future.result()
    inner.drop()
    await_empty(worker)
    worker.send(worker, future)
    with pytest.raises(moorings.NotSaved, match="its put failed"):
        worker.recv().body.fetch()


def test_the_asyncio_future_of_a_failed_container_holds_none_of_its_contents(start, connect):
    worker, inner = left_alone_with_a_value(start, connect)

    async def main():
        sender = moorings.aio.Worker(worker)
        future = sender.put_async([inner])
        with pytest.raises(moorings.NotSaved):
            await future
        inner.drop()
        await asyncio.to_thread(await_empty, worker)
        await sender.send(worker, future)
        with pytest.raises(moorings.NotSaved, match="its put failed"):
            worker.recv().body.fetch()

    asyncio.run(main())


def test_only_send_takes_a_future(a):
    future = a.put_async(b"tide")
    for use in a.put, a.dumps, pickle.dumps, lambda it: a.publish("x", it):
        with pytest.raises(moorings.Refused, match="only send"):
            use([future])


def test_cancelling_does_not_stop_an_asyncio_put_that_was_sent(cluster, a, neighbour):
    async def main():
        worker, field = moorings.aio.Worker(a), np.arange(1 << 20)
        with no_backups(cluster):
            future = worker.put_async(field)
            await asyncio.gather(worker.send(neighbour, [future]), worker.send(neighbour, "later"))
            assert future.cancel()
            await asyncio.sleep(0.01)
        assert np.array_equal(neighbour.recv().body[0].fetch(), field)
        assert neighbour.recv().body == "later"
        future = worker.put_async(b"tide")
        await worker.send(neighbour, {future})
        assert neighbour.recv().body == {await future}

    asyncio.run(main())
    await_empty(a)


def test_a_sent_put_that_waits_for_room_outlasts_its_worker(start, connect):
    node = start(1, copies=1, memory="4M").nodes[0]
    sender, receiver = connect(node), connect(node)
    ballast = until_full(lambda _: receiver.put(bytes(30_000), timeout=1))
    sender.send(receiver, sender.put_async(b"x" * 30_000))
    sender.close()
    for handle in ballast:
        handle.drop()
    assert receiver.recv().body.fetch() == b"x" * 30_000
    await_empty(receiver)


def test_later_puts_leave_a_sent_put_the_room_that_it_waits_for(start, connect):
    near, far = start(2, memory="32MiB").nodes
    sender, receiver, other = connect(near), connect(far), connect(far)
    ballast = [receiver.create(megabytes << 20, "u1") for megabytes in (24, 2)]
    sender.send(receiver, sender.put_async(bytes(7 << 20), to=receiver))
    await_refusals(sender, other)

    def send_more():
        for _ in range(5):
            sender.send(receiver, sender.put_async(bytes(1 << 20), to=receiver))

    with ThreadPoolExecutor() as pool:
        sending = pool.submit(send_more)
        wait([sending], timeout=0.5)
        del ballast[1]
        for megabytes in 7, 1, 1, 1, 1, 1:
            with receiver.recv().body as handle:
                assert len(handle.fetch()) == megabytes << 20
        sending.result()


def test_puts_that_began_before_a_refusal_was_heard_give_their_room_back(start, connect):
    near, far = start(2, memory="32MiB").nodes
    sender, receiver, other = connect(near), connect(far), connect(far)
    ballast = [receiver.create(megabytes << 20, "u1") for megabytes in (24, 2)]
    with paused(far.pid):
        for megabytes in 7, 1, 1, 1, 1, 1:
            sender.send(receiver.id, sender.put_async(bytes(megabytes << 20)))
    await_refusals(sender, other)
    del ballast[1]
    for megabytes in 7, 1, 1, 1, 1, 1:
        with receiver.recv().body as handle:
            assert len(handle.fetch()) == megabytes << 20
    await_empty(receiver)


@pytest.mark.slow
def test_a_put_is_not_failed_for_the_time_that_it_waited_behind_a_sent_put(start, connect):
    """The sent put is given up only after its 20 s, and the other has waited almost as long."""
    near, far = start(2, memory="32MiB").nodes
    sender, receiver, other = connect(near), connect(far), connect(far)
    _ballast = receiver.create(26 << 20, "u1")
    sender.send(receiver, refused := sender.put_async(bytes(7 << 20)))
    await_refusals(sender, other)
    behind = sender.put_async(b"tide")
    wait([refused], timeout=19)
    # So that the times of both run out in one turn of the node's.
    with paused(near.pid):
        wait([refused], timeout=1.5)
    assert isinstance(refused.exception(), moorings.StoreFull)
    assert behind.result().fetch() == b"tide"


@pytest.mark.parametrize("count", [1, 99_999])
def test_a_sent_put_gets_a_second_host_that_its_node_hears_of_late(start, connect, count):
    cluster = start(1, copies=2)
    near = cluster.nodes[0]
    sender, receiver = connect(near), connect(near)
    sender.send(receiver, "ready")
    receiver.recv()
    with loop_slowed(control_thread(near)):
        cluster.add_node()
        sender.send(receiver, sender.put_async(b"tide" * count))
        sender.close()
    assert receiver.recv().body.fetch() == b"tide" * count
    await_empty(receiver)


@pytest.mark.slow
def test_a_flush_waits_for_as_long_as_a_sent_put_may(start, connect):
    """Here a flush by itself is given 18 s, and a put waits 20 s for room."""
    near, far = start(2, memory="32M", expel_after=3).nodes
    sender, receiver = connect(near), connect(far)
    ballast = receiver.create(30 << 20, "u1")
    sender.send(receiver, sender.put_async(bytes(7 << 20)))
    sender.flush()
    with pytest.raises(moorings.StoreFull, match="its put failed"):
        receiver.recv().body.fetch()
    del ballast
