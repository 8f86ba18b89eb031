"""A call takes effect last, so a signal that comes before that finds nothing to undo."""

import _thread
import array
import asyncio
import concurrent.futures
import contextlib
import copy
import dataclasses
import enum
import functools
import itertools
import operator
import pickle
import signal
import socket
import sys
import threading
import time
import weakref

import numpy as np
import pytest

import moorings
from moorings import aio
from support import SETTLE_SECONDS, await_empty, script

VALUE = b"x" * 100_000
# The event loop runs these, and only logs what they raise.
CALLBACKS = "_on_bell", "_wake"

actions = []
tripwires = []


class Stop(Exception):
    pass


def stop(*_):
    raise Stop


@pytest.fixture
def raising_handler():
    previous = signal.signal(signal.SIGUSR1, stop)
    yield
    signal.signal(signal.SIGUSR1, previous)
    actions.clear()
    tripwires.clear()


def signal_now(*_):
    signal.raise_signal(signal.SIGUSR1)


def signal_when_freed(thing, trip=_thread.interrupt_main):
    """No Python runs then, so the signal waits for the next look."""
    tripwires.append(weakref.ref(thing, functools.partial(next, map(trip, [signal.SIGUSR1]))))
    return thing


def act(argument):
    if actions:
        actions.pop(0)(argument)


class Hook:
    """Its unpickling does the next of the actions, if there is one, and keeps nothing."""

    def __init__(self, argument=None):
        self.argument = argument

    def __reduce__(self):
        return act, (self.argument,)


def all_that_came(a, b):
    a.send(b, "end")
    return list(iter(lambda: b.recv(timeout=10).body, "end"))


def await_mail(a, b):
    a.send(b, None, tag="fence")
    b.recv(tag="fence", timeout=10)


@pytest.mark.usefixtures("raising_handler")
def test_an_interrupted_recv_many_on_a_loop_leaves_all_that_it_had_taken(a, b):
    with a.put(VALUE) as handle:
        a.send(b, handle)
    a.send(b, Hook())
    await_mail(a, b)
    actions.append(signal_now)
    with pytest.raises(Stop):
        asyncio.run(aio.Worker(b).recv_many(5))
    first, _ = b.recv_many(5, timeout=10)
    assert first.body.fetch() == VALUE


def names_the_signal(number, frame):
    number = signal.Signals(number)
    raise Stop


def deletes_its_arguments(number, frame):
    del number, frame
    raise Stop


def removes_itself(number, frame):
    del frame
    signal.signal(number, signal.SIG_IGN)
    raise Stop


class Handler:
    def __call__(self, *arguments):
        del arguments
        raise Stop


HANDLERS = {
    "names the signal": names_the_signal,
    "deletes its arguments": deletes_its_arguments,
    "removes itself": removes_itself,
    "an object": Handler(),
    "a partial method": functools.partial(Handler().__call__, 1),
}


@pytest.mark.usefixtures("raising_handler")
@pytest.mark.parametrize("handler", HANDLERS)
@pytest.mark.parametrize("call", ["recv", "pickle.loads"])
def test_any_handlers_exception_leaves_a_body_to_be_read_again(a, b, call, handler):
    signal.signal(signal.SIGUSR1, HANDLERS[handler])
    with a.put(VALUE) as handle:
        data = a.send(b, [handle, Hook()]) if call == "recv" else pickle.dumps([handle, Hook()])

    def load():
        return b.recv(timeout=10).body if call == "recv" else pickle.loads(data)

    actions.append(signal_now)
    with pytest.raises(Stop):
        load()
    time.sleep(SETTLE_SECONDS)
    assert load()[0].fetch() == VALUE


@pytest.mark.usefixtures("raising_handler")
@pytest.mark.parametrize("is_many", [False, True], ids=["recv", "recv_many"])
def test_a_signal_as_a_bodys_decoding_tidies_up_does_not_lose_the_message(a, b, is_many):
    with a.put(VALUE) as handle:
        a.send(b, Hook(handle))
    actions.append(signal_when_freed)
    received = None
    with pytest.raises(Stop):
        received = b.recv_many(5, timeout=10) if is_many else b.recv(timeout=10)
        time.sleep(0)
    assert bool(received) + len(all_that_came(a, b)) == 1
    await_empty(a)


class Tripwire:
    """Only its unpickler keeps the object that it makes, which signals as it is freed."""

    def __reduce__(self):
        return act, (set(),)


@pytest.mark.usefixtures("raising_handler")
def test_a_pickle_can_be_loaded_again_after_a_signal_as_its_load_tidies_up(a, b):
    with a.put(VALUE) as handle:
        data = pickle.dumps([Tripwire(), handle])
    actions.append(signal_when_freed)
    with pytest.raises(Stop):
        pickle.loads(data)
    time.sleep(SETTLE_SECONDS)
    with pickle.loads(data)[1] as handle:
        assert handle.fetch() == VALUE
    await_empty(a)


@pytest.mark.usefixtures("raising_handler")
def test_a_loop_in_c_spends_the_pickles_that_it_has_loaded(a, b):
    with a.put(VALUE) as handle:
        pickles, loaded = [pickle.dumps(handle), pickle.dumps([handle, Hook()])], []
    actions.append(signal_now)
    with pytest.raises(Stop):
        loaded.extend(map(pickle.loads, pickles))
    loaded.pop().drop()
    time.sleep(SETTLE_SECONDS)
    with pickle.loads(pickles[1])[0] as handle:
        assert handle.fetch() == VALUE
    await_empty(a)


class Seconds(float):
    pass


@pytest.mark.usefixtures("raising_handler")
def test_a_message_that_the_program_has_had_is_not_put_back(a, b):
    for _ in range(3):
        a.send(b, "tide")
    await_mail(a, b)
    with pytest.raises(ValueError):
        list(map(int, map(operator.attrgetter("body"), iter(b.recv, None))))
    with pytest.raises(Stop):
        _ = b.recv(**{}), signal_now()
    assert len(all_that_came(a, b)) == 1


@pytest.mark.usefixtures("raising_handler")
def test_a_loop_in_c_that_times_out_puts_no_message_back(a, b):
    for number in range(3):
        a.send(b, number)
    await_mail(a, b)
    with pytest.raises(moorings.Timeout):
        list(iter(functools.partial(b.recv, timeout=0), None))
    assert all_that_came(a, b) == []


@pytest.mark.usefixtures("raising_handler")
@pytest.mark.parametrize("error", [moorings.Timeout, SystemExit, Stop])
def test_a_ticket_stays_spent_if_the_code_that_its_load_feeds_raises(a, b, error):
    def work(handle):
        handle.drop()
        if error is Stop:
            signal_now()
        raise error("no more")

    with a.put(VALUE) as handle:
        tickets = [a.dumps(handle)]
    with pytest.raises(error):
        list(map(work, map(b.loads, tickets)))
    await_empty(a)


@pytest.mark.usefixtures("raising_handler")
def test_a_ticket_stays_spent_if_a_signal_stops_the_native_code_that_its_load_feeds(a, b):
    with a.put(VALUE) as handle:
        steps = [functools.partial(b.loads, a.dumps(handle))]
    steps.append(functools.partial(signal.raise_signal, signal.SIGUSR1))
    results = []
    with pytest.raises(Stop):
        results.extend(map(operator.call, steps))
    results.pop().drop()
    await_empty(a)


@pytest.mark.usefixtures("raising_handler")
def test_a_ticket_is_spent_before_the_code_that_its_load_feeds_returns(a, b):
    def work(handle):
        handle.drop()
        await_empty(a)

    with a.put(VALUE) as handle:
        tickets = [a.dumps(handle)]
    list(map(work, map(b.loads, tickets)))


@pytest.mark.usefixtures("raising_handler")
def test_a_ticket_stays_spent_if_the_native_call_that_its_load_feeds_times_out(start, connect):
    cluster = start(2, memory="256MiB")
    a = connect(cluster.nodes[0])
    with a.put(bytes(60 << 20)) as handle:
        tickets = [a.dumps(handle)]
    with connect(cluster.add_node()) as far, pytest.raises(moorings.Timeout):
        list(map(operator.methodcaller("fetch", timeout=0), map(far.loads, tickets)))
    await_empty(a)


@pytest.mark.usefixtures("raising_handler")
def test_a_loop_in_c_spends_the_tickets_that_it_has_loaded(a, b):
    with a.put(VALUE) as handle:
        tickets, loaded = [a.dumps(handle), a.dumps([handle, Hook()])], []
    actions.append(signal_now)
    with pytest.raises(Stop):
        loaded.extend(map(b.loads, tickets))
    loaded.pop().drop()
    time.sleep(SETTLE_SECONDS)
    assert b.loads(tickets[1])[0].fetch() == VALUE
    await_empty(a)


@pytest.mark.usefixtures("raising_handler")
def test_importing_and_using_moorings_installs_no_tracing_audit_hook_or_signal_handler(a):
    code = """
        import ctypes, functools, pickle, signal, sys

        def handlers():
            action, sigaction = (ctypes.c_size_t * 32)(), ctypes.CDLL(None).sigaction
            return [(sigaction(number, None, action), action[0]) for number in range(1, 32)]

        def look():
            seen.add((handlers() == before, sys.gettrace(), sys.getprofile()))

        class Look:
            def __reduce__(self):
                look()
                return look, ()

        class Seconds(float):
            __del__ = staticmethod(look)

        signal.signal(signal.SIGUSR1, print)
        before, seen, events = handlers(), set(), set()
        sys.addaudithook(lambda event, _: events.add(event))
        import asyncio, moorings, moorings.aio

        worker = moorings.connect(sys.argv[1])
        body = [worker.put(bytes(100_000)), Look()]
        for call in worker.put, worker.dumps, functools.partial(worker.send, worker):
            call(*[body], **{"timeout": Seconds(10)})
        functools.partial(worker.recv)(timeout=Seconds(10))
        list(map(worker.loads, [worker.dumps(body)]))
        pickle.loads(pickle.dumps(body))[0].fetch()
        asyncio.new_event_loop().run_until_complete(moorings.aio.Worker(worker).put(body))
        look()
        hooks = "sys.addaudithook", "sys.settrace", "sys.setprofile", "sys.monitoring"
        print(seen, [event for event in events if event.startswith(hooks)])
    """
    with script(code, a.address) as program:
        assert program.stdout.readline() == "{(True, None, None)} []\n"


@pytest.mark.usefixtures("raising_handler")
def test_a_signal_after_a_send_has_sent_is_raised_in_its_caller_as_with_a_socket(a, b):
    """The last argument is freed as each call returns, and that signals."""
    ours, theirs = socket.socketpair()
    with ours, theirs:
        with pytest.raises(Stop):
            functools.partial(ours.send)(signal_when_freed(array.array("B", b"tide")))
            time.sleep(0)
        assert theirs.recv(10) == b"tide"
    with pytest.raises(Stop):
        functools.partial(a.send, b, "tide")(timeout=signal_when_freed(Seconds(10)))
        time.sleep(0)
    assert all_that_came(a, b) == ["tide"]


@pytest.mark.usefixtures("raising_handler")
def test_a_signal_that_is_pending_once_a_body_is_encoded_sends_nothing(a, b):
    class Fleeting:
        def __reduce__(self):
            return act, (signal_when_freed(set()),)

    all_that_came(a, b)
    with pytest.raises(Stop):
        a.send(b, Fleeting())
    assert all_that_came(a, b) == []


@pytest.mark.usefixtures("raising_handler")
def test_a_signal_while_a_bad_body_is_tried_again_is_raised_and_the_body_is_still_reported(a, b):
    def fail(_):
        raise ValueError("a bad body")

    a.send(b, Hook())
    actions.extend([fail, signal_now, fail, fail])
    with pytest.raises(Stop):
        b.recv(timeout=10)
    with pytest.raises(moorings.BadMessage, match="a bad body"):
        b.recv(timeout=10)
    assert all_that_came(a, b) == []


@pytest.mark.usefixtures("raising_handler")
def test_a_handle_that_is_thrown_away_is_dropped_before_the_programs_next_call(a, b):
    """Python does not look while that call waits, so nothing that was put off is freed."""
    with concurrent.futures.ThreadPoolExecutor(1) as pool, a.put(VALUE) as handle:
        handles, emptied = [copy.copy(handle)], threading.Lock()
        handle.drop()
        emptied.acquire()
        waiting = pool.submit(await_empty, a)
        waiting.add_done_callback(lambda _: emptied.release())
        a.send(b, handles.pop())
        b.recv(timeout=10)
        emptied.acquire()
        waiting.result()


class Phase(enum.Enum):
    RUN = 1


@dataclasses.dataclass(frozen=True, slots=True)
class Buoy:
    depth: float


class Pickled:
    def __getstate__(self):
        return {"depth": 1}


@pytest.mark.usefixtures("raising_handler")
@pytest.mark.parametrize("body", [Phase.RUN, Buoy(1.0), Pickled()], ids=lambda b: type(b).__name__)
def test_a_handlers_exception_is_not_taken_for_a_body_that_needs_another_way(a, b, body):
    def handler(*_):
        raise Stop("from the handler")

    def profile(frame, event, _):
        if event == "call" and frame.f_code.co_name.endswith(("getstate", "state__", "_ex__")):
            sys.setprofile(None)
            signal_now()

    signal.signal(signal.SIGUSR1, handler)
    a.send(b, body)
    sys.setprofile(profile)
    try:
        with pytest.raises(Stop, match="from the handler"):
            a.send(b, body)
    finally:
        sys.setprofile(None)
    assert len(all_that_came(a, b)) == 1


class Signalling:
    """Its pickling does the next of the actions."""

    def __getstate__(self):
        act(None)


@pytest.mark.usefixtures("raising_handler")
@pytest.mark.parametrize("call", ["send", "recv"])
def test_a_stop_iteration_comes_out_of_a_call_as_it_is(a, b, call):
    def handler(*_):
        raise StopIteration("from the handler")

    signal.signal(signal.SIGUSR1, handler)
    a.send(b, Hook())
    actions.append(signal_now)
    with pytest.raises(StopIteration, match="from the handler"):
        a.send(b, Signalling()) if call == "send" else b.recv(timeout=10)
    assert len(all_that_came(a, b)) == 1


@pytest.mark.usefixtures("raising_handler")
@pytest.mark.parametrize("error", [moorings.Unavailable, moorings.Timeout])
def test_a_message_whose_own_code_waited_in_vain_can_be_received_again(a, b, error):
    def give_up(_):
        raise error("as a fetch would")

    with a.put(VALUE) as handle:
        a.send(b, "before")
        a.send(b, [handle, Hook()])
    await_mail(a, b)
    actions.extend([give_up, give_up])
    assert [message.body for message in b.recv_many(5)] == ["before"]
    with pytest.raises(error):
        b.recv()
    assert b.recv(timeout=10).body[0].fetch() == VALUE


def fetches_that_swallow(worker, error):
    """The masked arrays that came, though a handler raised at some instant in NumPy's code."""

    def handler(*_):
        raise error("from the handler")

    def profile(frame, event, _):
        is_numpys = frame.f_globals.get("__name__") == "numpy.ma.core"
        if event in ("call", "c_return") and is_numpys and next(looks) == count:
            signals.append(count)
            signal_now()

    signal.signal(signal.SIGUSR1, handler)
    arrays, signals = [], []
    with worker.put(np.ma.array([1.0, 2.0], mask=[0, 1], fill_value=-9)) as handle:
        for count in itertools.count():
            looks = itertools.count()
            sys.setprofile(profile)
            try:
                with contextlib.suppress(TypeError, ValueError, np.ma.MaskError):
                    arrays.append(handle.fetch())
            finally:
                sys.setprofile(None)
            if count not in signals:
                assert signals
                return arrays[:-1]


@pytest.mark.usefixtures("raising_handler")
@pytest.mark.parametrize("error", [TypeError, ValueError])
def test_a_signal_does_not_change_a_fill_value(a, error):
    assert all(each.filled().tolist() == [1, -9] for each in fetches_that_swallow(a, error))


@pytest.mark.usefixtures("raising_handler")
def test_a_signal_in_a_callback_of_the_loop_does_not_hang_a_call(b):
    def profile(frame, event, _):
        if event == "call" and frame.f_code.co_name == "_wake":
            sys.setprofile(None)
            signal_now()

    async def has_ended():
        receiving = asyncio.create_task(aio.Worker(b).recv(timeout=0.2))
        await asyncio.wait([receiving], timeout=3)
        return receiving.done() and bool(receiving.exception())

    sys.setprofile(profile)
    try:
        assert asyncio.run(has_ended())
    finally:
        sys.setprofile(None)


@pytest.mark.usefixtures("raising_handler")
@pytest.mark.parametrize("callback", CALLBACKS)
def test_a_signal_at_any_instant_of_a_wake_up_does_not_hang_a_call(a, b, callback):
    def profile(frame, event, _):
        while frame and frame.f_code.co_name != callback:
            frame = frame.f_back
        if frame and event in ("call", "c_return") and next(looks) == count:
            signals.append(count)
            signal_now()

    async def has_ended():
        is_sent = callback == "_on_bell"
        receiving = asyncio.create_task(aio.Worker(b).recv(timeout=None if is_sent else 0.02))
        await asyncio.sleep(0)
        if is_sent:
            a.send(b, "tide")
        await asyncio.wait([receiving], timeout=3)
        return receiving.done() and is_sent != bool(receiving.exception())

    signals = []
    for count in itertools.count():
        looks, loop = itertools.count(), asyncio.new_event_loop()
        sys.setprofile(profile)
        try:
            assert loop.run_until_complete(has_ended())
        finally:
            sys.setprofile(None)
            loop.close()
        if count not in signals:
            break
    assert signals


# Bug 4132: a signal that lands in a first run's import of `numpy.ma` becomes another error.

RANK = """
import sys, moorings, numpy

with moorings.connect(sys.argv[1]) as worker:
    team, tile = moorings.Team(worker, [worker.id]), numpy.ones(4)
    before = set(sys.modules)
    team.plan(0, 4, numpy.s_[:]).run(tile, out=numpy.empty(4))
    assert team.put_global(tile, 0, 4)[...].sum() == 4
    print(sorted(set(sys.modules) - before))
"""


def test_a_teams_first_calls_import_nothing_that_a_signal_could_spoil(cluster):
    with script(RANK, cluster.nodes[0].address) as rank:
        assert rank.stdout.readline().strip() == "[]"
