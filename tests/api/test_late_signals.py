"""A call that a signal's handler stops has done nothing, and the handler's exception is seen."""

import contextlib
import functools
import os
import signal
import time

import pytest

import moorings
from api.test_signals import Seconds, all_that_came, signal_when_freed
from faults.test_interrupted_changes import interrupted_beside
from support import WrongAnswer, demand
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
