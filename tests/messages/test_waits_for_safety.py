"""A wait for messages to be safe succeeds only once they are, or says that it gave up."""

import asyncio
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import wait

import pytest

import moorings
import moorings.aio
from support import MB, ROOT, eventually
from support.faults import pause, paused
from support.open_bugs import begin

DOUBT = "last messages are not known to have reached another host"


@pytest.fixture
def hosts(start):
    """The sender's, the receiver's, and the pids to pause so that no other takes their mail."""
    here, there, third = start(3, memory="64MiB", copies=1).nodes
    return here, there, (there.pid, third.pid)


def test_dumps_and_publish_wait_while_no_third_host_answers(hosts, connect):
    here, there, others = hosts
    sender, receiver = connect(here), connect(there)
    with paused(*others):
        sender.send(receiver.id, "tide")
        with pytest.raises(moorings.Timeout):
            sender.dumps("sent", timeout=2.5)
        publishing = begin(sender.publish, "sent", 1)
        assert not wait([publishing], timeout=0.5).done
    publishing.result(40)
    assert receiver.recv(timeout=20).body == "tide"


def close(address, receiver):
    worker = moorings.connect(address)
    worker.send(receiver, "tide")
    worker.close()


async def close_in_a_loop(address, receiver):
    async with await moorings.aio.connect(address) as worker:
        await worker.send(receiver, "tide")


def fail_in_a_block(address, receiver):
    with moorings.connect(address) as worker:
        worker.send(receiver, "tide")
        raise KeyError


def test_close_raises_if_its_messages_are_unsafe_and_they_still_arrive(hosts, connect, capfd):
    here, there, others = hosts
    receiver = connect(there)
    words = here.address, receiver.id
    with paused(*others):
        closes = [begin(close, *words), begin(asyncio.run, close_in_a_loop(*words))]
        failure = begin(fail_in_a_block, *words)
        for closing in closes:
            with pytest.raises(moorings.Timeout, match=DOUBT):
                closing.result(40)
        assert isinstance(failure.exception(40), KeyError)
    assert capfd.readouterr().err.count(DOUBT) == 1
    assert [receiver.recv(timeout=20).body for _ in range(3)] == ["tide"] * 3


SENDER = """if True:
    import multiprocessing, sys, moorings
    def send():
        moorings.connect(sys.argv[1]).send(sys.argv[2], "tide")
    if sys.argv[3] == "child":
        multiprocessing.get_context("fork").Process(target=send).start()
    else:
        send()"""


def exit_after_a_send(node, receiver, how="itself"):
    words = [sys.executable, "-c", SENDER, node.address, receiver.id, how]
    return subprocess.run(words, check=True, text=True, capture_output=True).stderr


def test_an_exit_says_that_its_messages_are_unsafe(hosts, connect):
    here, there, others = hosts
    receiver = connect(there)
    with paused(*others):
        exits = [begin(exit_after_a_send, here, receiver, how) for how in ("itself", "child")]
        assert [ending.result(60).count(DOUBT) for ending in exits] == [1, 1]


def test_with_no_third_host_a_close_says_so_and_does_not_raise(start, connect, capfd):
    here, there = start(2, memory="64MiB").nodes
    receiver = connect(there)
    with paused(there.pid):
        close(here.address, receiver.id)
    assert DOUBT in capfd.readouterr().err


def leave_unsafe(here, sender, receiver):
    sender.send(receiver.id, "ebb")
    pause(here.pid)
    sender.send(receiver.id, "flood")


def test_close_tells_of_messages_that_were_lost_just_before_it(hosts, connect, capfd):
    here, there, _ = hosts
    sender = connect(here)
    handle = sender.put(bytes(MB))
    leave_unsafe(here, sender, connect(there))
    here.kill()
    # Neither of these raises, so neither tells of the loss.
    eventually(lambda: not sender.alive)
    handle.drop()
    sender.close()
    sender.close()
    assert capfd.readouterr().err.count(DOUBT) == 1


def test_so_does_a_close_straight_after_the_loss(hosts, connect, capfd):
    """It raises if it learns of the loss only as it waits."""
    here, there, _ = hosts
    leave_unsafe(here, sender := connect(here), connect(there))
    here.kill()
    try:
        sender.close()
        said = capfd.readouterr().err
    except moorings.Expelled as error:
        said = str(error)
    assert DOUBT in said


LOSER = """if True:
    import os, signal, sys, time, moorings
    from support.faults import pause
    here, pid, receiver, there = sys.argv[1:]
    sender = moorings.connect(here)
    sender.send(receiver, "ebb")
    pause(int(pid))
    sender.send(receiver, "flood")
    os.kill(int(pid), signal.SIGKILL)
    while sender.alive:
        time.sleep(0.01)
    moorings.connect(there)"""


def test_an_exit_tells_of_messages_that_were_lost_before_it(hosts, connect):
    here, there, _ = hosts
    words = [here.address, str(here.pid), connect(there).id, there.address]
    ended = subprocess.run(
        [sys.executable, "-c", LOSER, *words], cwd=ROOT / "tests", text=True, capture_output=True
    )
    assert (ended.returncode, ended.stderr.count(DOUBT)) == (0, 1), ended.stderr


def test_a_worker_whose_node_has_gone_closes_in_silence_with_nothing_to_tell(hosts, connect, capfd):
    here, there, _ = hosts
    receiver = connect(there)
    idle, flushed, local, told = workers = [connect(here) for _ in range(4)]
    flushed.send(receiver.id, "tide")
    flushed.flush(timeout=30)
    local.send(idle.id, "tide")
    leave_unsafe(here, told, receiver)
    here.kill()
    with pytest.raises(moorings.Expelled):
        told.flush(timeout=30)
    for worker in workers:
        worker.close()
    assert DOUBT not in capfd.readouterr().err


def test_nor_does_one_tell_of_messages_that_its_stopping_node_delivered(hosts, connect, capfd):
    here, there, _ = hosts
    sender, receiver = connect(here), connect(there)
    sender.send(receiver.id, "tide")
    os.kill(here.pid, signal.SIGTERM)
    eventually(lambda: not here.running, 60)
    sender.close()
    assert DOUBT not in capfd.readouterr().err
    assert receiver.recv(timeout=20).body == "tide"


def test_nor_of_messages_that_had_long_been_safe(hosts, connect, capfd):
    here, there, _ = hosts
    sender, other, receiver = connect(here), connect(here), connect(there)
    sender.send(receiver.id, "tide")
    receiver.recv(timeout=20)
    other.send(receiver.id, "tide")
    other.flush(timeout=30)
    # Both are safe now. Nothing shows when the node has said so, which takes two of its looks.
    time.sleep(8)
    here.kill()
    sender.close()
    assert DOUBT not in capfd.readouterr().err


def test_nor_of_messages_in_a_cluster_that_its_own_process_has_closed(capfd):
    with moorings.LocalCluster(2, memory="64MiB") as cluster:
        here, there = cluster.nodes
        sender = moorings.connect(here.address)
        with moorings.connect(there.address) as receiver:
            leave_unsafe(here, sender, receiver)
    sender.close()
    assert DOUBT not in capfd.readouterr().err
