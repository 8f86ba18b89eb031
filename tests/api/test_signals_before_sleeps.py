"""Bug 3728: a signal in a recv waits out the next sleep."""

import contextlib
import random
import signal
import time

import pytest

from support import WrongAnswer, demand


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


def scene(cluster, a, b, control=False):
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
    wrong = scene(cluster, a, b)
    demand(not wrong, wrong)
