"""A signal that comes late in a call, or in an asyncio one, doubles nothing and loses nothing."""

import asyncio
import contextlib
import functools
import gc
import itertools
import os
import random
import signal
import sys
import time

import pytest

import moorings
from moorings import aio
from names.test_published_under_faults import interrupted_beside
from processes.test_signals import (
    CALLBACKS,
    VALUE,
    Seconds,
    Stop,
    all_that_came,
    signal_now,
    signal_when_freed,
    stop,
)
from support import WrongAnswer, await_empty, await_stats, demand
from support.faults import pause
from support.open_bugs import begin, let_loose_values_go, must_not_raise, raising_once


@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 332")
def test_a_recv_that_a_signal_stops_as_it_returns_has_taken_nothing(a, b):
    """The last argument is freed as the call returns, and that signals."""
    a.send(b, "tide")
    with raising_once(KeyboardInterrupt()), pytest.raises(KeyboardInterrupt):
        functools.partial(b.recv)(timeout=signal_when_freed(Seconds(60)))
    demand(all_that_came(a, b) == ["tide"], "the message is lost")


@pytest.mark.parametrize("call", ["send", "recv", "recv_many"])
def test_a_signal_as_a_direct_call_returns_comes_once_the_program_has_the_result(a, b, call):
    a.send(b, "tide")
    result = "lost"
    with raising_once(KeyboardInterrupt()), pytest.raises(KeyboardInterrupt):
        if call == "send":
            result = a.send(b, "ebb", timeout=signal_when_freed(Seconds(60)))
        elif call == "recv":
            result = b.recv(timeout=signal_when_freed(Seconds(60)))
        else:
            result = b.recv_many(2, timeout=signal_when_freed(Seconds(60)))
        time.sleep(0)
    assert result != "lost"


class SignalsWhenPickled:
    def __reduce__(self):
        signal.raise_signal(signal.SIGUSR1)
        return int, ()


def test_a_handlers_type_error_during_pickling_reaches_the_program(a, b):
    with raising_once(TypeError("from the handler")), contextlib.suppress(TypeError):
        a.send(b, SignalsWhenPickled())
        raise WrongAnswer("the program never saw the handler's exception")


@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 1553")
def test_a_cancel_that_is_interrupted_is_undone(start, connect):
    first, second = start(2, carry_limit=1).nodes
    worker = connect(first)
    with worker.put(b"tide") as handle:
        ticket = worker.dumps(handle)
    with interrupted_beside(second):
        worker.cancel(ticket)
    let_loose_values_go(worker)
    with must_not_raise(moorings.HandleExpired):
        assert worker.loads(ticket).fetch() == b"tide"


def interrupt_at_some_step(change, cluster, interrupt):
    """Repeats a change until the log is paused under it, and interrupts that one."""
    made = []

    def stop():
        time.sleep(0.02)
        pause(cluster.arbiter.pid)
        time.sleep(0.1)
        interrupt()

    with pytest.raises(KeyboardInterrupt):
        begin(stop)
        while True:
            made.append(change())
    os.kill(cluster.arbiter.pid, signal.SIGCONT)
    moorings.connect(cluster.nodes[0].address, name=f"after {time.time_ns()}").close()
    return made


@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 1400")
def test_a_publish_that_is_interrupted_is_undone(cluster, a, interrupt):
    def publish():
        a.publish("state", now := time.time_ns())
        return now

    for _ in range(100):
        if made := interrupt_at_some_step(publish, cluster, interrupt):
            demand(a.lookup("state") == made[-1], "the name has changed")


@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 1554")
def test_a_take_over_that_is_interrupted_is_undone(cluster, interrupt):
    take_over = functools.partial(
        moorings.connect, cluster.nodes[0].address, name="a", replace=True
    )
    for _ in range(100):
        with contextlib.ExitStack() as stack, must_not_raise(moorings.Refused):
            made = list(
                map(stack.enter_context, interrupt_at_some_step(take_over, cluster, interrupt))
            )
            if made:
                made[-1].publish("state", 1)


# Bug 3727: a late signal spends a ticket.


class Alarm(BaseException):
    pass


@contextlib.contextmanager
def raising_alarms():
    def handler(*_):
        raise Alarm

    before, timer = signal.signal(signal.SIGALRM, handler), signal.getitimer(signal.ITIMER_REAL)
    try:
        yield lambda most: signal.setitimer(signal.ITIMER_REAL, random.uniform(1e-6, most))
    finally:
        signal.setitimer(signal.ITIMER_REAL, *timer)
        signal.signal(signal.SIGALRM, before)


def stop_loads_late(cluster, a, b, control=False):
    tickets, stopped, lost = [a.dumps(a.put(bytes(20_000))) for _ in range(600)], [], 0
    began = time.monotonic()
    for _ in range(20):
        b.loads(tickets.pop())
    usual = (time.monotonic() - began) / 20
    with raising_alarms() as alarm_within:
        for ticket in tickets:
            got = None
            with contextlib.suppress(Alarm):
                alarm_within(2 * usual)
                if not control:
                    got = b.loads(ticket)
                while True:
                    time.sleep(0.001)
            if got is None:
                stopped.append(ticket)
    time.sleep(5)
    for ticket in stopped:
        try:
            b.loads(ticket).fetch()
        except moorings.HandleExpired:
            lost += 1
    return lost and f"{lost} of {len(stopped)} stopped loads lost their values"


def test_a_direct_loads_that_a_signal_stops_has_spent_nothing(cluster, a, b):
    wrong = stop_loads_late(cluster, a, b)
    demand(not wrong, wrong)


# Bug 3728: a signal in a recv waits out the next sleep.


def signal_before_a_sleep(cluster, a, b, control=False):
    late, seconds, body = 0, [], bytes(10_000_000)
    with raising_alarms() as alarm_within:
        for _ in range(155):
            a.send(b, body)
            a.flush()
            _message = None
            began = time.monotonic()
            if len(seconds) < 5:
                _message = b.recv()
                seconds.append(time.monotonic() - began)
                continue
            with contextlib.suppress(Alarm):
                alarm_within(1.5 * sorted(seconds)[2])
                _message = b.recv()
                if control:
                    time.monotonic()  # Python looks for signals after any native call.
                time.sleep(1)
            late += time.monotonic() - began >= 1
            a.send(b, None)
            while b.recv().body is not None:
                pass
            if late == 3:
                return "three signals waited for the end of a sleep"
    return None


@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 3728")
def test_a_signal_in_a_recv_does_not_wait_for_the_next_sleep(cluster, a, b):
    wrong = signal_before_a_sleep(cluster, a, b)
    demand(not wrong, wrong)


# A signal at any instant of an asyncio call doubles nothing, and leaks nothing.

PACKAGE = os.path.dirname(moorings.__file__)


def results_at_each_instant(call):
    """Signals after each native call in turn. Gives a list of the result, empty if it raised."""
    previous = signal.signal(signal.SIGUSR1, stop)
    try:
        for count in itertools.count():
            calls, results = itertools.count(), []

            def profile(frame, event, _, calls=calls, count=count):
                code = frame.f_code
                is_ours = code.co_filename.startswith(PACKAGE) and code.co_name not in CALLBACKS
                if event == "c_return" and is_ours and next(calls) == count:
                    signal_now()

            sys.setprofile(profile)
            try:
                with contextlib.suppress(Stop):
                    results.append(asyncio.run(call()))
            finally:
                sys.setprofile(None)
            yield results
            if next(calls) <= count:
                return
    finally:
        signal.signal(signal.SIGUSR1, previous)


@pytest.mark.parametrize("padding", [0, 100_000], ids=["at once", "after a wait"])
def test_a_send_sends_at_most_once_and_leaks_nothing(a, b, padding):
    all_that_came(a, b)
    with a.put(VALUE) as handle:
        for sent in results_at_each_instant(
            lambda: aio.Worker(a).send(b, [handle, bytes(padding)])
        ):
            assert len(sent) <= len(all_that_came(a, b)) <= 1
    gc.collect()
    await_empty(a)


@pytest.mark.parametrize("padding", [0, 100_000], ids=["at once", "after a wait"])
def test_a_recv_takes_nothing_twice_and_leaks_nothing(a, b, padding):
    def post():
        with a.put(VALUE) as handle:
            a.send(b, [handle, bytes(padding)])
        a.flush()

    post()
    for received in results_at_each_instant(lambda: aio.Worker(b).recv(timeout=10)):
        bodies = [message.body for message in received] + all_that_came(a, b)
        assert [body[0].fetch() for body in bodies] in ([], [VALUE])
        post()
    del received, bodies
    all_that_came(a, b)
    gc.collect()
    await_empty(a)


def test_a_load_leaves_its_ticket_whole_or_spent(a, b):
    def make_ticket():
        with a.put(VALUE) as handle:
            return a.dumps(handle)

    def load():
        return aio.Worker(b).loads(ticket)

    ticket = make_ticket()
    for handles in results_at_each_instant(load):
        with contextlib.suppress(*[moorings.HandleExpired] * (not handles)):
            handles = handles or [b.loads(ticket)]
        for handle in handles:
            with handle:
                assert handle.fetch() == VALUE
        ticket = make_ticket()
    a.cancel(ticket)
    gc.collect()
    await_empty(a)


def test_a_connect_leaves_no_worker(a):
    for workers in results_at_each_instant(lambda: aio.connect(a.address)):
        for worker in workers:
            worker.blocking.close()
    gc.collect()
    await_stats(a, workers=1)
