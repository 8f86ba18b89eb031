"""Moorings never looks inside bytes, so an object may not pickle a handle for itself in a call."""

import asyncio
import bz2
import contextvars
import gc
import os
import pickle
import signal
import time
import zlib
from concurrent.futures import ThreadPoolExecutor

import pytest

import moorings
from moorings import aio
from support import MB, SETTLE_SECONDS, await_empty, run_child, takes
from support.faults import paused

VALUE = b"tide" * 25_000


class Compressed:
    def __init__(self, sst):
        self.sst = sst

    def __getstate__(self):
        return zlib.compress(pickle.dumps(self.sst))

    def __setstate__(self, state):
        self.sst = pickle.loads(zlib.decompress(state))


class Reduced(Compressed):
    def __reduce__(self):
        return pickle.loads, (pickle.dumps(self.sst),)


class Cached(Compressed):
    state = None

    def __getstate__(self):
        self.state = self.state or super().__getstate__()
        return self.state


class Hook:
    """Calls a function as it is pickled."""

    def __init__(self, function):
        self.function = function

    def __getstate__(self):
        self.function()


CALLS = {
    "put": lambda worker, value: worker.put(value),
    "send": lambda worker, value: worker.send(worker, value),
    "dumps": lambda worker, value: worker.dumps(value),
    "publish": lambda worker, value: worker.publish("state", value),
}


def refusal():
    return pytest.raises(moorings.Refused, match="return the handle itself")


@pytest.mark.parametrize("call", CALLS)
def test_an_object_that_pickles_its_own_handle_is_refused_and_leaves_nothing(a, call):
    with a.put(VALUE) as handle:
        for kind in Compressed, Reduced, Cached:
            for value in kind(handle), [lambda: "with definitions", kind([handle])]:
                with refusal():
                    CALLS[call](a, value)
    assert a.published() == []
    with pytest.raises(moorings.Timeout):
        a.recv(timeout=0.1)
    gc.collect()
    await_empty(a)


def test_a_send_to_nobody_of_an_object_that_pickles_its_own_handle_leaves_no_ticket(a):
    with a.put(VALUE) as handle, refusal():
        a.send("nobody", Compressed(handle), timeout=0.1)
    await_empty(a)


@pytest.mark.parametrize("call", CALLS)
def test_an_asyncio_call_is_refused_without_waiting_for_its_node_or_reading_its_data(
    cluster, a, call
):
    async def refused(value):
        with refusal():
            await CALLS[call](aio.Worker(a), value)

    terabyte = bz2.compress(bytes(32 * MB)) * 32768
    with a.put(VALUE) as handle, paused(cluster.nodes[0].pid), takes(at_most=0.3):
        asyncio.run(refused([terabyte, Compressed(handle)]))
    await_empty(a)


def test_an_object_that_pickles_a_state_with_no_handle_is_put(a):
    assert a.put(Compressed([1, 2])).fetch().sst == [1, 2]


def test_an_object_that_pickles_its_own_handle_goes_by_a_plain_pickle(a):
    with a.put(VALUE) as handle:
        with refusal():
            a.put(Compressed(handle))
        data = pickle.dumps(Compressed(handle))
    time.sleep(SETTLE_SECONDS)
    assert pickle.loads(data).sst.fetch() == VALUE
    await_empty(a)


def test_a_pickle_that_was_cached_before_the_put_is_an_ordinary_open_ticket(a):
    with a.put(VALUE) as handle:
        cached = Cached(handle)
        cached.__getstate__()
    with a.put(cached) as first, a.put(cached) as second:
        time.sleep(SETTLE_SECONDS)
        with first.fetch().sst as handle:
            assert handle.fetch() == VALUE
        time.sleep(SETTLE_SECONDS)
        with pytest.raises(moorings.HandleExpired):
            second.fetch()
    await_empty(a)


def test_an_object_with_an_expired_pickle_that_it_never_loads_is_put(a):
    with a.put(VALUE) as handle:
        a.cancel(old := pickle.dumps(handle))
    await_empty(a)
    assert a.put(Compressed(old)).fetch().sst == old


def test_a_signals_handler_that_pickles_a_handle_in_the_middle_of_a_put_is_refused(a):
    usual = signal.signal(signal.SIGUSR1, lambda *_: pickle.dumps(handle))
    try:
        with a.put(VALUE) as handle, refusal():
            a.put(Hook(lambda: signal.raise_signal(signal.SIGUSR1)))
    finally:
        signal.signal(signal.SIGUSR1, usual)
    await_empty(a)


def pickle_a_handle(address):
    with moorings.connect(address) as worker, worker.put(VALUE) as handle:
        assert pickle.loads(pickle.dumps(handle)).fetch() == VALUE
    os._exit(0)


def test_other_threads_children_and_later_callbacks_pickle_handles_beside_a_put(a):
    pickles, contexts = [], []

    def meanwhile():
        with ThreadPoolExecutor(1) as pool:
            pickles.append(pool.submit(pickle.dumps, handle).result())
        contexts.append(contextvars.copy_context())
        run_child(pickle_a_handle, a.address, method="fork")

    with a.put(VALUE) as handle:
        a.put(Hook(meanwhile)).drop()
        pickles.append(contexts[0].run(pickle.dumps, handle))
    for data in pickles:
        time.sleep(SETTLE_SECONDS)
        assert pickle.loads(data).fetch() == VALUE
    await_empty(a)
