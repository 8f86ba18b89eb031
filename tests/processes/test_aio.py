"""The worker for asyncio, and what cancelling its calls leaves behind."""

import asyncio
import contextlib
import functools
import gc
import inspect
import itertools
import multiprocessing
import random
import sys
import time
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import psutil
import pytest

import moorings
import moorings.aio
from moorings import aio
from support import (
    MB,
    WrongAnswer,
    await_empty,
    await_stats,
    command,
    demand,
    eventually,
    noise,
    script,
)
from support.faults import paused
from support.open_bugs import must_not_raise


def on_a_loop(test):
    @functools.wraps(test)
    def run(**arguments):
        troubles = []

        async def main():
            asyncio.get_running_loop().set_exception_handler(lambda _, what: troubles.append(what))
            async with asyncio.timeout(100):
                await test(**arguments)

        asyncio.run(main())
        assert not troubles

    return run


async def cut_short(call, seconds):
    """The call's result in a list, or an empty list if it was cancelled first."""
    task = asyncio.ensure_future(call)
    deadline = time.monotonic() + seconds
    await asyncio.sleep(0)
    while not task.done() and time.monotonic() < deadline:
        await asyncio.sleep(0)
    task.cancel()
    await asyncio.wait([task])
    return [] if task.cancelled() else [task.result()]


def test_it_has_every_call_of_the_blocking_worker():
    names = {name for name in dir(moorings.Worker) if not name.startswith("_")}
    assert names <= set(dir(aio.Worker))
    for name in (name for name in names if callable(getattr(moorings.Worker, name))):
        ours, theirs = (
            inspect.signature(getattr(kind, name)) for kind in (aio.Worker, moorings.Worker)
        )
        assert list(ours.parameters) == list(theirs.parameters)


@on_a_loop
async def test_an_exchange(cluster, c):
    array = noise(6 * MB).reshape(-1, 64)
    async with (
        await aio.connect(cluster.nodes[0].address, name="a") as a,
        await aio.connect(cluster.nodes[1].address, name="b") as b,
    ):
        draft = await a.create((2, 3), "i4", to=b)
        draft.array[:] = 7
        masked = np.ma.masked_less(np.arange(6), 3)
        handles = await asyncio.gather(a.put(array, to=b), draft.seal(), a.put(masked))
        assert "test_aio.py" in command("why", handles[0].id, node=cluster.nodes[0]).stdout
        await a.send(b, handles, tag="fields")
        await a.send("b", (bytes(MB), c.put(b"another worker's")))
        await a.flush()
        del handles, draft

        fields = (await b.recv(sender=a, tag="fields", timeout=10)).body
        assert np.array_equal(await b.fetch_slab(fields[0], np.s_[5:9, ::-3]), array[5:9, ::-3])
        assert (await b.fetch_slab(fields[2], np.s_[2:4])).tolist() == [None, 3]
        whole, sevens = await b.fetch_many(fields[:2])
        assert np.array_equal(whole, array) and sevens.tolist() == [[7] * 3] * 2
        (message,) = await b.recv_many(5)
        assert (
            message.body[0] == bytes(MB) and await b.fetch(message.body[1]) == b"another worker's"
        )

        assert await a.loads(await b.dumps(fields, to=a)) == fields
        await b.cancel(await b.dumps(fields))
        assert {worker.name for worker in await a.workers()} == {"a", "b", "c"}
        assert (await a.stats())["workers"] == 3
        with pytest.raises(moorings.Timeout):
            await b.recv(timeout=0.05)
        with pytest.raises(moorings.Refused, match="replace=True"):
            await aio.connect(c.address, name="a")
        with pytest.raises(TypeError, match="tag"):
            await a.send(b, None, tag=1.5)
    await_stats(c, workers=1, values=0, handles=0)


@on_a_loop
async def test_async_for_ends_at_close_and_leaves_no_thread_or_descriptor(cluster, a):
    async def collect(worker):
        async for message in worker:
            bodies.append(message.body)

    def footprint():
        return psutil.Process().num_threads(), psutil.Process().num_fds()

    before, bodies = footprint(), []
    async with await aio.connect(cluster.nodes[1].address) as b:
        collecting = asyncio.create_task(collect(b))
        for number in range(5):
            a.send(b, number)
            await asyncio.sleep(0.05)
        async with asyncio.timeout(10):
            while len(bodies) < 5:
                await asyncio.sleep(0.01)
        await asyncio.sleep(0.2)
    await collecting
    assert bodies == list(range(5))
    await b.close()
    with pytest.raises(moorings.Refused, match="closed"):
        await b.put(b"late")
    del b, collecting
    moorings._worker._workers[:] = [a]  # It would forget the closed one at the next connect.
    gc.collect()
    eventually(lambda: all(now <= then for now, then in zip(footprint(), before, strict=True)))


@on_a_loop
async def test_a_thousand_waiting_calls_take_one_thread_and_no_processor(a, b, c):
    worker, threads = aio.Worker(b), psutil.Process().num_threads()
    receiving = [asyncio.create_task(worker.recv(sender=a, tag=tag)) for tag in range(1000)]
    watching = [asyncio.create_task(worker.watch(c)) for _ in range(100)]
    await asyncio.sleep(0.5)
    assert psutil.Process().num_threads() <= threads + 1
    began = time.thread_time()
    await asyncio.sleep(0.5)
    assert time.thread_time() - began < 0.05

    for tag in random.sample(range(1000), 1000):
        a.send(b, -tag, tag=tag)
        if tag % 10 == 0:
            assert (await receiving[tag]).body == -tag
    assert [(await task).body for task in receiving] == [-tag for tag in range(1000)]
    c.close()
    assert await asyncio.gather(*watching) == [c.id] * 100


@on_a_loop
async def test_the_loop_runs_while_every_kind_of_call_waits_for_a_paused_node(cluster, a, b):
    worker, handle = aio.Worker(a), a.put(noise(MB))
    ticket = a.dumps(handle)
    with paused(cluster.nodes[0].pid):
        calls = [
            *(worker.put(noise(size), to="b") for size in (10, MB, 20 * MB)),
            *(worker.fetch(handle), worker.fetch_slab(handle, 3), worker.create(5)),
            *(worker.send("b", bytes(MB)), worker.dumps(handle, to=a), worker.loads(ticket)),
            *(worker.stats(), worker.workers(), aio.connect(a.address)),
        ]
        tasks = [asyncio.create_task(call) for call in calls]
        assert not (await asyncio.wait(tasks, timeout=0.5))[0]
    *_, late = await asyncio.gather(*tasks)
    await late.close()


@on_a_loop
async def test_a_cancelled_recv_loses_no_message(a, b):
    cancelled = 0
    while cancelled <= 100:
        cancelled += await receive_all_between_cancels(a, b)


async def receive_all_between_cancels(a, b):
    """Returns how many calls were cancelled, which depends on how soon the messages come."""
    sender, receiver, count = aio.Worker(a), aio.Worker(b), 1500

    async def send():
        for number in range(count):
            padding = bytes(100_000 if number % 7 == 0 else 0)
            await sender.send(b, (number, padding, await sender.put(number)), tag=0)

    sending, received, cancelled = asyncio.create_task(send()), [], 0
    while len(received) < count:
        choice = random.choice([{}, {"sender": "a"}, {"tag": 0}])
        seconds = random.expovariate(1e4)
        got = []
        if random.random() < 0.5:
            got = await cut_short(receiver.recv(**choice), seconds)
        else:
            with contextlib.suppress(TimeoutError):
                got = await asyncio.wait_for(receiver.recv_many(3, **choice), seconds)
        cancelled += not got
        received += [message.body[0] for message in got]
    await sending
    assert received == list(range(count))
    del got
    # A `wait_for` that ended at its deadline leaves its result in a callback until the next turn.
    await asyncio.sleep(0)
    await_empty(a)
    return cancelled


@on_a_loop
async def test_a_cancelled_send_has_sent_nothing(a, b):
    sender, sent = aio.Worker(a), []
    for number in range(400):
        body = number, bytes(random.choice([30_000, MB]))
        sent += [number for _ in await cut_short(sender.send("b", body), random.expovariate(500))]
    assert 0 < len(sent) < 400
    assert [b.recv(timeout=10).body[0] for _ in sent] == sent
    a.flush(timeout=10)
    with pytest.raises(moorings.Timeout):
        b.recv(timeout=0.1)
    await_empty(a)


@on_a_loop
async def test_calls_that_are_cancelled_at_any_moment_leak_nothing(cluster, a, b):
    putter, reader, outcomes = aio.Worker(a), aio.Worker(b), set()

    async def attempt(name, call):
        results = await cut_short(call, random.choice([0, random.expovariate(1000), 10]))
        outcomes.add((name, bool(results)))
        return results

    async def one_life(number):
        array = noise(random.choice([100, MB, 9 * MB]), number)
        for worker in await attempt("connect", aio.connect(b.address, name=f"w{number}")):
            await cut_short(worker.close(), 0)
        for draft in await attempt("create", putter.create(MB)):
            await attempt("seal", draft.seal())
        for handle in await attempt("put", putter.put(array)):
            for ticket in await attempt("dumps", putter.dumps(handle)):
                handle.drop()
                while not (loaded := await attempt("loads", reader.loads(ticket))):
                    pass
                for part in await attempt("slab", reader.fetch_slab(loaded[0], np.s_[::2])):
                    assert np.array_equal(part, array[::2])
                for whole in await attempt("fetch", reader.fetch(loaded[0])):
                    assert np.array_equal(whole, array)

    for first in range(0, 120, 4):
        await asyncio.gather(*map(one_life, range(first, first + 4)))
    assert len(outcomes) == 2 * 8
    await_stats(a, workers=2, values=0, handles=0, stored_bytes=0, used_bytes=0, pinned_bytes=0)


@on_a_loop
async def test_waiting_calls_hear_of_a_killed_sender_and_then_of_their_own_killed_node(
    start, connect
):
    nodes = start(3, expel_after=3).nodes
    worker, member = aio.Worker(connect(nodes[0])), connect(nodes[1], "member")
    calls = worker.watch("member"), worker.recv(sender="member"), worker.recv(tag=1), anext(worker)
    death, last_words, *others = map(asyncio.ensure_future, calls)
    await asyncio.sleep(0.5)
    nodes[1].kill()
    assert await death == member.id
    with pytest.raises(moorings.PeerGone):
        await last_words
    nodes[0].kill()
    for call in others:
        with pytest.raises(moorings.Expelled):
            await call


@on_a_loop
async def test_a_stream_of_messages_does_not_starve_other_tasks(a):
    worker = aio.Worker(a)
    with pytest.raises(TimeoutError):
        async with asyncio.timeout(0.05):
            for _ in range(10_000_000):
                await worker.send(a, None)


def test_a_worker_outlives_its_loop(a, b):
    async def exchange(number):
        asyncio.get_running_loop().call_later(0.05, a.send, "b", number)
        return (await worker.recv(timeout=10)).body

    worker = aio.Worker(b)
    assert [asyncio.run(exchange(number)) for number in range(3)] == [0, 1, 2]


@on_a_loop
async def test_sends_that_run_side_by_side_keep_their_order(a, b):
    sender, sizes = aio.Worker(a), [random.choice([0, 0, 0, 50_000]) for _ in range(600)]
    await asyncio.gather(*(sender.send("b", (n, bytes(size))) for n, size in enumerate(sizes)))
    assert [b.recv(timeout=10).body[0] for _ in sizes] == list(range(600))

    first = asyncio.create_task(sender.send("nobody", 1))
    await asyncio.sleep(0)
    with pytest.raises(moorings.Timeout, match="earlier sends"):
        await sender.send("nobody", 2, timeout=0.05)
    first.cancel()


@on_a_loop
async def test_a_name_means_one_whole_object_whatever_is_cancelled(a, b):
    publisher, reader, cancelled = aio.Worker(a), aio.Worker(b), 0
    waiting = asyncio.create_task(reader.lookup("state", timeout=30))
    await asyncio.sleep(0.1)
    await publisher.publish("state", (0, a.put(0)))
    assert (await waiting)[0] == 0
    for number in range(1, 150):
        publishing = publisher.publish("state", (number, a.put(number)))
        calls = (
            cut_short(c, random.expovariate(500)) for c in (publishing, reader.lookup("state"))
        )
        published, found = await asyncio.gather(*calls)
        cancelled += not published
        assert all(edition == handle.fetch() for edition, handle in found)
        if number % 2:
            await publisher.publish("state", (-number, a.put(-number)))
            await asyncio.sleep(0.005)
            assert (await reader.lookup("state"))[0] == -number, "a cancelled one came later"
    assert cancelled and await reader.published() == ["state"]
    del waiting, found
    assert await publisher.unpublish("state")
    with pytest.raises(moorings.NotFound):
        await reader.lookup("state")
    await_empty(a)


@pytest.mark.parametrize("ways", list(itertools.permutations(["name", "id", "worker"], 2)), ids=str)
@on_a_loop
async def test_sends_keep_their_order_however_they_name_their_receiver(a, b, ways):
    sender, (first, second) = aio.Worker(a), map({"name": "b", "id": b.id, "worker": b}.get, ways)
    await sender.send(second, "so that the second need not wait")
    await asyncio.gather(sender.send(first, bytes(MB)), sender.send(second, b"short"))
    assert [len(b.recv(timeout=10).body) for _ in range(3)][1:] == [MB, 5]


@on_a_loop
async def test_a_send_that_waits_for_a_name_holds_up_none_to_another_worker(a, b):
    sender = aio.Worker(a)
    waiting = asyncio.create_task(sender.send("nobody", 1))
    await asyncio.sleep(0)
    await sender.send(b.id, 2, timeout=10)
    assert b.recv(timeout=10).body == 2 and not waiting.done()
    waiting.cancel()


@pytest.mark.parametrize("is_moved", [False, True], ids=["same thread", "another thread"])
def test_calls_that_were_left_on_a_closed_loop_hold_up_no_others(cluster, is_moved):
    program = """
        import asyncio, gc, sys, threading, moorings, moorings.aio
        worker = moorings.aio.Worker(moorings.connect(sys.argv[1]))

        def leave_calls():
            loop = asyncio.new_event_loop()
            for call in worker.send("late", 1), worker.send("late", 1), worker.recv():
                loop.create_task(call)
            loop.run_until_complete(asyncio.sleep(0.2))
            loop.close()

        async def go_on(number):
            await worker.send("late", number, timeout=10)
            threading.Timer(0.2, late.send, (worker.id, number)).start()
            print(late.recv(timeout=10).body, (await worker.recv(timeout=10)).body)
            assert not errors, errors

        def new_loop():
            loop = asyncio.new_event_loop()
            loop.set_exception_handler(lambda _, context: errors.append(context))
            return loop

        if sys.argv[2] == "True":
            (thread := threading.Thread(target=leave_calls)).start()
            thread.join()
        else:
            leave_calls()
        late, errors = moorings.connect(sys.argv[1], name="late"), []
        for number in 2, 3:
            new_loop().run_until_complete(go_on(number))
            gc.collect()
    """
    with script(program, cluster.nodes[0].address, str(is_moved)) as process:
        assert process.communicate(timeout=60)[0] == "2 2\n3 3\n"
    assert process.returncode == 0


@on_a_loop
async def test_a_wrapper_that_is_let_go_of_keeps_no_thread_or_descriptor(a):
    def counts():
        return psutil.Process().num_threads(), psutil.Process().num_fds()

    with a.put(b"tide") as handle:
        handle.fetch()
        threads, descriptors = counts()
        for _ in range(20):
            assert await aio.Worker(a).fetch(handle) == b"tide"
            with contextlib.suppress(moorings.Timeout):
                await aio.Worker(a).recv(timeout=0.01)
    # A wrapper that has waited ends in a callback, which a sleep of no time does not let run.
    await asyncio.sleep(0.001)
    eventually(lambda: counts()[0] <= threads and counts()[1] <= descriptors, explain=counts)


@on_a_loop
async def test_the_end_of_a_wrapper_runs_no_python_that_could_swallow_a_signal(a):
    def counts():
        return psutil.Process().num_threads(), psutil.Process().num_fds()

    (threads, descriptors), called = counts(), []
    wrapper = aio.Worker(a)
    with pytest.raises(moorings.Timeout):
        await wrapper.recv(timeout=0.05)
    gc.collect()
    gc.disable()
    sys.setprofile(lambda frame, event, _: event == "call" and called.append(frame.f_code))
    del wrapper
    sys.setprofile(None)
    gc.enable()
    assert not called
    await asyncio.sleep(0.01)
    eventually(lambda: counts()[0] <= threads and counts()[1] <= descriptors, explain=counts)


# Bug 3535: an asyncio `close` waits for the threads that it should end.
def test_an_asyncio_close_needs_no_thread_of_the_default_executor(start, connect):
    blocking = connect(start(2, memory="64MiB").nodes[0])

    async def closes(pool):
        worker, loop = moorings.aio.Worker(blocking), asyncio.get_running_loop()
        readers = [loop.run_in_executor(None, blocking.recv) for _ in range(32)]
        pool.submit(time.sleep, 2)
        done, _ = await asyncio.wait([closing := asyncio.create_task(worker.close())], timeout=8)
        blocking.close()
        await asyncio.gather(closing, *readers, return_exceptions=True)
        return bool(done)

    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        demand(asyncio.run(closes(pool)), "close has not returned")


@contextlib.asynccontextmanager
async def meanwhile(calls):
    """Gives their tasks, and cancels those in the end."""
    tasks = [asyncio.ensure_future(call) for call in calls]
    try:
        yield tasks
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 6221")
@on_a_loop
async def test_sends_to_an_id_are_not_held_up_by_many_that_wait_for_names(cluster, b):
    async with (
        await aio.connect(cluster.nodes[0].address) as worker,
        meanwhile(worker.send(f"member-{n}", "go", timeout=100) for n in range(500)),
    ):
        await asyncio.sleep(1)
        async with meanwhile(worker.send(b.id, n) for n in range(500)) as answers:
            sent, waiting = await asyncio.wait(answers, timeout=3)
            demand(not waiting and not any(it.exception() for it in sent), "they are held up")


@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 6222")
@on_a_loop
async def test_with_no_leader_a_send_to_an_id_does_not_wait_for_one_to_a_name(cluster, b, c):
    async with await aio.connect(cluster.nodes[0].address) as worker:
        await worker.send(c.id, "first")
        c.recv(timeout=60)
        with paused(cluster.arbiter.pid):
            await asyncio.sleep(2)
            async with meanwhile([worker.send("b", "report")]):
                await asyncio.sleep(0.2)
                with must_not_raise(moorings.Timeout):
                    await worker.send(c.id, "halo", timeout=2)
        assert c.recv(timeout=60).body == "halo"
