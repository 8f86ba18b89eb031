"""A message that `send` has accepted holds its handles, whatever becomes of its sender's host."""

import contextlib
import subprocess
import sys
import time

import pytest

import moorings
from support import MB, WrongAnswer, await_empty, demand
from support.faults import declare_dead, paused
from support.open_bugs import must_not_raise, publish_on

BEYOND_SOCKETS = [30_000] * 100


def test_a_long_message_to_a_paused_host_outlives_its_senders_host(start, connect):
    here, there, *keepers = start(4, memory="64MiB").nodes
    sender, receiver = connect(here), connect(there)
    publish_on(*keepers, "field", b"tide" * 25_000)
    handle = sender.lookup("field")
    sender.unpublish("field")
    with paused(there.pid):
        with handle:
            sender.send(receiver.id, (bytes(40_000), handle))
        time.sleep(3)
        here.kill()
    here.restart(repaired=False)
    with must_not_raise(moorings.PeerGone):
        assert receiver.recv(sender=sender.id, timeout=60).body[1].fetch() == b"tide" * 25_000
    await_empty(receiver)


def send_and_die(start, connect, lengths, last_call=moorings.Worker.close, seconds=3):
    """Gives how many arrive, when the sender's host is expelled while the receiver's is paused."""
    here, there, *keepers = start(4, memory="64MiB").nodes
    sender, receiver = connect(here), connect(there)
    publish_on(*keepers, "field", b"tide" * 25_000)
    with sender.lookup("field") as handle:
        sender.unpublish("field")
        with paused(there.pid):
            for number, length in enumerate(lengths):
                sender.send(receiver.id, (number, bytes(length), handle))
            last_call(sender)
            time.sleep(seconds)
            here.kill()
            here.restart(repaired=False)
    arrived = 0
    with pytest.raises(moorings.PeerGone):
        while True:
            number, body, handle = receiver.recv(sender=sender.id, timeout=60).body
            with handle:
                assert (number, len(body)) == (arrived, lengths[arrived])
                assert handle.fetch() == b"tide" * 25_000
            arrived += 1
    receiver.unpublish("done")
    await_empty(receiver)
    return arrived


def test_more_than_the_sockets_hold_arrives_once_and_in_order(start, connect):
    assert send_and_die(start, connect, [0, 30_000, 40_000, 30_000] * 20) == 80


@pytest.mark.parametrize(
    "deaths", [[], ["third"], ["sender", "third"], ["third", "sender"]], ids=str
)
def test_a_third_host_leaves_no_gap_repeat_or_value(start, connect, deaths):
    here, there, third = start(3, memory="64MiB").nodes
    sender, receiver = connect(here), connect(there)
    with receiver.put(b"tide" * 25_000) as handle:
        receiver.send(sender.id, handle)
    with sender.recv(timeout=60).body as handle, paused(there.pid):
        for number in range(10):
            sender.send(receiver.id, (number, bytes(number * 10_000), handle))
        sender.close()
        for death in deaths or [None]:
            time.sleep(3)
            if node := {"sender": here, "third": third}.get(death):
                node.kill()
                node.restart(repaired=False)
    numbers = []
    with pytest.raises(moorings.PeerGone):
        while True:
            numbers.append(receiver.recv(sender=sender.id, timeout=60).body[0])
    assert numbers == list(range(len(numbers) if deaths == ["sender", "third"] else 10))
    await_empty(receiver)


def test_a_sender_that_had_closed_is_gone_without_a_third_hosts_word(start, connect):
    here, there, third = start(3, memory="64MiB").nodes
    sender, receiver = connect(here), connect(there)
    sender.send(receiver.id, "tide")
    sender.close()
    assert receiver.watch(sender.id).result(10)
    witness = connect(here)
    with paused(third.pid):
        here.kill()
        declare_dead(here.id, there)
        assert receiver.watch(witness.id).result(10)
        assert receiver.recv(sender=sender.id, timeout=6).body == "tide"
        with pytest.raises(moorings.PeerGone):
            receiver.recv(sender=sender.id, timeout=6)


@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 3895")
def test_a_message_outlives_a_host_that_dies_just_after_send(start, connect):
    arrived = send_and_die(start, connect, BEYOND_SOCKETS, lambda _: None, seconds=0)
    demand(arrived == len(BEYOND_SOCKETS), "the last messages are lost")


def test_mail_needs_no_further_call_to_outlive_its_host(start, connect):
    assert send_and_die(start, connect, BEYOND_SOCKETS, lambda _: None) == len(BEYOND_SOCKETS)


@pytest.mark.parametrize(
    "call",
    [lambda it: it.publish("done", 1), lambda it: it.dumps("done"), moorings.Worker.close],
    ids=["publish", "dumps", "close"],
)
def test_a_host_may_die_as_soon_as_this_call_has_returned(start, connect, call):
    assert send_and_die(start, connect, BEYOND_SOCKETS, call, seconds=0) == len(BEYOND_SOCKETS)


IN_PYTHON = """if True:
    import sys, moorings
    worker = moorings.connect(sys.argv[1])
    for _ in range(100):
        worker.send(sys.argv[2], bytes(30_000))"""


def test_a_host_may_die_as_soon_as_a_sender_has_exited(start, connect):
    here, there, _ = start(3, memory="64MiB").nodes
    receiver = connect(there)
    with paused(there.pid):
        subprocess.run([sys.executable, "-c", IN_PYTHON, here.address, receiver.id], check=True)
        here.kill()
        here.restart(repaired=False)
    assert [receiver.recv(timeout=10).body for _ in range(100)] == [bytes(30_000)] * 100


IN_A_CHILD = """
import multiprocessing, os, sys, moorings

def send(worker):
    worker = worker or moorings.connect(sys.argv[1])
    for _ in range(100):
        worker.send(sys.argv[2], bytes(30_000))

class Early:
    def __reduce__(self):
        return moorings.connect, (sys.argv[1],)

if __name__ == "__main__":
    early = Early() if sys.argv[3] == "forkserver" else None
    child = multiprocessing.get_context(sys.argv[3]).Process(target=send, args=[early])
    child.start()
    child.join()
    os.kill(int(sys.argv[4]), 9)
"""


@pytest.mark.parametrize("method", ["fork", "forkserver"])
def test_a_host_may_die_as_soon_as_a_forked_sender_has_ended(start, connect, tmp_path, method):
    here, there, _ = start(3, memory="64MiB").nodes
    receiver = connect(there)
    (program := tmp_path / "program.py").write_text(IN_A_CHILD)
    with paused(there.pid):
        words = [here.address, receiver.id, method, str(here.pid)]
        subprocess.run([sys.executable, program, *words], check=True)
        here.restart(repaired=False)
    assert [receiver.recv(timeout=10).body for _ in range(100)] == [bytes(30_000)] * 100


def test_a_ticket_with_no_handles_may_be_given_no_time_after_a_send(start, connect):
    sender, receiver = map(connect, start(2, memory="64MiB").nodes)
    tickets = []
    for number in range(20):
        sender.send(receiver.id, number)
        # A busy machine may take longer than the grace.
        with contextlib.suppress(moorings.Timeout):
            tickets.append(sender.dumps("tide", timeout=0))
    assert len(tickets) >= 10


def test_no_call_waits_for_mail_that_no_host_can_take(start, connect):
    here, there = start(2, memory="64MiB", copies=1).nodes
    sender, receiver = connect(here), connect(there)
    with paused(there.pid):
        for number in range(4):
            sender.send(receiver.id, number, timeout=5)
            sender.dumps(number, timeout=5)
            time.sleep(1)
        sender.publish("done", 1, timeout=5)
    assert [receiver.recv(timeout=10).body for _ in range(4)] == [0, 1, 2, 3]


def test_a_message_with_a_handle_waits_for_no_window(start, connect):
    here, there, *keepers = start(4, memory="64MiB", window=1.9).nodes
    sender, receiver = connect(here), connect(there)
    publish_on(*keepers, "field", b"tide" * 25_000)
    with sender.lookup("field") as handle:
        sender.unpublish("field")
        sender.flush()
        sender.send(receiver.id, handle)
    time.sleep(1)
    here.kill()
    here.restart(repaired=False)
    assert receiver.watch(sender.id).result(60)
    with receiver.recv(sender=sender.id, timeout=60).body as handle:
        assert handle.fetch() == b"tide" * 25_000
    await_empty(receiver)


def test_more_than_a_deputy_takes_outlives_its_senders_host(start, connect):
    arrived = send_and_die(start, connect, [30_000] * 800)
    demand(arrived == 800, f"only {arrived} of 800 messages arrived")


def test_a_message_behind_a_waiting_put_outlives_its_senders_host(start, connect):
    cluster = start(1, memory="256MiB")
    here, there = cluster.nodes[0], cluster.add_node(memory="64MiB")
    sender, receiver = connect(here), connect(there)
    with sender.put(bytes(50 * MB)) as handle:
        sender.send(receiver.id, sender.put_async(bytes(30 * MB)))
        sender.send(receiver.id, handle, tag="saved")
        time.sleep(3)
        here.kill()
    declare_dead(here.id, there)
    with must_not_raise(moorings.PeerGone):
        receiver.recv(sender=sender.id, tag="saved", timeout=20)
    with pytest.raises(moorings.NotSaved, match="the sender's host was lost"):
        receiver.recv(sender=sender.id, timeout=20).body.fetch()
    await_empty(receiver)


def test_a_put_that_ends_while_its_receiver_is_paused_arrives_saved(start, connect):
    here, there, *others = start(4, memory="64MiB").nodes
    sender, receiver = connect(here), connect(there)
    with paused(there.pid):
        with paused(*(node.pid for node in others)):
            sender.send(receiver.id, future := sender.put_async(b"tide" * 25_000))
            for length in BEYOND_SOCKETS:
                sender.send(receiver.id, bytes(length))
        future.result(20).drop()
        time.sleep(3)
        here.kill()
        here.restart(repaired=False)
    assert receiver.recv(timeout=20).body.fetch() == b"tide" * 25_000
    for length in BEYOND_SOCKETS:
        assert receiver.recv(timeout=20).body == bytes(length)
    await_empty(receiver)
