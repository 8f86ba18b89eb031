"""A signal at any instant of a call either undoes it, or comes after the program has its result."""

import _thread
import asyncio
import bz2
import concurrent.futures
import contextlib
import copy
import ctypes
import dataclasses
import enum
import functools
import itertools
import operator
import os
import pickle
import signal
import sys
import threading
import time
import weakref

import numpy as np
import pytest

import moorings
from faults import paused
from moorings import aio
from support import SETTLE_SECONDS, await_empty, await_stats, script

VALUE = b"x" * 100_000
PACKAGE = os.path.dirname(moorings.__file__)
# The event loop runs these, and only logs what they raise.
CALLBACKS = "_on_bell", "_wake"
# Sends a real signal, and unlike `signal.raise_signal` does not look for it.
KILL = ctypes.PyDLL(None)["raise"]

actions = []
tripwires = []


class Stop(Exception):
    pass


def stop(*_):
    raise Stop


@pytest.fixture(autouse=True)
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


@pytest.mark.parametrize("handler", HANDLERS)
@pytest.mark.parametrize("call", ["recv", "pickle.loads"])
def test_a_handler_is_known_whatever_it_does_to_its_arguments(a, b, call, handler):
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


@pytest.mark.parametrize("is_many", [False, True], ids=["recv", "recv_many"])
def test_a_signal_while_recv_tidies_up_does_not_lose_the_message(a, b, is_many):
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


def test_a_signal_while_pickle_loads_tidies_up_spends_nothing(a, b):
    with a.put(VALUE) as handle:
        data = pickle.dumps([Tripwire(), handle])
    actions.append(signal_when_freed)
    with pytest.raises(Stop):
        pickle.loads(data)
    time.sleep(SETTLE_SECONDS)
    with pickle.loads(data)[1] as handle:
        assert handle.fetch() == VALUE
    await_empty(a)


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


class Lender(Hook):
    """It is pickled with a handle that only the send has, which signals as it is freed."""

    def __reduce__(self):
        return act, (signal_when_freed(copy.copy(self.argument)),)


@pytest.mark.parametrize("padding", [0, 100_000], ids=["short", "long"])
def test_a_signal_while_send_tidies_up_is_not_raised_from_it(a, b, padding):
    body, has_returned = [Lender(a.put(VALUE)), bytes(padding)], False
    all_that_came(a, b)
    with pytest.raises(Stop):
        a.send(b, body)
        has_returned = True
        time.sleep(0)
    assert len(all_that_came(a, b)) == has_returned


class Seconds(float):
    pass


@pytest.mark.parametrize("call", ["send", "recv", "recv_many", "loads"])
def test_a_signal_after_the_last_look_comes_when_the_program_has_the_result(a, b, call):
    """Its timeout is freed as the call returns, and that signals."""
    ticket, result = a.dumps("tide"), "none"
    a.send(b, "tide")
    with pytest.raises(Stop):
        if call == "send":
            result = a.send(b, "tide", timeout=signal_when_freed(Seconds(10)))
        elif call == "recv":
            result = b.recv(timeout=signal_when_freed(Seconds(10)))
        elif call == "recv_many":
            result = b.recv_many(5, timeout=signal_when_freed(Seconds(10)))
        else:
            result = b.loads(ticket, timeout=signal_when_freed(Seconds(10)))
        time.sleep(0)
    assert result != "none"


@pytest.mark.parametrize("through", ["**kwargs", "partial"])
def test_a_signal_after_the_last_look_of_an_indirect_call_does_not_lose_the_message(a, b, through):
    a.send(b, "tide")
    received = None
    with pytest.raises(Stop):
        if through == "partial":
            received = functools.partial(b.recv)(timeout=signal_when_freed(Seconds(10)))
        else:
            received = b.recv(**{"timeout": signal_when_freed(Seconds(10))})
        time.sleep(0)
    assert bool(received) + len(all_that_came(a, b)) == 1


def indirectly(through, call, *arguments, trip=_thread.interrupt_main):
    """A signal comes as the call returns. Gives a list of its result, if the program had it."""
    results = []
    with pytest.raises((Stop, KeyboardInterrupt)):
        if through == "partial":
            result = functools.partial(call, *arguments)(
                timeout=signal_when_freed(Seconds(10), trip)
            )
        else:
            result = call(*arguments, **{"timeout": signal_when_freed(Seconds(10), trip)})
        results.append(result)
        time.sleep(0)
    return results


@pytest.mark.parametrize("handler", [stop, signal.default_int_handler], ids=["in Python", "in C"])
@pytest.mark.parametrize("through", ["**kwargs", "partial"])
def test_the_messages_of_an_indirect_call_are_put_back_with_their_handles(a, b, through, handler):
    signal.signal(signal.SIGUSR1, handler)
    with a.put(VALUE) as handle:
        a.send(b, [handle, bytes(100_000)])
        a.send(b, [handle, Hook()])
    await_mail(a, b)
    assert not indirectly(through, b.recv_many, 5)
    time.sleep(SETTLE_SECONDS)
    assert [(body[0].fetch() == VALUE, body[1] is None) for body in all_that_came(a, b)] == [
        (True, False),
        (True, True),
    ]
    await_empty(a)


def test_a_message_that_the_program_has_had_is_not_put_back(a, b):
    for _ in range(3):
        a.send(b, "tide")
    await_mail(a, b)
    with pytest.raises(ValueError):
        list(map(int, map(operator.attrgetter("body"), iter(b.recv, None))))
    with pytest.raises(Stop):
        _ = b.recv(**{}), signal_now()
    assert len(all_that_came(a, b)) == 1


def test_a_loop_in_c_that_times_out_puts_no_message_back(a, b):
    for number in range(3):
        a.send(b, number)
    await_mail(a, b)
    with pytest.raises(moorings.Timeout):
        list(iter(functools.partial(b.recv, timeout=0), None))
    assert all_that_came(a, b) == []


@pytest.mark.parametrize("by", ["the handler", "another thread"])
@pytest.mark.parametrize("through", ["**kwargs", "partial"])
def test_a_message_is_put_back_though_calls_are_made_while_the_handler_runs(a, b, through, by):
    def talk():
        a.send(a, "stopping")
        a.recv(timeout=10)

    def last_word(*_):
        if by == "the handler":
            talk()
        else:
            with concurrent.futures.ThreadPoolExecutor(1) as pool:
                pool.submit(talk).result()
        raise Stop

    signal.signal(signal.SIGUSR1, last_word)
    a.send(b, "tide")
    assert not indirectly(through, b.recv)
    assert all_that_came(a, b) == ["tide"]


@pytest.mark.parametrize("through", ["**kwargs", "partial"])
def test_a_signal_after_the_last_look_of_an_indirect_load_spends_nothing(a, b, through):
    with a.put(VALUE) as handle:
        ticket, tracer = a.dumps(handle), sys.gettrace()
    assert not indirectly(through, b.loads, ticket)
    time.sleep(SETTLE_SECONDS)
    assert functools.partial(b.loads, ticket)().fetch() == VALUE
    assert sys.gettrace() is tracer
    await_empty(a)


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


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 332")
def test_a_ticket_stays_spent_if_a_signal_stops_the_native_code_that_its_load_feeds(a, b):
    with a.put(VALUE) as handle:
        steps = [functools.partial(b.loads, a.dumps(handle))]
    steps.append(functools.partial(signal.raise_signal, signal.SIGUSR1))
    results = []
    with pytest.raises(Stop):
        results.extend(map(operator.call, steps))
    results.pop().drop()
    await_empty(a)


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 332")
def test_a_ticket_is_spent_before_the_code_that_its_load_feeds_returns(a, b):
    def work(handle):
        handle.drop()
        await_empty(a)

    with a.put(VALUE) as handle:
        tickets = [a.dumps(handle)]
    list(map(work, map(b.loads, tickets)))


def test_a_ticket_stays_spent_if_the_native_call_that_its_load_feeds_times_out(start, connect):
    cluster = start(2, memory="256MiB")
    a = connect(cluster.nodes[0])
    with a.put(bytes(60 << 20)) as handle:
        tickets = [a.dumps(handle)]
    with connect(cluster.add_node()) as far, pytest.raises(moorings.Timeout):
        list(map(operator.methodcaller("fetch", timeout=0), map(far.loads, tickets)))
    await_empty(a)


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


@pytest.mark.parametrize("through", ["**kwargs", "partial"])
def test_a_signal_after_the_last_look_of_an_indirect_send_is_not_raised_from_it(a, b, through):
    assert indirectly(through, a.send, b, "tide", trip=KILL) == [None]
    assert all_that_came(a, b) == ["tide"]


@pytest.mark.parametrize("through", ["**kwargs", "partial"])
def test_a_signal_after_the_last_look_of_an_indirect_dumps_comes_after_the_ticket(a, through):
    assert [a.loads(t) for t in indirectly(through, a.dumps, "tide", trip=KILL)] == ["tide"]


def test_a_direct_call_is_not_traced(a):
    """Python 3.13 can turn tracing off only so many times."""
    code = """
        import sys, moorings

        worker, events = moorings.connect(sys.argv[1]), []
        sys.addaudithook(lambda event, _: events.append(event))
        for _ in range(100):
            worker.send(worker, worker.loads(worker.dumps("tide")), timeout=10)
        print(events.count("sys.settrace"))
    """
    with script(code, a.address) as caller:
        assert caller.stdout.readline() == "0\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 332")
@pytest.mark.parametrize("case", ["two indirect calls", "interrupt_main"])
def test_a_send_that_has_sent_is_not_raised_from(a, b, case):
    def wrapper(*arguments):
        return a.send(*arguments, timeout=signal_when_freed(Seconds(10), KILL))

    if case == "interrupt_main":
        results = indirectly("**kwargs", a.send, b, "tide")
    else:
        results = []
        with pytest.raises(Stop):
            result = functools.partial(wrapper)(b, "tide")
            results.append(result)
            time.sleep(0)
    assert len(results) == len(all_that_came(a, b))


@pytest.mark.parametrize("caller", ["Python", "C"])
def test_no_signal_is_held_once_an_indirect_send_has_returned(a, b, caller):
    """From Python 3.12, there is no look after such a call of a plain function."""

    def signal_on_arrival():
        b.recv(timeout=10)
        time.sleep(0.02 if caller == "Python" else 1)
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)

    send, alarm = moorings.Worker.send, threading.Thread(target=signal_on_arrival)
    steps = functools.partial(a.send, b, "tide"), functools.partial(time.sleep, 20)
    began = time.monotonic()
    with pytest.raises(Stop):
        alarm.start()
        if caller == "C":
            list(map(operator.call, steps))
        send(*(a, b, "tide"))
        time.sleep(20)
    assert time.monotonic() - began < 15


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


def test_a_send_that_has_sent_does_not_wait_for_another_thread(a, b):
    """That thread keeps the GIL for as long as it may, and signals once the message has come."""
    receiver, has_returned = aio.Worker(b), False

    def signal_on_arrival():
        deadline = time.monotonic() + 20
        while not receiver._at_hand(None, None, None) and time.monotonic() < deadline:
            pass
        _thread.interrupt_main(signal.SIGUSR1)

    usual, busy = sys.getswitchinterval(), threading.Thread(target=signal_on_arrival)
    sys.setswitchinterval(0.2)
    try:
        with pytest.raises(Stop):
            busy.start()
            a.send(b, "the first to that worker, so it waits")
            has_returned = True
            busy.join()
    finally:
        sys.setswitchinterval(usual)
    assert has_returned


@contextlib.contextmanager
def signal_after_native_call(count):
    """Signals once so many calls of native code have returned to Moorings. Python looks there."""
    calls, signals = itertools.count(), []

    def profile(frame, event, _):
        is_ours = frame.f_code.co_filename.startswith(PACKAGE)
        if event == "c_return" and is_ours and frame.f_code.co_name not in CALLBACKS:
            if next(calls) == count:
                signals.append(count)
                signal_now()

    sys.setprofile(profile)
    try:
        with contextlib.suppress(Stop):
            yield signals
    finally:
        sys.setprofile(None)


def results_at_each_instant(call):
    """For each, a list of the result, which is empty if the call raised."""
    for count in itertools.count():
        results = []
        with signal_after_native_call(count) as signals:
            results.append(call())
        yield results
        if not signals:
            return


@pytest.mark.parametrize("is_async", [False, True], ids=["blocking", "asyncio"])
def test_a_signal_at_any_instant_of_dumps_leaves_no_ticket(a, is_async):
    def dumps():
        return asyncio.run(aio.Worker(a).dumps(handle)) if is_async else a.dumps(handle)

    with a.put(VALUE) as handle:
        for tickets in results_at_each_instant(dumps):
            for ticket in tickets:
                a.cancel(ticket)
    await_empty(a)


def test_a_signal_at_any_instant_of_a_load_on_a_loop_spends_nothing(a, b):
    def make_ticket():
        with a.put(VALUE) as handle:
            return a.dumps(handle)

    def load():
        return asyncio.run(aio.Worker(b).loads(ticket))

    ticket = make_ticket()
    for handles in results_at_each_instant(load):
        time.sleep(0.05)
        with handles[0] if handles else b.loads(ticket) as handle:
            assert handle.fetch() == VALUE
        ticket = make_ticket()
    a.cancel(ticket)
    await_empty(a)


@pytest.mark.parametrize("padding", [0, 100_000], ids=["at once", "after a wait"])
def test_a_signal_at_any_instant_of_a_send_on_a_loop_sends_nothing(a, b, padding):
    all_that_came(a, b)
    for sent in results_at_each_instant(lambda: asyncio.run(aio.Worker(a).send(b, bytes(padding)))):
        assert len(all_that_came(a, b)) == len(sent)


@pytest.mark.parametrize("padding", [0, 100_000], ids=["at once", "after a wait"])
def test_a_signal_at_any_instant_of_a_recv_on_a_loop_takes_nothing(a, b, padding):
    def post():
        a.send(b, bytes(padding))
        a.flush()

    post()
    for received in results_at_each_instant(lambda: asyncio.run(aio.Worker(b).recv(timeout=10))):
        assert len(received) + len(all_that_came(a, b)) == 1
        post()


def test_a_signal_at_any_instant_of_a_flush_on_a_loop_hides_no_loss(start, connect):
    here, there = start(2).nodes
    sender = connect(here)

    def lose_a_message():
        receiver = connect(there)
        sender.send(to := receiver.id, "hello")
        sender.flush(timeout=20)
        with paused(here.pid):
            receiver.close()
            sender.send(to, "work")

    def is_told():
        try:
            asyncio.run(aio.Worker(sender).flush(timeout=20))
        except moorings.PeerGone:
            return True
        return False

    lose_a_message()
    for told in results_at_each_instant(is_told):
        assert told == [True] or is_told()
        lose_a_message()


def test_a_signal_at_any_instant_of_a_connect_on_a_loop_leaves_no_worker(a):
    for workers in results_at_each_instant(lambda: asyncio.run(aio.connect(a.address))):
        for worker in workers:
            worker.blocking.close()
    await_stats(a, workers=1)


class Phase(enum.Enum):
    RUN = 1


@dataclasses.dataclass(frozen=True, slots=True)
class Buoy:
    depth: float


class Pickled:
    def __getstate__(self):
        return {"depth": 1}


@pytest.mark.parametrize("error", [Stop, TypeError])
@pytest.mark.parametrize("body", [Phase.RUN, Buoy(1.0), Pickled()], ids=lambda b: type(b).__name__)
def test_a_handlers_exception_is_not_taken_for_a_body_that_needs_another_way(a, b, body, error):
    def handler(*_):
        raise error("from the handler")

    def profile(frame, event, _):
        if event == "call" and frame.f_code.co_name.endswith(("getstate", "state__", "_ex__")):
            sys.setprofile(None)
            signal_now()

    signal.signal(signal.SIGUSR1, handler)
    a.send(b, body)
    sys.setprofile(profile)
    try:
        with pytest.raises(error, match="from the handler"):
            a.send(b, body)
    finally:
        sys.setprofile(None)
    assert len(all_that_came(a, b)) == 1


class Signalling:
    """Its pickling does the next of the actions."""

    def __getstate__(self):
        act(None)


def test_a_send_raises_the_exception_of_a_handler_that_leaves_no_trace(a, b):
    def handler(number, frame):
        del frame
        signal.signal(number, signal.SIG_IGN)
        raise TypeError("from the handler")

    signal.signal(signal.SIGUSR1, handler)
    actions.append(signal_now)
    with pytest.raises(TypeError, match="from the handler"):
        a.send(b, Signalling())


def leaves_no_trace(error):
    def handler(number, frame):
        del frame
        signal.signal(number, signal.SIG_IGN)
        raise error("from the handler")

    return handler


@pytest.mark.parametrize(
    ("function", "error"),
    [
        ("_dataclass_getstate", TypeError),
        ("_plan_for_instance", TypeError),
        ("decompress", TimeoutError),
        ("genops", ValueError),
        ("of", TypeError),
    ],
)
def test_no_step_of_pickling_swallows_the_exception_of_such_a_handler(a, b, function, error):
    def profile(frame, event, _):
        if event == "call" and frame.f_code.co_name == function:
            sys.setprofile(None)
            signal_now()

    class Local:
        pass

    signal.signal(signal.SIGUSR1, leaves_no_trace(error))
    with a.put(VALUE) as handle, pytest.raises(error, match="from the handler"):
        sys.setprofile(profile)
        try:
            a.send(b, [Buoy(1.0), Local(), Archive(handle)])
        finally:
            sys.setprofile(None)
    assert not all_that_came(a, b)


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


class Archive:
    def __init__(self, sst):
        self.sst = sst

    def __getstate__(self):
        return bz2.compress(pickle.dumps(self.sst))


@pytest.mark.parametrize(
    ("function", "error"), [("decompress", TimeoutError), ("genops", ValueError)]
)
def test_a_handlers_exception_is_not_taken_for_data_that_cannot_be_searched(a, function, error):
    def handler(*_):
        raise error("from the handler")

    def profile(frame, event, _):
        if event == "call" and frame.f_code.co_name == function:
            sys.setprofile(None)
            signal_now()

    signal.signal(signal.SIGUSR1, handler)
    with a.put(VALUE) as handle:
        sys.setprofile(profile)
        try:
            with pytest.raises(error, match="from the handler"):
                a.put(Archive(handle))
        finally:
            sys.setprofile(None)
    await_empty(a)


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


@pytest.mark.parametrize("error", [TypeError, ValueError])
def test_a_signal_does_not_change_a_fill_value(a, error):
    assert all(array.filled().tolist() == [1, -9] for array in fetches_that_swallow(a, error))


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
