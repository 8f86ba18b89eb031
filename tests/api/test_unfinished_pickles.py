"""A pickling or a load that does not finish frees nothing early, and keeps nothing for good."""

import contextlib
import pickle
import time

import pytest

import moorings
import moorings.aio
from api.test_inner_pickles import VALUE, Cached
from api.test_unfinished_tickets import Scene
from support import SETTLE_SECONDS, WrongAnswer, await_empty
from support.faults import paused
from support.open_bugs import (
    SignalsWhenLoaded,
    demand_empty,
    let_loose_values_go,
    must_not_raise,
    raising_once,
)


@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 317")
def test_a_pickle_can_be_loaded_again_long_after_its_interruption(a):
    with a.put(VALUE) as handle:
        data = pickle.dumps([handle, SignalsWhenLoaded()])
    with raising_once(KeyboardInterrupt()):
        with pytest.raises(KeyboardInterrupt):
            pickle.loads(data)
        let_loose_values_go(a)
        with must_not_raise(moorings.HandleExpired):
            assert pickle.loads(data)[0].fetch() == VALUE


@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 58")
def test_an_object_that_has_cached_its_pickle_can_be_fetched_twice(a):
    with a.put(VALUE) as handle:
        (cached := Cached(handle)).__getstate__()
    container = a.put(cached)
    container.fetch().sst.drop()
    let_loose_values_go(a, held=1)
    with must_not_raise(moorings.HandleExpired):
        assert container.fetch().sst.fetch() == VALUE


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=WrongAnswer, reason="bug 97")
def test_a_plain_pickle_that_fails_keeps_nothing(a):
    with a.put(VALUE) as handle, pytest.raises(TypeError):
        pickle.dumps([handle, (n for n in ())])
    demand_empty(a)


@pytest.mark.slow
@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 96")
def test_a_ticket_is_ended_if_its_makers_host_dies_in_dumps(start, connect):
    """The call is never resumed, as if its process had died with the node."""
    scene = Scene(start, connect)
    maker = connect(scene.home)
    scene.hand_to(maker.id)
    call = moorings.aio.Worker(maker)._dumps(maker.recv().body, None, False, None, None)
    with contextlib.closing(call):
        with paused(scene.backup.pid):
            call.resume()
        scene.await_ticket()
        time.sleep(SETTLE_SECONDS)
        scene.home.restart(repaired=False)
        demand_empty(scene.reader)


@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 3272")
def test_a_ticket_of_carried_handles_cannot_be_loaded_once_it_is_cancelled(start, connect):
    worker = connect(start(2).nodes[0])
    with worker.put(b"tide") as handle:
        assert handle.fetch() and handle.carried
        ticket = worker.dumps(handle)
    worker.cancel(ticket)
    await_empty(worker)
    with contextlib.suppress(moorings.HandleExpired):
        raise WrongAnswer(f"the load gave {worker.loads(ticket)!r}")
