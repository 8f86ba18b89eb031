"""A ticket or a pickle that is left unfinished frees nothing early, and keeps nothing for good."""

import asyncio
import contextlib
import io
import json
import os
import pickle
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import moorings
import moorings.aio
from support import (
    MB,
    SETTLE_SECONDS,
    WrongAnswer,
    await_empty,
    await_stats,
    command,
    eventually,
    is_gone,
    script,
)
from support.faults import Saved, keepers, pause, paused
from support.open_bugs import (
    SignalsWhenLoaded,
    demand_empty,
    let_loose_values_go,
    must_not_raise,
    raising_once,
)
from values.test_classes import VALUE, Cached

TTL_SECONDS = 10

MAKER = """
    import sys, moorings
    worker = moorings.connect(sys.argv[1], name="maker")
    handle = worker.recv().body
    sys.stdin.readline()
    print(flush=True)
    try:
        print(worker.dumps(handle, to=sys.argv[2] or None).hex())
    except moorings.Expelled:
        print()
    sys.stdin.readline()
"""


class Scene:
    """The reader is on the value's backup, so any ticket for it waits for that host."""

    def __init__(self, start, connect, **settings):
        cluster = start(4, expel_after=4, **settings)
        self.writer = connect(cluster.nodes[0])
        self.saved = Saved.put(self.writer, MB)
        self.owner, self.backup = keepers(self.saved.handle, cluster)
        self.home = next(node for node in cluster.nodes[1:] if node is not self.backup)
        self.reader = connect(self.backup)

    def hand_to(self, maker):
        with self.saved.handle:
            self.writer.send(maker, self.saved.handle)
        time.sleep(SETTLE_SECONDS)

    def await_ticket(self):
        eventually(lambda: json.loads(command("ls", "--json", node=self.owner).stdout)["tickets"])

    def assert_still_open(self, ticket):
        """Once its loader's hold has gone, the ticket alone keeps the value."""
        self.await_ticket()
        time.sleep(SETTLE_SECONDS)
        with self.reader.loads(ticket)[0] as handle:
            Saved(handle, self.saved.seed).check()
        await_empty(self.reader)


def begin_dumps(maker):
    print(file=maker.stdin, flush=True)
    maker.stdout.readline()
    time.sleep(0.5)


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["addressed", "open"])
def test_a_ticket_is_withdrawn_if_its_maker_is_killed_in_dumps(start, connect, kind):
    scene = Scene(start, connect)
    with script(MAKER, scene.home.address, scene.reader.id * (kind == "addressed")) as maker:
        scene.hand_to("maker")
        with paused(scene.backup.pid):
            begin_dumps(maker)
            maker.kill()
            maker.wait()
            time.sleep(0.2)
    await_empty(scene.reader)


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["addressed", "open"])
def test_a_ticket_that_timed_out_is_withdrawn_though_its_host_is_expelled(start, connect, kind):
    """When that host wakes, it finds the answer that it waited for, and then its expulsion."""
    scene = Scene(start, connect)
    maker = connect(scene.home)
    scene.hand_to(maker.id)
    handle, to = maker.recv().body, scene.reader.id if kind == "addressed" else None
    with paused(scene.backup.pid):
        with pytest.raises(moorings.Timeout):
            maker.dumps(handle, to=to, timeout=0.3)
        pause(scene.home.pid)
    with paused(scene.home.pid):
        command("expel", scene.home.id, node=scene.owner)
    await_empty(scene.reader)


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["addressed", "open"])
def test_a_maker_that_is_expelled_in_dumps_still_gets_a_ticket_that_was_made(start, connect, kind):
    scene = Scene(start, connect)
    with script(MAKER, scene.home.address, scene.reader.id * (kind == "addressed")) as maker:
        scene.hand_to("maker")
        with paused(scene.backup.pid):
            begin_dumps(maker)
            pause(maker.pid)
        with paused(maker.pid):
            await_stats(scene.reader, expelled=1)
        ticket = bytes.fromhex(maker.stdout.readline())
    with scene.reader.loads(ticket) as handle:
        Saved(handle, scene.saved.seed).check()
    await_empty(scene.reader)


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["addressed", "open"])
def test_ticket_ttl_ends_a_ticket_whose_makers_node_dies_in_dumps(start, connect, kind):
    """The call is never resumed, as if its process had died with the node."""
    scene = Scene(start, connect, ticket_ttl=TTL_SECONDS)
    maker, to = connect(scene.home), [scene.reader] if kind == "addressed" else None
    scene.hand_to(maker.id)
    maker.send(scene.reader, "so that the call has nobody to look up")
    maker.flush()
    call = moorings.aio.Worker(maker)._dumps(maker.recv().body, to, False, None, None)
    with paused(scene.backup.pid):
        call.resume()
    scene.await_ticket()
    time.sleep(SETTLE_SECONDS)
    scene.home.kill()
    with contextlib.closing(call):
        await_empty(scene.reader)


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["addressed", "open"])
@pytest.mark.parametrize("when", ["in dumps", "after it has raised"])
def test_a_process_that_outlives_its_node_ends_a_ticket_that_it_never_got(
    start, connect, kind, when
):
    scene = Scene(start, connect)
    maker, to = connect(scene.home), [scene.reader] if kind == "addressed" else None
    scene.hand_to(maker.id)
    maker.send(scene.reader, "so that the call has nobody to look up")
    maker.flush()
    call = moorings.aio.Worker(maker)._dumps(maker.recv().body, to, False, None, None)
    with paused(scene.backup.pid):
        call.resume()
        time.sleep(0.5)
        pause(scene.home.pid)
    scene.await_ticket()
    if when == "after it has raised":
        call.close()
    scene.home.kill()
    if when == "in dumps":
        eventually(lambda: not maker.alive)
        assert call.resume() is None
        with pytest.raises(moorings.Expelled):
            _ = call.result
    await_empty(scene.reader)


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["addressed", "open"])
def test_a_worker_that_is_closed_in_dumps_leaves_no_ticket_but_those_it_gave(a, kind):
    """The node must answer just before it reads of the closing, so there are many tries."""

    def make_tickets(maker, handle, tickets):
        with contextlib.suppress(moorings.Refused, moorings.HandleDropped):
            while True:
                tickets.append(maker.dumps(handle, to=a if kind == "addressed" else None))

    with a.put(bytes(MB)) as handle, ThreadPoolExecutor(1) as pool:
        for turn in range(100):
            maker, tickets = moorings.connect(a.address), []
            a.send(maker, handle)
            making = pool.submit(make_tickets, maker, maker.recv().body, tickets)
            time.sleep(turn * 30e-6)
            maker.close()
            making.result()
            for ticket in tickets:
                a.cancel(ticket)
    await_empty(a)


@pytest.mark.slow
def test_ticket_ttl_ends_the_tickets_of_a_plain_pickle_that_fails(start, connect):
    a = connect(start(2, ticket_ttl=3).nodes[0])
    with a.put(b"value") as handle, pytest.raises(TypeError):
        pickle.dumps([handle, (n for n in ())])
    await_empty(a)


@pytest.mark.slow
def test_an_operator_can_cancel_the_tickets_of_a_plain_pickle_that_fails(a):
    with a.put(b"value") as handle, pytest.raises(TypeError):
        pickle.dumps([handle, (n for n in ())])
    (ticket,) = json.loads(command("ls", "--json", node=a).stdout)["tickets"]
    command("cancel", ticket["id"], node=a)
    await_empty(a)


def kill_and_wait(pid):
    if not is_gone(pid):
        os.kill(pid, signal.SIGKILL)
        time.sleep(2)


class Killer:
    """As it is unpickled, it kills a process and waits for that to be noticed."""

    def __init__(self, pid):
        self.pid = pid

    def __reduce__(self):
        return kill_and_wait, (self.pid,)


@pytest.mark.slow
def test_an_open_ticket_outlasts_a_node_that_dies_in_its_load(start, connect):
    scene = Scene(start, connect)
    loader = connect(scene.home)
    with scene.saved.handle as handle:
        ticket = scene.writer.dumps([handle, Killer(scene.home.pid)])
    with contextlib.suppress(moorings.Expelled):
        loader.loads(ticket)
    scene.assert_still_open(ticket)


HOOKS = []


def run_hooks():
    while HOOKS:
        HOOKS.pop()()


class Hook:
    """The first time that it is unpickled, it calls a function."""

    def __init__(self, function):
        HOOKS.append(function)

    def __reduce__(self):
        return run_hooks, ()


@pytest.mark.slow
def test_an_open_ticket_outlasts_a_node_that_is_expelled_in_its_load(start, connect):
    scene = Scene(start, connect)
    loader = connect(scene.home)

    def expel():
        with paused(scene.home.pid):
            command("expel", scene.home.id, node=scene.owner)
        # A node tells its workers one by one, so no other worker's word will do.
        eventually(lambda: not loader.alive, 30)

    with scene.saved.handle as handle:
        ticket = scene.writer.dumps([handle, Hook(expel)])
    with pytest.raises(moorings.Expelled):
        loader.loads(ticket)
    scene.assert_still_open(ticket)


class Pauser(Killer):
    """As it is unpickled, it pauses a process."""

    def __reduce__(self):
        return pause, (self.pid,)


@pytest.mark.slow
def test_a_load_that_returned_has_spent_its_ticket_once_its_expelled_node_is_back(start, connect):
    scene = Scene(start, connect)
    with scene.saved.handle as handle:
        ticket = scene.writer.dumps([handle, Pauser(scene.home.pid)])
    connect(scene.home).loads(ticket)
    with paused(scene.home.pid):
        command("expel", scene.home.id, node=scene.owner)
        scene.await_ticket()
    await_empty(scene.reader)


@pytest.mark.slow
def test_a_load_that_returned_has_spent_its_ticket_though_its_node_never_said_so(start, connect):
    """To every other host, this is the same as a node that dies before its load returns."""
    scene = Scene(start, connect)
    with scene.saved.handle as handle:
        ticket = scene.writer.dumps([handle, Pauser(scene.home.pid)])
    connect(scene.home).loads(ticket)
    scene.home.kill()
    await_empty(scene.reader)


class PauserAnywhere(Killer):
    """The same as `Pauser`, for a process that can't import this module."""

    def __reduce__(self):
        return exec, (f"import os, time; os.kill({self.pid}, {signal.SIGSTOP:d}); time.sleep(0.5)",)


@pytest.mark.slow
def test_ticket_ttl_ends_a_ticket_whose_loaders_whole_host_died_with_its_cancel(start, connect):
    scene = Scene(start, connect, ticket_ttl=TTL_SECONDS)
    with scene.saved.handle as handle:
        ticket = scene.writer.dumps([handle, PauserAnywhere(scene.home.pid)])
    code = """
        import sys, moorings
        print(len(moorings.connect(sys.argv[1]).loads(bytes.fromhex(sys.argv[2]))))
        input()
    """
    with script(code, scene.home.address, ticket.hex()) as loader:
        int(loader.stdout.readline())
        loader.kill()
    scene.home.kill()
    await_empty(scene.reader)


class Unloadable:
    def __reduce__(self):
        return int, ("not a number",)


@pytest.mark.slow
@pytest.mark.parametrize("protocol", [0, 2, 5])
def test_a_pickle_that_failed_to_load_can_be_cancelled(a, b, protocol):
    with a.put(b"before") as before, a.put(b"after") as after, a.put(b"last") as last:
        data = pickle.dumps([before, Unloadable(), after, {"deeper": last}], protocol)
    with pytest.raises(ValueError, match="not a number"):
        pickle.loads(data)
    await_stats(a, values=2)
    b.cancel(data)
    await_empty(a)


@pytest.mark.slow
def test_a_pickle_with_no_handles_is_no_ticket(a):
    with pytest.raises(moorings.BadHandle):
        a.cancel(pickle.dumps([b"moor", "moor"]))


@pytest.mark.slow
def test_what_a_failed_pickler_has_written_is_still_its_readers_to_load_or_cancel(a):
    """To a handle, these two calls of `dump` look like one, so neither can withdraw on failure."""
    file = io.BytesIO()
    pickler = pickle.Pickler(file)
    with a.put(b"whole") as whole, a.put(b"cut short") as cut_short:
        pickler.dump(whole)
        with pytest.raises(TypeError):
            pickler.dump([cut_short, bytes(MB), (n for n in ())])
    time.sleep(SETTLE_SECONDS)
    file.seek(0)
    with pickle.load(file) as handle:
        assert handle.fetch() == b"whole"
    await_stats(a, values=1)
    a.cancel(file.read())
    await_empty(a)


@pytest.mark.slow
def test_a_ticket_that_is_given_up_while_its_keepers_are_away_ends_when_they_return(start, connect):
    cluster = start(2, expel_after=2)
    writer = connect(cluster.nodes[0])
    made = writer.put(bytes(MB))  # Once others have joined, a put may choose any as its backup.
    home = cluster.add_node()
    cluster.add_node(), cluster.add_node()
    maker = connect(home)
    with made:
        handle = maker.loads(writer.dumps(made, to=[maker.id]))
    away = keepers(handle, cluster)
    assert home not in away

    def tickets():
        return json.loads(command("ls", "--json", node=home).stdout)["tickets"]

    async def give_up():
        with paused(home.pid):
            making = asyncio.create_task(moorings.aio.Worker(maker).dumps(handle))
            await asyncio.sleep(0)
        eventually(tickets)
        time.sleep(0.5)
        with paused(*(node.pid for node in away)):
            with pytest.raises(moorings.Unavailable):
                handle.fetch()
            eventually(lambda: len(maker.stats()["hosts"]) == 3)
            making.cancel()
            with pytest.raises(asyncio.CancelledError):
                await making
            time.sleep(0.5)

    asyncio.run(give_up())
    eventually(lambda: maker.stats()["values"] == 1)
    eventually(lambda: not tickets(), 8)
    assert handle.fetch() == bytes(MB)


@pytest.mark.slow
@pytest.mark.slow
def test_a_withdrawal_does_not_overtake_the_ticket_of_a_node_that_has_died(start, connect):
    """The order in which a node reads its links can only be made likely, hence five tries."""
    for _ in range(5):
        home, host, third = start(3, memory="64MiB", expel_after=4).nodes
        maker, owner, other = connect(home), connect(host), connect(third)
        owner.send(maker, [owner.put(bytes(100_000)) for _ in range(4)])
        handles = maker.recv().body
        time.sleep(0.5)
        with ThreadPoolExecutor() as pool, paused(host.pid):
            other.send(owner.id, "so that this link is read first")
            calls = []
            for handle in handles:
                time.sleep(0.05)
                calls.append(pool.submit(maker.dumps, handle))
            time.sleep(0.1)
            home.kill()
            given = [call.result() for call in calls if not call.exception()]
            time.sleep(0.5)
        time.sleep(1)
        for ticket in given:
            other.cancel(ticket)
        await_empty(other)


@pytest.mark.slow
@pytest.mark.slow
def test_a_withdrawal_is_seen_through_though_its_worker_is_closed_meanwhile(start, connect):
    home, host, third = start(3, memory="64MiB", expel_after=4).nodes
    maker, owner, other = connect(home), connect(host), connect(third)
    owner.send(maker, [owner.put(bytes(100_000)) for _ in range(4)])
    handles = maker.recv().body
    time.sleep(0.5)
    with ThreadPoolExecutor() as pool, paused(host.pid):
        other.send(owner.id, "so that this link is read first")
        time.sleep(0.05)
        calls = [pool.submit(maker.dumps, handle) for handle in handles]
        time.sleep(0.1)
        home.kill()
        given = [call.result() for call in calls if not call.exception()]
        time.sleep(0.5)
    time.sleep(0.5)
    owner.close()
    other.close()
    last = connect(third)
    for ticket in given:
        last.cancel(ticket)
    await_empty(last)


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["addressed", "open"])
@pytest.mark.parametrize("when", ["in dumps", "after it has raised"])
def test_a_worker_that_is_closed_passes_on_the_withdrawals_that_its_node_has_not_made(
    start, connect, kind, when
):
    scene = Scene(start, connect)
    maker, to = connect(scene.home), [scene.reader] if kind == "addressed" else None
    scene.hand_to(maker.id)
    maker.send(scene.reader, "so that the call has nobody to look up")
    maker.flush()
    call = moorings.aio.Worker(maker)._dumps(maker.recv().body, to, False, None, None)
    with paused(scene.backup.pid):
        call.resume()
        time.sleep(0.5)
        pause(scene.home.pid)
    scene.await_ticket()
    if when == "after it has raised":
        call.close()
    with ThreadPoolExecutor() as pool, contextlib.closing(call):
        pool.submit(maker.close)
        eventually(lambda: not maker.alive)
        scene.home.kill()
        await_empty(scene.reader)


# A pickling or a load that does not finish frees nothing early, and keeps nothing for good.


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
