"""A call that raises or is interrupted has taken nothing and spent nothing."""

import asyncio
import contextlib
import ctypes
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import moorings
import moorings.aio
from processes.interrupting import (
    VALUE,
    Hook,
    Stop,
    drop_and_signal,
    interrupt,
    interrupt_at,
    signal_now,
)
from processes.interrupting import raising_handler as raising_handler
from support import MB, SETTLE_SECONDS, await_empty, eventually, script
from support.faults import paused


@pytest.mark.usefixtures("raising_handler")
def test_a_recv_that_is_interrupted_as_its_message_comes_leaves_it(a, b):
    a.send(b, "hello")
    b.recv(timeout=10)
    for call in (b.recv, lambda: b.recv(sender=a), lambda: b.recv_many(5)):
        with a.put(VALUE) as handle:
            interrupt(call, lambda handle=handle: a.send(b, ["first", handle]))
        a.send(b, ["second"])
        word, handle = b.recv(timeout=10).body
        with handle:
            assert (word, handle.fetch()) == ("first", VALUE)
        assert b.recv(timeout=10).body == ["second"]
    await_empty(a)


@pytest.mark.usefixtures("raising_handler")
@pytest.mark.parametrize("padding", [0, MB], ids=["short", "long"])
def test_a_message_whose_unpickling_is_interrupted_keeps_its_place_and_its_nest(a, b, padding):
    with a.put(VALUE) as inner, a.put([inner]) as container:
        a.send(b, "older", tag=1)
        a.send(b, [Hook(container), bytes(padding)], tag=2)
        a.send(b, "newer", tag=1)
    Hook.actions.append(drop_and_signal)
    with pytest.raises(Stop):
        b.recv(tag=2, timeout=10)
    time.sleep(SETTLE_SECONDS)
    older, (hook, _), newer = (b.recv(timeout=10).body for _ in range(3))
    with hook.handle as container, container.fetch()[0] as inner:
        assert (older, inner.fetch(), newer) == ("older", VALUE, "newer")
    await_empty(a)


@pytest.mark.usefixtures("raising_handler")
def test_an_interrupted_recv_many_leaves_all_that_it_had_taken(a, b):
    with a.put(VALUE) as handle:
        for body in (handle, Hook()):
            a.send(b, body)
    a.send(b, None, tag="fence")
    b.recv(tag="fence", timeout=10)
    Hook.actions.append(signal_now)
    with pytest.raises(Stop):
        b.recv_many(5)
    first, second = b.recv_many(5, timeout=10)
    assert first.body.fetch() == VALUE and type(second.body) is Hook


class Unloadable:
    def __reduce__(self):
        return int, ("not a number",)


@pytest.mark.usefixtures("raising_handler")
@pytest.mark.parametrize("is_async", [False, True], ids=["blocking", "asyncio"])
def test_a_bad_message_behind_good_ones_is_reported_to_its_own_receiver(a, b, is_async):
    def steps():
        if is_async:
            messages = asyncio.run(moorings.aio.Worker(b).recv_many(9, tag="step", timeout=10))
        else:
            messages = b.recv_many(9, tag="step", timeout=10)
        return [message.body for message in messages]

    for tag, body in [("step", 1), ("step", Unloadable()), ("step", 3), ("halo", 4), ("end", 5)]:
        a.send(b, body, tag=tag)
    b.recv(tag="end", timeout=10)
    assert steps() == [1]
    assert b.recv(tag="halo", timeout=10).body == 4
    with pytest.raises(moorings.BadMessage):
        steps()
    assert steps() == [3]


@pytest.mark.usefixtures("raising_handler")
@pytest.mark.parametrize("how", ["times out", "is interrupted"])
def test_a_send_of_thousands_of_handles_that_raises_has_sent_nothing(cluster, a, b, how):
    node = cluster.nodes[0]
    a.send(b, "before")
    with a.put(VALUE) as handle:
        many = [handle] * 5500
        if how == "times out":
            with paused(node.pid), pytest.raises(moorings.Timeout):
                a.send(b, many, timeout=0.5)
        else:
            interrupt_at(node, lambda: a.send(b, many))
        a.send(b, ["whole", *many])
    assert b.recv(timeout=10).body == "before"
    word, *handles = b.recv(timeout=10).body
    assert (word, len(handles)) == ("whole", 5500)
    del handles
    await_empty(a)


@pytest.mark.usefixtures("raising_handler")
def test_a_long_send_that_raises_has_sent_nothing_though_another_call_came_behind_it(cluster, a, b):
    def handler(*_):
        os.kill(cluster.nodes[0].pid, signal.SIGCONT)
        a.put(b"behind").drop()
        raise Stop

    signal.signal(signal.SIGUSR1, handler)
    a.send(b, "before")
    with a.put(VALUE) as handle, paused(cluster.nodes[0].pid), pytest.raises(Stop):
        threading.Timer(1, os.kill, (os.getpid(), signal.SIGUSR1)).start()
        a.send(b, [handle] * 5500)
    a.send(b, "after")
    assert [b.recv(timeout=10).body for _ in range(2)] == ["before", "after"]


@pytest.mark.usefixtures("raising_handler")
@pytest.mark.parametrize("change", ["nothing", "carried", "dropped"])
def test_a_long_send_goes_by_what_its_handles_are_as_it_ends(start, connect, change):
    cluster = start(2)
    a, b = map(connect, cluster.nodes)

    def handler(*_):
        os.kill(cluster.nodes[0].pid, signal.SIGCONT)
        a.send(b, "meanwhile")
        if change == "carried":
            assert handle.fetch() == b"small" and handle.carried
        elif change == "dropped":
            handle.drop()

    signal.signal(signal.SIGUSR1, handler)
    a.send(b, "before")
    outcome = pytest.raises if change == "dropped" else lambda _: contextlib.nullcontext()
    with b.put(b"small") as small:
        b.send(a, small)
    with (
        a.recv(timeout=10).body as handle,
        paused(cluster.nodes[0].pid),
        outcome(moorings.HandleDropped),
    ):
        threading.Timer(1, os.kill, (os.getpid(), signal.SIGUSR1)).start()
        a.send(b, "so that the ring is half full" * 1000, tag="filler")
        a.send(b, [handle] * 5000)
    a.send(b, "after")
    b.recv(tag="filler", timeout=10)
    assert [b.recv(timeout=10).body for _ in range(2)] == ["before", "meanwhile"]
    if change != "dropped":
        assert b.recv(timeout=10).body[-1].fetch() == b"small"
    assert b.recv(timeout=10).body == "after"
    await_empty(a)


@pytest.mark.usefixtures("raising_handler")
def test_a_call_that_is_given_up_as_it_borrows_another_workers_handle_leaks_nothing(cluster, a, b):
    """The hidden ticket is made in a moment, so its load is where the call spends its turns."""

    async def cancel_after(turns):
        with a.put(VALUE) as handle:
            call = moorings.aio.Worker(b)._fetch_many([handle], None)
            for _ in range(turns):
                if call.resume() is None:
                    break
                await asyncio.sleep(0.1)
            call.close()

    for turns in range(1, 5):
        asyncio.run(cancel_after(turns))
    await_empty(a)


@pytest.mark.usefixtures("raising_handler")
def test_a_threads_call_goes_on_while_another_thread_holds_the_gil(start, connect):
    """The call waits for a name, and must go on to send when the name is taken."""
    cluster = start(2)
    sender = connect(cluster.nodes[0])
    late = """
        import sys, time, moorings
        print()
        input()
        time.sleep(0.5)
        moorings.connect(sys.argv[1], name="late").recv(timeout=20)
        print(end="!")
    """
    with script(late, cluster.nodes[1].address) as receiver, ThreadPoolExecutor(1) as pool:
        receiver.stdout.readline()
        sent = pool.submit(sender.send, "late", "hello")
        eventually(sent.running)
        time.sleep(1)
        print(file=receiver.stdin, flush=True)
        answer = ctypes.create_string_buffer(1)
        ctypes.PyDLL(None).read(receiver.stdout.fileno(), answer, 1)
        assert answer.raw == b"!"
        sent.result()


@pytest.mark.usefixtures("raising_handler")
@pytest.mark.slow
def test_a_put_that_waited_for_room_is_saved_though_another_thread_held_the_gil(start, connect):
    """Another process makes the room, and the node gives the put 18 s from then."""
    cluster = start(2, memory="32MiB", expel_after=2)
    filler = """
        import sys, time, moorings
        handle = moorings.connect(sys.argv[1]).put(bytes(26 << 20))
        print()
        input()
        time.sleep(1)
    """
    worker = connect(cluster.nodes[0])
    with script(filler, cluster.nodes[0].address) as holder:
        holder.stdout.readline()

        def hold_the_gil():
            print(file=holder.stdin, flush=True)
            ctypes.PyDLL(None).sleep(28)

        threading.Timer(1, hold_the_gil).start()
        worker.put(bytes(8 << 20))


@pytest.mark.usefixtures("raising_handler")
@pytest.mark.slow
def test_a_put_is_saved_though_its_event_loop_was_held_up_in_the_middle(start, connect):
    worker = moorings.aio.Worker(connect(start(2, expel_after=2).nodes[0]))

    async def put():
        saving = asyncio.create_task(worker.put(bytes(8 << 20)))
        await asyncio.sleep(0)
        time.sleep(21)
        assert (await saving).fetch() == bytes(8 << 20)

    asyncio.run(put())


@pytest.mark.usefixtures("raising_handler")
@pytest.mark.slow
def test_the_puts_of_a_loop_that_is_held_up_do_not_hold_up_another_workers(start, connect):
    node, value = start(2, memory="1280MiB").nodes[0], bytes(5 << 20)
    worker, other = moorings.aio.Worker(connect(node)), connect(node)

    async def put():
        async with asyncio.TaskGroup() as group:
            for _ in range(160):
                group.create_task(worker.put(value))
            await asyncio.sleep(0)
            time.sleep(1)
            try:
                other.put(value, timeout=3)
            except moorings.NotSaved as error:
                return error

    if error := asyncio.run(put()):
        raise error
