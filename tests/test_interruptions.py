"""A call that raises or is interrupted has taken nothing and spent nothing."""

import asyncio
import contextlib
import ctypes
import io
import os
import pickle
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import moorings
import moorings.aio
from faults import keepers, pause, paused
from support import MB, SETTLE_SECONDS, await_empty, await_stats, eventually, script

VALUE = b"x" * 100_000


class Stop(Exception):
    pass


@pytest.fixture(autouse=True)
def raising_handler():
    def handler(*_):
        raise Stop

    previous = signal.signal(signal.SIGUSR1, handler)
    yield
    signal.signal(signal.SIGUSR1, previous)
    Hook.actions.clear()


def interrupt(call, answer):
    """Signals a call that waits, and at once lets it have what it waits for."""

    def meddle():
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
        answer()

    meddler = threading.Timer(0.02, meddle)
    with pytest.raises(Stop):
        meddler.start()
        call()
    meddler.join()


def interrupt_at(node, call):
    pause(node.pid)
    interrupt(call, lambda: os.kill(node.pid, signal.SIGCONT))


def signal_now(*_):
    signal.raise_signal(signal.SIGUSR1)


class Hook:
    """As it is unpickled, it does the next of the actions, if there is one."""

    actions = []

    def __init__(self, handle=None):
        self.handle = handle

    def __setstate__(self, state):
        self.handle = state["handle"]
        if self.actions:
            self.actions.pop(0)(self.handle)


def drop_and_signal(handle):
    handle.drop()
    signal_now()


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


def ways(a, b):
    """`b` is the newest worker, so `pickle.loads` uses it."""
    return {
        "open": (a.dumps, b.loads),
        "addressed": (lambda obj: a.dumps(obj, to=b), b.loads),
        "pickle": (pickle.dumps, pickle.loads),
    }


@pytest.mark.parametrize("kind", ["open", "addressed", "pickle"])
@pytest.mark.parametrize("when", ["waiting", "unpickling"])
def test_an_interrupted_load_can_be_tried_again(cluster, a, b, kind, when):
    dumps, loads = ways(a, b)[kind]
    with a.put(VALUE) as first, a.put(VALUE) as second:
        data = dumps([first, Hook(second)])
    if when == "waiting":
        interrupt_at(cluster.nodes[1], lambda: loads(data))
    else:
        Hook.actions.append(drop_and_signal)
        with pytest.raises(Stop):
            loads(data)
    time.sleep(SETTLE_SECONDS)
    first, hook = loads(data)
    with first, hook.handle as second:
        assert first.fetch() == second.fetch() == VALUE
    await_empty(a)


def test_an_interrupted_dumps_or_connect_leaves_no_holder(cluster, a):
    node = cluster.nodes[0]
    with a.put(VALUE) as handle:
        interrupt_at(node, lambda: a.dumps(handle))
    await_empty(a)
    interrupt_at(node, lambda: moorings.connect(node.address, name="rank-0"))

    def is_free():
        with contextlib.suppress(moorings.Refused), moorings.connect(node.address, name="rank-0"):
            return True

    eventually(is_free)


def test_an_interrupted_pickle_whose_earlier_handle_became_carried_expels_nobody(start, connect):
    cluster = start(3)
    maker, loader = connect(cluster.nodes[0]), connect(cluster.nodes[1])
    with maker.put(b"small") as small, maker.put(VALUE) as large:
        data, owner = pickle.dumps([Hook(small), large]), keepers(large, cluster)[0]
    main = threading.main_thread().ident

    def carry_and_pause(handle):
        assert handle.fetch() == b"small" and handle.carried
        pause(owner.pid)
        threading.Timer(0.3, signal.pthread_kill, (main, signal.SIGINT)).start()

    Hook.actions.append(carry_and_pause)
    previous = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):
            pickle.loads(data)
    finally:
        signal.signal(signal.SIGINT, previous)
        os.kill(owner.pid, signal.SIGCONT)
    time.sleep(SETTLE_SECONDS)
    assert loader.alive
    hook, large = pickle.loads(data)
    assert (hook.handle.fetch(), large.fetch()) == (b"small", VALUE)


def test_an_unpickler_that_is_used_again_takes_back_only_the_load_that_failed(cluster, a, b):
    file = io.BytesIO()
    pickler = pickle.Pickler(file)
    for _ in range(4):
        with a.put(VALUE) as handle:
            pickler.dump(handle)
    unpickler = pickle.Unpickler(io.BytesIO(file.getvalue()))
    unpickler.load().drop()
    await_stats(a, values=3)
    for _ in range(2):
        assert unpickler.load().fetch() == VALUE
    main = threading.main_thread().ident
    previous = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with paused(cluster.nodes[1].pid), pytest.raises(KeyboardInterrupt):
            threading.Timer(0.3, signal.pthread_kill, (main, signal.SIGINT)).start()
            unpickler.load()
    finally:
        signal.signal(signal.SIGINT, previous)
    del unpickler
    await_stats(a, values=1, handles=0)


LOADER = """
    import pickle, sys, moorings
    worker = moorings.connect(sys.argv[1])
    print()
    data = bytes.fromhex(input())
    print()
    loaded = pickle.loads(data) if sys.argv[2] == "pickle" else worker.loads(data)
    print("loaded")
"""


class Hang:
    """The first process to unpickle it says so, and waits for its input."""

    def __reduce__(self):
        return exec, (f"import os\nif os.getpid() != {os.getpid()}: print(); input()",)


@pytest.mark.parametrize("kind", ["open", "pickle"])
@pytest.mark.parametrize("when", ["waiting", "answered", "unpickling"])
def test_an_open_ticket_outlasts_a_loader_that_is_killed(cluster, a, b, kind, when):
    dumps, loads = ways(a, b)[kind]
    with a.put(VALUE) as handle:
        data, both = dumps([handle, Hang()]), keepers(handle, cluster)
    (third,) = (node for node in cluster.nodes if node not in both)
    with script(LOADER, third.address, kind) as loader:
        loader.stdout.readline()
        with paused(*[both[0].pid] * (when != "unpickling")):
            print(data.hex(), file=loader.stdin, flush=True)
            loader.stdout.readline()
            time.sleep(0.3)
            if when == "waiting":
                loader.kill()
                time.sleep(0.3)
            elif when == "answered":
                pause(loader.pid)
            else:
                loader.stdout.readline()
        time.sleep(0.5)
    time.sleep(SETTLE_SECONDS)
    with loads(data)[0] as handle:
        assert handle.fetch() == VALUE
    await_empty(a)


def test_a_load_that_is_taken_back_does_not_open_what_another_has_spent(a, b, c):
    with a.put(VALUE) as handle:
        data = a.dumps(Hook(handle))

    def load_elsewhere_and_signal(_):
        c.loads(data).handle.drop()
        signal_now()

    Hook.actions.append(load_elsewhere_and_signal)
    with pytest.raises(Stop):
        b.loads(data)
    await_empty(a)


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


def test_a_call_that_is_given_up_as_it_borrows_another_workers_handle_leaks_nothing(cluster, a, b):
    """The hidden ticket is made in a moment, so its load is where the call spends its turns."""

    async def cancel_after(turns):
        with a.put(VALUE) as handle:
            call = moorings.aio.Worker(b)._fetch_many([handle], None)
            for _ in range(turns):
                if call.resume()[0] is None:
                    break
                await asyncio.sleep(0.1)
            call.close()

    for turns in range(1, 5):
        asyncio.run(cancel_after(turns))
    await_empty(a)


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
