"""Bug 3727: a late signal spends a ticket."""

import contextlib
import random
import signal
import time

import moorings
from support import demand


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
    wrong = scene(cluster, a, b)
    demand(not wrong, wrong)
