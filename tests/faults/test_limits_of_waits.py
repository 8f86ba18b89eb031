"""A wait ends when the reference says, with an error that names its cause."""

import subprocess
import time

import pytest

import moorings
from support import MB, MOORINGS, eventually, takes
from support.network import cut_off, isolated, shell
from support.open_bugs import begin, demand_soon, must_not_raise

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
