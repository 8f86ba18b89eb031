"""A wait ends when the reference says, with an error that names its cause."""

import contextlib
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import recovery

import moorings
from support import MB, MOORINGS, WrongAnswer, await_empty, eventually, takes
from support.faults import Saved, declare_dead, keepers, paused
from support.network import cut_off, isolated, shell
from support.open_bugs import begin, demand_soon, must_not_raise

EXPEL_AFTER_SECONDS = 6
GIVE_UP_SECONDS = EXPEL_AFTER_SECONDS + 15


def seconds_until_it_gives_up(call):
    began = time.monotonic()
    with pytest.raises((moorings.Unavailable, moorings.Timeout)):
        call()
    return time.monotonic() - began


@pytest.fixture
def network(start):
    with recovery.Network(start, 4, expel_after=EXPEL_AFTER_SECONDS) as network:
        yield network


@pytest.mark.slow
def test_every_call_about_a_ticket_gives_up_and_leaves_nothing(network, connect):
    cluster = network.cluster
    owner = connect(cluster.nodes[0])
    saved = Saved.put(owner, MB)
    hosts = keepers(saved.handle, cluster)
    third, _ = set(cluster.nodes) - set(hosts)
    worker = connect(third)
    saved = saved.hand(owner, worker)
    to_load, to_cancel = worker.dumps(saved.handle), worker.dumps(saved.handle)
    worker.send(owner.id, "so that the id is known")
    calls = [
        lambda: worker.loads(to_load),
        lambda: worker.cancel(to_cancel),
        lambda: worker.dumps(saved.handle),
        lambda: worker.dumps(saved.handle, to=owner.id),
    ]
    # Neither half of a cluster expels the other, while both reach the arbiter.
    with ThreadPoolExecutor(len(calls)) as pool, network.cut_off(*hosts):
        waits = list(pool.map(seconds_until_it_gives_up, calls, timeout=GIVE_UP_SECONDS + 10))
    assert min(waits) > GIVE_UP_SECONDS - 1
    saved.handle.drop()
    with worker.loads(to_load) as handle:
        Saved(handle, saved.seed).check()
    await_empty(worker)


# No call waits for what can't come, or for a host that it has no need of.


def send_many(sender, receiver, count):
    for _ in range(count):
        sender.send(receiver, bytes(MB))


@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 3277")
def test_two_workers_that_only_send_to_each_other_finish_or_raise(a, b):
    sends = begin(send_many, a, b, 200), begin(send_many, b, a, 200)
    demand_soon(lambda: any(send.done() for send in sends), 5, "both still wait")


@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 3277")
def test_a_recv_by_tag_behind_many_other_messages_finishes_or_raises(a, b):
    begin(lambda: (send_many(a, b, 200), a.send(b, None, tag="last")))
    demand_soon(begin(lambda: b.recv(tag="last")).done, 5, "the recv still waits")


def test_a_default_cluster_outlives_its_arbiter(start, connect):
    cluster = start(3, expel_after=6)
    handle = connect(cluster.nodes[0]).put(bytes(MB))
    cluster.arbiter.kill()
    time.sleep(7)
    with must_not_raise(moorings.Timeout, moorings.Unavailable):
        assert handle.fetch(timeout=3) == bytes(MB)


def test_what_is_sent_to_a_paused_host_does_not_stop_the_puts_of_others(start, connect):
    here, *_, silent = start(4, memory="32MiB", expel_after=120).nodes
    sender, neighbour, receiver = connect(here), connect(here), connect(silent)
    with paused(silent.pid):
        with contextlib.suppress(moorings.StoreFull, moorings.Timeout):
            for _ in range(100):
                with sender.put(bytes(MB), timeout=5) as handle:
                    sender.send(receiver, handle, timeout=5)
        with must_not_raise(moorings.StoreFull):
            neighbour.put(bytes(MB), timeout=3)


@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 3884")
def test_what_is_forwarded_to_a_paused_host_does_not_stop_the_puts_of_others(start, connect):
    here, between, _, silent = start(4, memory="32MiB").nodes
    maker, forwarder, receiver = connect(here), connect(between), connect(silent)
    with paused(silent.pid), contextlib.suppress(moorings.Timeout):
        for _ in range(100):
            with must_not_raise(moorings.StoreFull), maker.put(bytes(MB), timeout=3) as handle:
                maker.send(forwarder, handle)
            forwarder.send(receiver, forwarder.recv().body, timeout=3)


@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 1260")
def test_a_silent_host_that_is_full_and_keeps_nothing_holds_up_no_ticket(start, connect):
    cluster = start(3, copies=3, memory="64MiB", expel_after=120)
    here, dead, _ = cluster.nodes
    worker = connect(here)
    handle = worker.put(bytes(40 * MB))
    with paused(cluster.add_node(memory="16MiB").pid):
        dead.kill()
        declare_dead(dead.id, here)
        with must_not_raise(moorings.Timeout):
            worker.dumps(handle, timeout=6)


# A wait ends when the reference says, with an error that names its cause.

ROOM_SECONDS = 20
SLACK_SECONDS = 5


@pytest.mark.slow
def test_a_drain_with_no_room_says_so_and_is_undone(start, connect):
    cluster = start(2, memory="128MiB", expel_after=5)
    worker = connect(node := cluster.nodes[0])
    worker.publish("checkpoint", [worker.put(bytes(2 * MB)) for _ in range(25)])
    cluster.add_node(memory="16MiB")
    words = [MOORINGS, "drain", "--node", node.address]
    done = subprocess.run(words, capture_output=True, text=True, timeout=60)
    assert done.returncode == 1 and "no room" in done.stderr
    assert not worker.stats()["hosts"][node.id]["draining"]


@pytest.mark.slow
def test_a_drain_with_no_room_is_undone_once_its_command_has_gone(start, connect):
    def is_draining():
        return worker.stats()["hosts"][node.id]["draining"]

    cluster = start(2, memory="128MiB")
    worker = connect(node := cluster.nodes[0])
    worker.publish("checkpoint", [worker.put(bytes(2 * MB)) for _ in range(25)])
    cluster.add_node(memory="16MiB")
    with subprocess.Popen([MOORINGS, "drain", "--node", node.address]) as drain:
        try:
            eventually(lambda: drain.poll() or is_draining(), 60)
        finally:
            drain.terminate()
    demand_soon(lambda: not is_draining(), 10, "the host still drains")
    worker.put(b"tide", timeout=10)


@pytest.mark.slow
@isolated
def test_a_new_view_does_not_restart_the_wait_of_a_load(start, connect, tmp_path):
    cluster = start(7, memory="64MiB", expel_after=15)
    owner, *others = cluster.nodes
    maker = connect(owner)
    usual = {host for _ in range(300) for host in maker.put(bytes(100_000)).hosts}
    backup = next((node for node in others if node.id not in usual), others[0])
    others.remove(backup)
    reader = connect(others[0])
    # So the value is in a group that only these two know of.
    cut_off([owner, backup], [cluster.arbiter, *others])
    ticket = maker.dumps(maker.put(bytes(100_000), timeout=15), timeout=5)
    owner.kill(), backup.kill()
    load = begin(reader.loads, ticket)
    demand_soon(load.done, 15 + 15 + SLACK_SECONDS, "the load has overrun its 30 s")
    assert isinstance(load.exception(), moorings.Unavailable | moorings.ValueLost)


@pytest.mark.slow
def test_a_put_behind_one_that_was_sent_waits_20_s_for_room(start, connect):
    worker, other = map(connect, start(2, memory="32MiB").nodes)
    all_the_room = other.create(31 * MB, "u1")
    worker.send(other.id, worker.put_async(bytes(12 * MB)))
    time.sleep(0.5)
    put = begin(worker.put, bytes(12 * MB))
    demand_soon(put.done, ROOM_SECONDS + SLACK_SECONDS, "the put still waits")
    assert isinstance(put.exception(), moorings.StoreFull | moorings.NotSaved)
    del all_the_room


def test_a_fetch_with_no_room_on_its_own_host_raises_store_full(start, connect):
    cluster = start(2, memory="128MiB")
    maker = connect(cluster.nodes[0])
    maker.publish("field", maker.put(bytes(50 * MB)))
    handle = connect(cluster.add_node(memory="16MiB")).lookup("field")
    with must_not_raise(moorings.Unavailable, moorings.Timeout), pytest.raises(moorings.StoreFull):
        handle.fetch(timeout=3)


@pytest.mark.slow
@pytest.mark.parametrize("part", [False, True], ids=["whole", "part"])
def test_a_fetch_waits_20_s_for_room(start, connect, part):
    cluster = start(1, memory="128MiB", copies=1)
    maker, reader = connect(cluster.nodes[0]), connect(cluster.add_node(memory="16MiB"))
    *others, last = reader.loads(maker.dumps([maker.put(bytes(12 * MB)) for _ in range(3)]))
    all_the_room = reader.fetch_many(others)
    with takes(19, 35), pytest.raises(moorings.StoreFull):
        last.fetch_rows(0, MB) if part else last.fetch()
    del all_the_room


@pytest.mark.slow
@isolated
def test_fetches_wait_their_turn_behind_bytes_that_are_on_their_way(start, connect, tmp_path):
    cluster = start(1, memory="256MiB", copies=1)
    maker, small = connect(cluster.nodes[0]), cluster.add_node(memory="16MiB")
    readers = [connect(small) for _ in range(32)]
    for reader in readers:
        maker.send(reader.id, maker.put(bytes(5 * MB)))
    shell("tc qdisc add dev lo root tbf rate 48mbit burst 1m latency 20ms")
    fetches = [begin(lambda it: len(it.recv().body.fetch()), reader) for reader in readers]
    assert [fetch.result(90) for fetch in fetches] == [5 * MB] * 32


# A timeout that is longer than a node's own wait for the log is still waited out.
@pytest.mark.slow
def test_calls_wait_for_a_leader_for_as_long_as_their_timeout(start, connect):
    cluster = start(2, memory="32MiB")
    address, worker = cluster.nodes[0].address, connect(cluster.nodes[0], "taken")
    worker.publish("step", 1)

    def claim(name, timeout, replace=False):
        with moorings.connect(address, name=name, replace=replace, timeout=timeout) as new:
            return new.name

    def begin_all(timeout):
        return [
            begin(lambda: worker.published(timeout=timeout)),
            begin(claim, "new", timeout),
            begin(claim, "taken", timeout, True),
        ]

    with paused(cluster.arbiter.pid):
        began = time.monotonic()
        unlimited, short, long = map(begin_all, [None, 13, 60])
        for call in unlimited:
            assert isinstance(call.exception(20), moorings.Unavailable)
        for call in short:
            assert isinstance(call.exception(20), moorings.Unavailable)
            assert time.monotonic() - began >= 13
    assert [call.result() for call in long] == [["step"], "new", "taken"]
