"""A signal at any instant of an asyncio call doubles nothing, and leaks nothing."""

import asyncio
import contextlib
import gc
import itertools
import os
import signal
import sys

import pytest

import moorings
from api.test_signals import CALLBACKS, VALUE, Stop, all_that_came, signal_now, stop
from moorings import aio
from support import await_empty, await_stats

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
