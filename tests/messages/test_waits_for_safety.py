"""A wait for messages to be safe succeeds only once they are, or says that it gave up."""

import asyncio
import contextlib
import subprocess
import sys
from concurrent.futures import wait

import pytest

import moorings
import moorings.aio
from support import WrongAnswer, demand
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


def test_a_worker_whose_node_has_gone_closes_in_silence(hosts, connect, capfd):
    here, there, _ = hosts
    sender = connect(here)
    sender.send(connect(there).id, "tide")
    here.kill()
    sender.close()
    assert DOUBT not in capfd.readouterr().err


@pytest.mark.xfail(reason="bug 6267", strict=True, raises=WrongAnswer)
def test_close_tells_of_messages_that_were_lost_just_before_it(hosts, connect, capfd):
    here, there, _ = hosts
    sender, receiver = connect(here), connect(there)
    sender.send(receiver.id, "ebb")
    pause(here.pid)
    sender.send(receiver.id, "flood")
    here.kill()
    with contextlib.suppress(moorings.Expelled):
        sender.close()
        demand(DOUBT in capfd.readouterr().err, "close says nothing")
