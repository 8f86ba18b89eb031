"""Many messages at once, among threads, and to a worker that dies."""

import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import moorings
from support import await_empty, noise, script

PATIENCE = 60

ECHO = """
    import sys, moorings
    worker = moorings.connect(sys.argv[1], name="echo")
    while True:
        message = worker.recv()
        worker.send(message.sender, message.body)
"""


def test_a_worker_that_is_killed_amid_handoffs_leaves_nothing_held(cluster, a):
    array = noise(100_000)
    handle = a.put(array)
    with script(ECHO, cluster.nodes[1].address):
        for _ in range(500):
            a.send("echo", handle, timeout=PATIENCE)
            a.recv(timeout=PATIENCE).body.drop()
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
                    time.sleep(0.0015)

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
    mix([a, b], c, 1000)
    await_empty(a)


def test_a_flush_is_content_with_a_receiver_that_took_the_message_and_left(a, b):
    a.send(b, "stop")
    assert b.recv(timeout=PATIENCE).body == "stop"
    b.close()
    a.flush(timeout=PATIENCE)
