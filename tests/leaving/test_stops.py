"""A node that is asked to stop hands over its values and its mail, while that advances."""

import json
import math
import os
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import psutil
import pytest

import moorings
from launching.test_run import hosts as hosts
from support import MB, MOORINGS, demand, eventually, is_gone, noise, script
from support.faults import paused
from support.network import bytes_on_loopback, isolated, shell
from support.open_bugs import (
    demand_soon,
    let_loose_values_go,
    must_not_raise,
    publish_on,
    side_by_side,
)


def publish_mebibytes(nodes, count):
    for node in nodes:
        with moorings.connect(node.address) as worker:
            for i in range(count):
                worker.publish(f"{node.id}/{i}", worker.put(bytes(1 << 20)))


def demand_a_handover(nodes):
    """A node that ends within its patience has handed everything over."""
    for node in nodes:
        os.kill(node.pid, signal.SIGTERM)
    try:
        demand_soon(lambda: not any(it.running for it in nodes), 12, "last copies have no heir")
    finally:
        for node in nodes:
            node.kill()


@pytest.mark.slow
def test_a_stop_spreads_its_values_over_smaller_hosts(start):
    cluster = start(2, memory="128MiB")
    old = list(cluster.nodes)
    publish_mebibytes(old[:1], 80)
    for _ in range(3):
        cluster.add_node(memory="64MiB")
    demand_a_handover(old)


@pytest.mark.slow
def test_a_cluster_shrinks_host_by_host_to_room_for_one_copy(start, connect):
    cluster = start(5, memory="32MiB")
    publish_mebibytes(cluster.nodes, 10)
    worker = connect(cluster.nodes[0])
    for node in cluster.nodes[2:]:
        os.kill(node.pid, signal.SIGTERM)
        eventually(lambda node=node: not node.running, 50)
    assert [len(worker.lookup(name).fetch()) for name in worker.published()] == [1 << 20] * 50


@pytest.mark.slow
def test_last_copies_get_room_before_backups(start):
    cluster = start(9, memory="64MiB")
    publish_mebibytes(cluster.nodes, 11)
    demand_a_handover(cluster.nodes[2:])


# Large hosts that keep little are stopped, beside small ones that have room for it all.
@pytest.mark.slow
def test_a_stop_of_large_hosts_spreads_their_values_over_small_ones(start, connect):
    cluster = start(2, memory="2GiB")
    old = list(cluster.nodes)
    with connect(old[0]) as worker:
        worker.publish("all", [worker.put(bytes(MB)) for _ in range(80)])
    for _ in range(4):
        cluster.add_node(memory="48MiB")
    for node in old:
        os.kill(node.pid, signal.SIGTERM)
    try:
        demand_soon(lambda: not any(it.running for it in old), 12, "last copies have no heir")
    finally:
        for node in old:
            node.kill()


# Large hosts that once kept much, and now keep little, are stopped beside small ones.
@pytest.mark.slow
def test_a_stop_spreads_what_was_put_beside_values_that_have_since_gone(start, connect):
    cluster = start(2, memory="2GiB")
    old = list(cluster.nodes)
    with connect(old[0]) as worker:
        scratch = [worker.put(bytes(MB)) for _ in range(800)]
        worker.publish("all", [worker.put(bytes(MB)) for _ in range(80)])
        del scratch
    let_loose_values_go(old[0], held=81)
    for _ in range(6):
        cluster.add_node(memory="32MiB")
    for node in old:
        os.kill(node.pid, signal.SIGTERM)
    try:
        demand_soon(lambda: not any(it.running for it in old), 12, "last copies have no heir")
    finally:
        for node in old:
            node.kill()


# A stop waits for as long as its handover advances.

DATA = bytes(1 << 20)


@pytest.mark.slow
@isolated
def test_a_stop_waits_for_a_host_that_was_full_at_first(start, connect, tmp_path):
    leaver, *others = start(3, memory="64MiB", copies=1).nodes
    writer, fillers = connect(leaver), [connect(node) for node in others]
    writer.publish("days", [writer.put(DATA) for _ in range(48)])
    held = [worker.put(DATA) for worker in fillers for _ in range(63)]
    shell("""
        ip link set lo mtu 1500
        tc qdisc add dev lo root tbf rate 16mbit burst 64k latency 20ms
    """)
    os.kill(leaver.pid, signal.SIGTERM)
    # No setting shortens a stop's 60 s of patience. The copy takes 25 s.
    time.sleep(48)
    held.clear()
    for worker in fillers:
        worker.close()
    eventually(lambda: not leaver.running, 120)
    shell("tc qdisc delete dev lo root")
    with must_not_raise(moorings.ValueLost):
        assert all(day.fetch() == DATA for day in connect(others[0]).lookup("days"))


# A stop does not take a slow copy for one that stands still.


@pytest.mark.slow
@isolated
def test_a_stop_sees_the_bytes_of_values_that_are_still_arriving(start, tmp_path):
    cluster = start(1, memory="64MiB", copies=1)
    address = f"{cluster.directory}/leaver"
    words = [MOORINGS, "node", "--listen=127.0.0.1:0", f"--join={cluster.join}", "--copies=1"]
    words += [f"--socket={address}", f"--secret-file={cluster.secret_file}", "--memory=64MiB"]
    words += ["--exit-with-stdin"]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as leaver:
        try:
            assert leaver.stdout.readline()
            with moorings.connect(address) as worker:
                worker.publish("days", [worker.put(bytes(1 << 20)) for _ in range(36)])
            shell("""
                ip link set lo mtu 1500
                tc qdisc add dev lo root tbf rate 2mbit burst 64k latency 20ms
            """)
            before = bytes_on_loopback()
            leaver.terminate()
            time.sleep(2)
            # This cuts its patience from 60 s to 2 s.
            leaver.stdin.close()
            time.sleep(9)
            assert bytes_on_loopback() - before > 1 << 18
            demand(leaver.poll() is None, "it gave up while bytes flowed")
        finally:
            leaver.kill()


@pytest.mark.slow
@isolated
def test_a_stop_waits_while_its_mail_is_being_taken(start, connect, tmp_path):
    cluster = start(1, memory="64MiB", copies=1)
    address, receiver = f"{cluster.directory}/leaver", connect(cluster.nodes[0])
    words = [MOORINGS, "node", "--listen=127.0.0.1:0", f"--join={cluster.join}", "--copies=1"]
    words += [f"--socket={address}", f"--secret-file={cluster.secret_file}", "--memory=64MiB"]
    words += ["--exit-with-stdin"]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as leaver:
        try:
            assert leaver.stdout.readline()
            shell("""
                ip link set lo mtu 1500
                tc qdisc add dev lo root tbf rate 4mbit burst 64k latency 20ms
            """)
            with moorings.connect(address) as sender:
                for _ in range(110):
                    sender.send(receiver.id, bytes(30_000))
                # It has 2 s of patience, and the messages take 7 s.
                leaver.stdin.close()
                for _ in range(110):
                    assert receiver.recv(timeout=40).body == bytes(30_000)
        finally:
            leaver.kill()


@pytest.mark.slow
@isolated
def test_a_stop_waits_while_the_bytes_of_a_sent_put_are_moving(start, connect, tmp_path):
    cluster = start(1, memory="64MiB")
    address, receiver = f"{cluster.directory}/leaver", connect(cluster.nodes[0])
    words = [MOORINGS, "node", "--listen=127.0.0.1:0", f"--join={cluster.join}", "--memory=64MiB"]
    words += [f"--socket={address}", f"--secret-file={cluster.secret_file}", "--exit-with-stdin"]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as leaver:
        try:
            assert leaver.stdout.readline()
            shell("""
                ip link set lo mtu 1500
                tc qdisc add dev lo root tbf rate 12mbit burst 64k latency 20ms
            """)
            with moorings.connect(address) as sender:
                sender.send(receiver.id, sender.put_async(value := bytes(9 * MB)))
                before = bytes_on_loopback()
                eventually(lambda: bytes_on_loopback() > before + MB)
                # It has 2 s of patience, and the rest takes over 5 s.
                leaver.stdin.close()
                assert receiver.recv(timeout=60).body.fetch(timeout=60) == value
        finally:
            leaver.kill()


# A stop gives up though full hosts go on taking turns.
@pytest.mark.slow
def test_a_stop_gives_up_though_two_full_hosts_take_turns(start, connect):
    cluster = start(1, memory="8MiB", copies=1)
    watcher = connect(cluster.nodes[0])
    address = f"{cluster.directory}/leaver"
    words = [MOORINGS, "node", "--listen=127.0.0.1:0", f"--join={cluster.join}", "--copies=1"]
    words += [f"--socket={address}", f"--secret-file={cluster.secret_file}", "--memory=64MiB"]
    words += ["--exit-with-stdin"]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as leaver:
        try:
            assert leaver.stdout.readline()
            with moorings.connect(address) as worker:
                worker.publish("days", [worker.put(bytes(1 << 20)) for _ in range(56)])
            [host] = watcher.stats()["hosts"].keys() - {cluster.nodes[0].id}
            leaver.terminate()
            time.sleep(5)
            cluster.add_node()
            # This cuts its patience from 60 s to 2 s.
            leaver.stdin.close()
            least, since = math.inf, time.monotonic()
            while leaver.poll() is None:
                demand(time.monotonic() < since + 13, "after 13 s with no progress, it still runs")
                # A small group may yet fit, and that is progress.
                left = watcher.stats()["hosts"].get(host, {}).get("stored_bytes", least)
                if left < least:
                    least, since = left, time.monotonic()
                time.sleep(0.1)
        finally:
            leaver.kill()


# A node that stops just after its workers have loaded open tickets.

PROGRAM = """
    import sys, moorings
    worker = moorings.connect(sys.argv[1])
    tickets = [worker.dumps(worker.put(bytes(100_000))) for _ in range(50)]
    print()
    input()
    for ticket in tickets:
        worker.loads(ticket).drop()
"""


@pytest.mark.slow
def test_a_stop_ends_the_tickets_that_its_workers_have_loaded(start, connect):
    def attempt(_):
        owner, backup = start(2, memory="64MiB").nodes
        with script(PROGRAM, owner.address) as program:
            program.stdout.readline()
            with paused(backup.pid):
                program.communicate("\n", 10)
                os.kill(owner.pid, signal.SIGTERM)
                time.sleep(0.5)
        assert program.returncode == 0
        eventually(lambda: not owner.running)
        worker = connect(backup)
        demand_soon(lambda: not worker.stats()["values"], 10, "values are still stored")

    side_by_side(attempt, range(8))


# A stopping node with mail for a host that is paused.
@pytest.mark.slow
def test_a_stop_delivers_its_mail_to_a_host_that_was_paused(start, connect):
    leaving, sleeper, _ = start(3, memory="64MiB").nodes
    sender, receiver = connect(leaving), connect(sleeper)
    with paused(sleeper.pid):
        sender.send(receiver.id, DATA)
        sender.stats()
        os.kill(leaving.pid, signal.SIGTERM)
        deadline = time.monotonic() + 15
        while leaving.running and time.monotonic() < deadline:
            time.sleep(0.1)
    with must_not_raise(moorings.PeerGone, moorings.Timeout):
        receiver.recv(timeout=5)


# A stop whose mail is stuck, while other hosts fetch from it.
def test_fetches_are_no_progress_for_mail_that_is_stuck(start, connect):
    cluster = start(2, memory="64MiB")
    backup, third = cluster.nodes
    address, reader = f"{cluster.directory}/leaver", connect(third)
    words = [MOORINGS, "node", "--listen=127.0.0.1:0", f"--join={cluster.join}", "--memory=64MiB"]
    words += [f"--socket={address}", f"--secret-file={cluster.secret_file}", "--exit-with-stdin"]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as leaver:
        try:
            owner = SimpleNamespace(
                address=address, id=json.loads(leaver.stdout.readline())["node"]
            )
            for day in range(20):
                publish_on(owner, backup, str(day), bytes(100_000))
            silent = cluster.add_node()
            sender, receiver = connect(owner), connect(silent)
            with paused(silent.pid):
                sender.send(receiver.id, "tide")
                sender.stats()
                # That gives it 2 s of patience.
                leaver.stdin.close()
                for day in range(20):
                    reader.lookup(str(day)).fetch()
                    time.sleep(0.4)
                demand(leaver.poll() is not None, "the stop still waits after 8 s")
        finally:
            leaver.kill()


# The copies of a node that is stopping are no backups.
def test_a_ready_line_warns_if_the_only_other_node_is_stopping(start, connect):
    stopping, restarted = start(2, memory="32MiB").nodes
    worker = connect(stopping)
    worker.publish("state", worker.put(bytes(100_000)))
    restarted.kill()
    os.kill(stopping.pid, signal.SIGTERM)
    eventually(lambda: "this node still has" in stopping.log.read_text())
    with pytest.warns(RuntimeWarning, match="too few hosts"):
        restarted.restart()
    assert connect(restarted).lookup("state").fetch() == bytes(100_000)


# A host of `moorings run` whose processes all get SIGTERM, while the job goes on.


def process_at(address):
    with socket.socket(socket.AF_UNIX) as probe:
        probe.connect(address)
        return psutil.Process(probe.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED))


def test_a_jobs_host_hands_over_as_it_shuts_down(hosts):
    words = [MOORINGS, "run", *hosts, "--copies=1", "--memory=64MiB", "sh", "-c", "echo; cat"]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as job:
        assert job.stdout.readline()
        stays, goes, *_ = map(str, sorted(hosts[-1].parent.glob("*/moorings-*/node.sock")))
        with moorings.connect(goes) as worker:
            worker.publish("sst", worker.put(sst := noise(20_000_000)))
        node = process_at(goes)
        for process in node, node.parent():
            process.terminate()
        eventually(lambda: is_gone(node.pid))
        with moorings.connect(stays) as worker:
            assert (worker.lookup("sst", timeout=5).fetch(timeout=5) == sst).all()


def test_no_secret_is_left_if_mpirun_kills_hosts_that_are_handing_over(hosts):
    words = [MOORINGS, "run", *hosts, "--memory=64MiB", "sh", "-c", "echo; cat"]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as job:
        assert job.stdout.readline()
        folders = list(hosts[-1].parent.glob("*/moorings-*"))
        with moorings.connect(str(folders[0] / "node.sock")) as worker:
            worker.publish("sst", worker.put(noise(1_000_000)))
        (mpirun,) = (it for it in psutil.Process(job.pid).children(True) if it.name() == "mpirun")
        mpirun.terminate()
        eventually(lambda: not any((it / "secret").exists() for it in folders))


def test_hosts_that_stop_together_with_nothing_to_hand_over_lose_nothing(start, connect):
    cluster = start(4, memory="64MiB")
    (first, *others), worker = cluster.nodes, connect(cluster.nodes[0])
    # So that all their goodbyes are in one view.
    with paused(cluster.arbiter.pid):
        for node in others:
            os.kill(node.pid, signal.SIGTERM)
        time.sleep(0.3)
    eventually(lambda: list(worker.stats()["hosts"]) == [first.id], 60)
    eventually(lambda: not any(it.running for it in others), 60)
    assert worker.stats()["lost"] == 0


@pytest.mark.slow
@pytest.mark.parametrize("was_terminated", [False, True])
def test_the_nodes_of_a_cluster_that_is_closed_keep_their_limit(start, was_terminated):
    """The node says which limit it has, so the test need not wait for that."""
    cluster = start(1, memory="8MiB", copies=1)
    how = {"join": cluster.join, "secret_file": cluster.secret_file}
    guests = moorings.LocalCluster(1, memory="64MiB", copies=1, **how)
    [node] = guests.nodes
    with moorings.connect(node.address) as worker:
        worker.publish("result", worker.put(bytes(40 * MB)))
    if was_terminated:
        os.kill(node.pid, signal.SIGTERM)
        eventually(lambda: "no host has answered that is not stopping" in node.log.read_text())
    with ThreadPoolExecutor() as threads, pytest.warns(RuntimeWarning):
        closing = threads.submit(guests.close)
        try:
            eventually(lambda: "60s with no progress" in node.log.read_text(), 30)
        finally:
            os.kill(node.pid, signal.SIGKILL)
            closing.result()
