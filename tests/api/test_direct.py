"""Short messages that go straight between workers, while their copies go through the nodes."""

import contextlib
import itertools
import os
import random
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil
import pytest

import moorings
from support import SETTLE_SECONDS, await_empty, eventually, noise, script
from support.faults import declare_dead, paused
from support.network import isolated, shell
from support.toolchain import need

PATIENCE = 60
# With less time between them, messages to one receiver go through the nodes.
NO_FLOOD = 0.0015


def taken(worker):
    return worker.stats()["direct_messages"]


def pass_on(sender, receiver, count):
    """Each is sent when the last has come, so the receiver has to wait for it."""
    for number in range(count):
        time.sleep(NO_FLOOD)
        sender.send(receiver, number)
        assert receiver.recv(timeout=PATIENCE).body == number


def open_way(sender, receiver):
    before = taken(receiver)
    eventually(lambda: pass_on(sender, receiver, 100) or taken(receiver) > before + 50, PATIENCE)


@contextlib.contextmanager
def sent_past(node, sender, receiver, body, receive=lambda worker: worker.recv(timeout=0.5)):
    """Gives what arrives while the sender's node is paused. A node may stop with its doors shut."""
    for _ in range(20):
        open_way(sender, receiver)
        with paused(node.pid):
            sender.send(receiver, body)
            try:
                message = receive(receiver)
            except moorings.Timeout:
                pass
            else:
                yield message.body
                return
        receiver.recv(timeout=PATIENCE)
    pytest.fail("no message came straight from its sender")


def own_ports():
    return {connection.laddr for connection in psutil.Process().net_connections("udp")}


def test_a_handle_that_overtook_its_copy_arrives_once_and_is_freed_when_dropped(cluster, a, b, c):
    array = noise(100_000)
    handle = a.put(array)
    b.send(c, "met")
    with sent_past(cluster.nodes[0], a, b, handle) as early:
        handle.drop()
        b.send(c, early)
        early.drop()
    a.send(b, "next")
    a.flush()
    assert b.recv(timeout=0).body == "next"
    time.sleep(SETTLE_SECONDS)
    assert c.recv().body == "met"
    with c.recv().body as last:
        assert np.array_equal(last.fetch(), array)
    await_empty(a)


def test_a_handle_outlives_a_host_that_died_without_knowing_it_was_sent(start, connect):
    cluster = start(4, carry_limit=1)
    a, b, c = (connect(node) for node in cluster.nodes[:3])
    array = noise(100_000)
    with c.put(array) as first:
        c.send(a, first)
    handle = a.recv().body
    time.sleep(SETTLE_SECONDS)
    with sent_past(cluster.nodes[0], a, b, handle) as early:
        cluster.nodes[0].kill()
    declare_dead(cluster.nodes[0].id, cluster.nodes[1])
    time.sleep(SETTLE_SECONDS)
    with early:
        assert b.stats()["values"] == 1
        assert np.array_equal(early.fetch(), array)
    await_empty(b)


def test_a_flush_is_content_with_a_receiver_that_took_the_message_and_left(cluster, a, b):
    with sent_past(cluster.nodes[0], a, b, "stop"):
        b.close()
    a.flush(timeout=PATIENCE)


def test_a_receiver_whose_mailbox_is_never_empty_still_takes_datagrams(cluster, a, b):
    def receive(worker):
        for _ in range(100):
            worker.send(worker, None)
            worker.flush()
            time.sleep(NO_FLOOD)
            if (message := worker.recv()).body:
                return message
        raise moorings.Timeout("only its own messages came")

    with sent_past(cluster.nodes[0], a, b, "remote", receive) as body:
        assert body == "remote"


ECHO = """
    import sys, moorings
    worker = moorings.connect(sys.argv[1], name="echo")
    while True:
        message = worker.recv()
        worker.send(message.sender, message.body)
"""


def test_a_worker_that_is_killed_amid_direct_handoffs_leaves_nothing_held(cluster, a):
    array = noise(100_000)
    handle = a.put(array)
    with script(ECHO, cluster.nodes[1].address):

        def bounce():
            for _ in range(100):
                a.send("echo", handle, timeout=PATIENCE)
                a.recv(timeout=PATIENCE).body.drop()
            return taken(a) > 500

        eventually(bounce, PATIENCE)
        for _ in range(50):
            a.send("echo", handle)
        handle.drop()
        returned = [a.recv(timeout=PATIENCE)]
    with pytest.raises(moorings.PeerGone):
        while True:
            returned.append(a.recv(sender=returned[0].sender, timeout=PATIENCE))
    assert len(returned) <= 50
    for message in returned:
        with message.body as handle:
            assert np.array_equal(handle.fetch(), array)
    await_empty(a)


def mix(senders, receiver, count):
    """Short messages among long, fused and hasty ones. Each sender's has a thread of its own."""

    def send(sender):
        rng, array = random.Random(sender.id), np.arange(100)
        with sender.put(array) as handle:
            for number in range(count):
                extra = rng.choices([handle, None, bytes(2000), bytes(50_000)], [80, 10, 5, 2])[0]
                if rng.random() < 0.02:
                    extra = sender.put_async(array)
                sender.send(receiver, (number, extra), tag=sender.id)
                if rng.random() < 0.3:
                    time.sleep(NO_FLOOD)

    def receive(sender):
        for number in range(count):
            got, extra = receiver.recv(tag=sender.id, timeout=PATIENCE).body
            assert got == number
            if isinstance(extra, moorings.Handle):
                with extra:
                    assert number % 16 or extra.fetch()[-1] == 99

    with ThreadPoolExecutor(2 * len(senders)) as pool:
        for job in [pool.submit(*job) for job in itertools.product([send, receive], senders)]:
            job.result()
    for sender in senders:
        sender.flush()
    with pytest.raises(moorings.Timeout):
        receiver.recv(timeout=0)


def test_messages_of_every_kind_reach_several_threads_once_and_in_order(a, b, c):
    open_way(a, c)
    open_way(b, c)
    before = taken(c)
    eventually(lambda: mix([a, b], c, 1000) or taken(c) > before + 100, PATIENCE)
    await_empty(a)


def test_more_than_a_socket_holds_arrive_once_and_in_order(cluster, connect, b):
    senders = [connect(cluster.nodes[0]) for _ in range(20)]
    open_way(senders[0], b)
    for number in range(150):
        time.sleep(NO_FLOOD)
        for sender in senders:
            sender.send(b, number)
    got = [b.recv(timeout=PATIENCE) for _ in range(150 * len(senders))]
    for sender in senders:
        assert [message.body for message in got if message.sender == sender.id] == [*range(150)]


def test_what_strangers_send_to_a_door_is_ignored(a, b):
    before = own_ports()
    open_way(a, b)
    assert (doors := own_ports() - before)
    with socket.socket(type=socket.SOCK_DGRAM) as stranger:
        for door, length in itertools.product(doors, [0, 1, 16, 32, 100, 1200, 9000]):
            stranger.sendto(os.urandom(length), door)
    with pytest.raises(moorings.Timeout):
        b.recv(timeout=0.1)
    open_way(a, b)


def test_no_worker_opens_a_port_with_no_direct(start, connect):
    before = own_ports()
    a, b = map(connect, start(2, no_direct=True).nodes)
    pass_on(a, b, 600)
    assert taken(a) == 0 and own_ports() <= before


@isolated
def test_a_network_that_loses_datagrams_or_passes_none_loses_no_message(tmp_path):
    need("nft")
    with moorings.LocalCluster(2, carry_limit=1) as cluster:
        a, b = (moorings.connect(node.address) for node in cluster.nodes)
        open_way(a, b)
        shell("""
            nft add table inet lossy
            nft add chain inet lossy in '{ type filter hook input priority 0; }'
            nft add rule inet lossy in 'meta l4proto udp @th,200,8 < 32 drop'  # One in eight.
        """)
        mix([a], b, 500)
        shell("nft add rule inet lossy in 'meta l4proto udp drop'")
        # If each waited for its window, these would take over four minutes.
        began = time.monotonic()
        for _ in range(100):
            pass_on(a, b, 10)
            assert time.monotonic() - began < PATIENCE
        shell("nft delete table inet lossy")
        open_way(a, b)
        await_empty(a)


@isolated
def test_a_firewall_that_lets_only_answers_in_passes_no_datagram(tmp_path):
    """If it passed those of some pairs, the messages of all other pairs would wait."""
    need("nft")
    shell("""
        nft add table inet wall
        nft add chain inet wall in '{ type filter hook input priority 0; }'
        nft add rule inet wall in 'ct state established accept'
        nft add rule inet wall in 'meta l4proto udp drop'
    """)
    with moorings.LocalCluster(2) as cluster:
        a, b = (moorings.connect(node.address) for node in cluster.nodes)
        for _ in range(40):
            pass_on(a, b, 10)
            pass_on(b, a, 10)
        assert own_ports() and taken(a) == 0
