"""An accepted message arrives, and holds its handles, though hosts fall silent or die."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import wait

import numpy as np
import pytest

import moorings
from support import MB, WrongAnswer, await_empty, command, demand, eventually, noise, takes
from support.faults import declare_dead, paused
from support.network import cut_off, heal, isolated
from support.open_bugs import begin, must_not_raise, publish_on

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


# A third host keeps the mail for a silent one. No other host's silence holds up its receiver.

LENGTHS = [0, 30_000, 40_000, 30_000] * 20


def arrivals(receiver, sender):
    count = 0
    with pytest.raises(moorings.PeerGone):
        while True:
            number, body, handle = receiver.recv(sender=sender.id, timeout=60).body
            with handle:
                assert (number, len(body)) == (count, LENGTHS[count])
                assert handle.fetch() == b"tide" * 25_000
            count += 1
    return count


@pytest.mark.parametrize("early", [0, 40], ids=["at once", "after its deposits"])
def test_mail_outlives_its_host_when_two_neighbours_are_paused(start, connect, early):
    cluster = start(3, memory="64MiB")
    keepers = cluster.nodes[:2]
    # A sender first tries the host that joined after it.
    here, first, there = (cluster.add_node() for _ in range(3))
    sender, receiver = connect(here), connect(there)
    publish_on(*keepers, "field", b"tide" * 25_000)
    handle = sender.lookup("field")
    sender.unpublish("field")
    messages = [(number, bytes(length), handle) for number, length in enumerate(LENGTHS)]
    with paused(there.pid):
        for message in messages[:early]:
            sender.send(receiver.id, message)
        time.sleep(3 if early else 0)
        with paused(first.pid):
            for message in messages[early:]:
                sender.send(receiver.id, message)
            sender.close()
            time.sleep(5)
            here.kill()
    declare_dead(here.id, keepers[0])
    assert arrivals(receiver, sender) == len(LENGTHS)
    await_empty(receiver)


def leave(node, way):
    if way == "stop":
        os.kill(node.pid, signal.SIGTERM)
        eventually(lambda: not node.running, 30)
    else:
        command("drain", node=node)
        node.kill()


@pytest.mark.parametrize("way", ["stop", "drain"])
def test_a_deputy_leaves_only_once_it_has_forwarded_a_dead_hosts_mail(start, connect, way):
    cluster = start(3, memory="64MiB")
    here, deputy, there = (cluster.add_node() for _ in range(3))
    sender, receiver = connect(here), connect(there)
    with paused(there.pid):
        for number in range(100):
            sender.send(receiver.id, (number, bytes(30_000)))
        sender.dumps(None)
        here.kill()
    leaving = begin(leave, deputy, way)
    time.sleep(4)
    declare_dead(here.id, there)
    leaving.result(30)
    for number in range(100):
        assert receiver.recv(sender=sender.id, timeout=20).body[0] == number


@pytest.mark.parametrize("way", ["stop", "drain"])
def test_a_deputy_leaves_once_a_live_sender_has_another(start, connect, way):
    cluster = start(3, memory="64MiB")
    here, deputy, there = (cluster.add_node() for _ in range(3))
    sender, receiver = connect(here), connect(there)
    with paused(there.pid):
        for number in range(100):
            sender.send(receiver.id, (number, bytes(30_000)))
        sender.dumps(None)
        leave(deputy, way)
        here.kill()
    declare_dead(here.id, there)
    for number in range(100):
        assert receiver.recv(sender=sender.id, timeout=20).body[0] == number


def test_a_sender_waits_while_no_third_host_has_room_and_loses_nothing(start, connect):
    cluster = start(2, memory="64MiB")
    here, there = cluster.nodes
    cluster.add_node(memory="4MiB")
    sender, receiver, sent = connect(here), connect(there), 0
    with paused(there.pid), pytest.raises(moorings.Timeout):
        while sent < 400:
            sender.send(receiver.id, (sent, bytes(30_000)), timeout=3)
            sent += 1
            time.sleep(0.001)
    assert sent < 250
    sender.send(receiver.id, (sent, b""), timeout=10)
    assert [receiver.recv(timeout=10).body[0] for _ in range(sent + 1)] == list(range(sent + 1))


def test_a_host_whose_deposits_have_been_delivered_does_not_hide_a_senders_death(start, connect):
    here, there, third = start(3, memory="64MiB").nodes
    sender, receiver = connect(here), connect(there)
    with paused(there.pid):
        sender.send(receiver.id, "tide")
        sender.dumps(None)
    assert receiver.recv(timeout=10).body == "tide"
    time.sleep(3)
    here.kill()
    with paused(third.pid):
        declare_dead(here.id, there)
        with takes(at_most=12), pytest.raises(moorings.PeerGone):
            receiver.recv(sender=sender.id, timeout=20)


@pytest.mark.xfail(reason="bug 3991", strict=True, raises=WrongAnswer)
def test_a_paused_deputy_does_not_hide_a_senders_death(start, connect):
    here, there, third = start(3, memory="64MiB").nodes
    sender, receiver = connect(here), connect(there)
    with paused(there.pid):
        sender.send(receiver.id, "tide")
        sender.dumps(None)
        here.kill()
    with paused(third.pid):
        declare_dead(here.id, there)
        with must_not_raise(moorings.Timeout), pytest.raises(moorings.PeerGone):
            while True:
                receiver.recv(sender=sender.id, timeout=4)


def test_a_paused_bystander_does_not_hide_a_senders_death(start, connect):
    here, there, third = start(3, memory="64MiB").nodes
    sender, receiver = connect(here), connect(there)
    sender.send(receiver.id, "tide")
    sender.flush()
    assert receiver.recv(timeout=10).body == "tide"
    with paused(third.pid):
        here.kill()
        declare_dead(here.id, there)
        assert receiver.watch(sender.id).result(10)
        with must_not_raise(moorings.Timeout), pytest.raises(moorings.PeerGone):
            receiver.recv(sender=sender.id, timeout=6)


@isolated
def test_a_cut_from_a_bystander_does_not_hide_a_senders_death(tmp_path, start, connect):
    here, there, third = start(3, memory="64MiB", expel_after=8).nodes
    sender, receiver = connect(here), connect(there)
    sender.send(receiver.id, "tide")
    sender.flush()
    assert receiver.recv(timeout=10).body == "tide"
    cut_off([there], [third])
    here.kill()
    declare_dead(here.id, there)
    with must_not_raise(moorings.Timeout), pytest.raises(moorings.PeerGone):
        receiver.recv(sender=sender.id, timeout=14)


@isolated
def test_what_is_forwarded_after_peer_gone_is_dropped_and_freed(tmp_path, start, connect):
    here, there, third = start(3, memory="64MiB", expel_after=8).nodes
    sender, receiver = connect(here), connect(there)
    with sender.put(b"tide" * 25_000) as handle:
        cut_off([there], [here, third])
        for length in 0, 40_000:
            sender.send(receiver.id, (bytes(length), handle))
    time.sleep(3)
    here.kill()
    declare_dead(here.id, there)
    with pytest.raises(moorings.PeerGone):
        receiver.recv(sender=sender.id, timeout=60)
    heal()
    await_empty(receiver)
    with pytest.raises(moorings.Timeout):
        receiver.recv(timeout=1)


# A long body goes ahead of its message, to the receiver's host. If that is silent, it is put.

BODY = b"tide" * 250_000


def passes_at_once(sender, receiver, body=BODY):
    with takes(at_most=5):
        sender.send(receiver.id, body, timeout=10)
        assert receiver.recv(timeout=10).body == body


def test_one_to_the_same_host_passes_while_the_only_other_is_away(start, connect):
    here, away = start(2, memory="64MiB").nodes
    sender, receiver = connect(here), connect(here)
    with paused(away.pid):
        passes_at_once(sender, receiver)


def test_one_passes_from_a_drained_host(start, connect):
    drained, there, _ = start(3, memory="64MiB").nodes
    sender, receiver = connect(drained), connect(there)
    command("drain", node=drained)
    passes_at_once(sender, receiver)


def test_one_from_a_drained_host_waits_for_a_paused_one_and_then_outlives_its_own(start, connect):
    drained, there, *_ = start(4, memory="64MiB").nodes
    sender, receiver = connect(drained), connect(there)
    command("drain", node=drained)
    with paused(there.pid):
        sending = begin(sender.send, receiver.id, BODY)
        assert not wait([sending], timeout=2).done
    sending.result(10)
    command("drain", node=drained)
    drained.kill()
    assert receiver.recv(timeout=10).body == BODY


def test_one_passes_with_too_few_hosts_for_the_copies(start, connect):
    here, there, dead = start(3, memory="64MiB", copies=3).nodes
    sender, receiver = connect(here), connect(there)
    dead.kill()
    passes_at_once(sender, receiver)
    declare_dead(dead.id, here)
    passes_at_once(sender, receiver)


def test_two_full_hosts_swap_them(start, connect):
    a, b = map(connect, start(2, memory=16 * MB).nodes)
    _full = a.put(bytes(16 * MB))
    a.send(b.id, BODY, timeout=10)
    b.send(a.id, BODY, timeout=10)
    assert a.recv(timeout=10).body == b.recv(timeout=10).body == BODY


def test_one_that_cannot_be_put_is_sent_once_its_paused_host_is_back(start, connect):
    here, there, _ = start(3, memory=16 * MB).nodes
    sender, receiver = connect(here), connect(there)
    full = sender.create(16 * MB, "u1")
    with paused(there.pid):
        sending = begin(lambda: sender.send(receiver.id, BODY, timeout=20))
        assert not wait([sending], timeout=2).done
    sending.result(30)
    assert receiver.recv(timeout=10).body == BODY
    del full
    await_empty(receiver)


def test_unread_ones_take_none_of_their_senders_room(start, connect):
    cluster = start(1, memory="512MiB")
    sender = connect(cluster.add_node(memory="32MiB"))
    receivers = [connect(cluster.nodes[0]) for _ in range(12)]
    for seed, receiver in enumerate(receivers):
        sender.send(receiver.id, noise(8 * MB, seed), timeout=10)
    for seed, receiver in enumerate(receivers):
        assert np.array_equal(receiver.recv(timeout=10).body, noise(8 * MB, seed))
    await_empty(receiver)


def test_a_flushed_one_outlives_its_host_where_nothing_has_a_backup(start, connect):
    here, there, _ = start(3, memory="64MiB", copies=1).nodes
    sender, receiver = connect(here), connect(there)
    sender.send(receiver.id, BODY)
    sender.flush()
    here.kill()
    declare_dead(here.id, there)
    assert receiver.recv(sender=sender.id, timeout=10).body == BODY
    await_empty(receiver)


@pytest.mark.parametrize("note", ["short", BODY], ids=["short", "long"])
def test_a_future_and_a_note_are_sent_before_the_drop_that_makes_room(start, connect, note):
    cluster = start(1, memory="256MiB")
    sender, receiver = connect(cluster.nodes[0]), connect(cluster.add_node(memory="64MiB"))
    ballast = sender.put(bytes(50 * MB))
    sender.send(receiver.id, sender.put_async(bytes(30 * MB)), timeout=5)
    time.sleep(2.5)
    sender.send(receiver.id, note, timeout=5)
    sender.send(receiver.id, note, timeout=5)
    ballast.drop()
    assert receiver.recv(timeout=15).body.fetch() == bytes(30 * MB)
    assert [receiver.recv(timeout=10).body for _ in range(2)] == [note, note]
    await_empty(receiver)


def test_one_for_a_paused_host_outlasts_the_repairs_after_its_senders_death(
    start, connect, tmp_path
):
    nodes = start(4, memory="32MiB", spill_directory=tmp_path).nodes
    _, there, here, other = sorted(nodes, key=lambda node: node.id)
    sender, receiver, maker = map(connect, (here, there, other))
    held = [maker.put(bytes(MB), to=sender.id) for _ in range(48)]
    with paused(there.pid):
        sender.send(receiver.id, BODY)
        time.sleep(3)
        here.kill()
        time.sleep(6)
        here.restart(repaired=False)
    assert receiver.recv(sender=sender.id, timeout=20).body == BODY
    for handle in held:
        handle.drop()
    await_empty(receiver)


def test_one_for_a_paused_host_keeps_no_put_out_of_a_small_host(start, connect):
    cluster = start(2, memory="256MiB")
    here = cluster.nodes[0]
    small, there = cluster.add_node(memory="64MiB"), cluster.add_node()
    sender, receiver, bystander = connect(here), connect(there), connect(small)
    with paused(there.pid):
        sender.send(receiver.id, bytes(30 * MB))
        time.sleep(3)
        with paused(here.pid):
            time.sleep(2)
        bystander.put(bytes(36 * MB), timeout=10).drop()
    assert receiver.recv(timeout=20).body == bytes(30 * MB)
    await_empty(receiver)


def test_one_for_a_paused_host_outlives_its_senders_though_a_third_has_been_full(start, connect):
    cluster = start(2, memory="256MiB")
    here = cluster.nodes[0]
    small, there = cluster.add_node(memory="64MiB"), cluster.add_node()
    sender, receiver, bystander = connect(here), connect(there), connect(small)
    with paused(there.pid):
        sender.send(receiver.id, bytes(30 * MB))
        time.sleep(3)
        bystander.put(bytes(36 * MB), timeout=10).drop()
        time.sleep(6)
        here.kill()
        here.restart(repaired=False)
    assert receiver.recv(sender=sender.id, timeout=20).body == bytes(30 * MB)


@pytest.mark.parametrize("dies", [True, False])
def test_one_for_a_paused_host_goes_round_a_third_that_is_too_small(start, connect, dies):
    cluster = start(2, memory="256MiB")
    here, second = cluster.nodes
    cluster.add_node(memory="16MiB")
    there = cluster.add_node()
    sender, receiver, body = connect(here), connect(there), noise(30 * MB).tobytes()
    with paused(there.pid):
        sender.send(receiver.id, body)
        time.sleep(7)
        if dies:
            here.kill()
            declare_dead(here.id, second)
    assert receiver.recv(sender=sender.id, timeout=20).body == body
    await_empty(receiver)


def fill_with_views(receiver, maker, owner):
    held = []
    with pytest.raises((moorings.Timeout, moorings.StoreFull)):
        for _ in range(40):
            maker.send(receiver.id, maker.put(noise(4 * MB), to=owner.id))
            held.append(receiver.recv(timeout=10).body.fetch(timeout=1))
    return held


def test_one_for_a_full_host_is_sent_once_that_has_room_and_not_before(start, connect):
    cluster = start(2, memory="256MiB")
    sender, maker = map(connect, cluster.nodes)
    receiver = connect(cluster.add_node(memory="64MiB"))
    held = fill_with_views(receiver, maker, sender)
    with pytest.raises(moorings.Timeout):
        sender.send(receiver.id, ("timed out", bytes(40 * MB)), timeout=1)
    sending = begin(sender.send, receiver.id, ("waited", bytes(40 * MB)))
    assert not wait([sending], timeout=1).done
    held.clear()
    sending.result(20)
    assert receiver.recv(timeout=10).body == ("waited", bytes(40 * MB))
    await_empty(receiver)


@pytest.mark.parametrize("fault", ["paused", "killed"])
def test_one_that_waits_for_a_full_host_keeps_no_put_out_of_a_third(start, connect, fault):
    cluster = start(2, memory="256MiB")
    here, other = cluster.nodes
    third, there = (cluster.add_node(memory="64MiB") for _ in range(2))
    sender, maker, bystander, receiver = map(connect, (here, other, third, there))
    _held = fill_with_views(receiver, maker, sender)
    sending = begin(sender.send, receiver.id, bytes(50 * MB))
    assert not wait([sending], timeout=3).done
    if fault == "paused":
        with paused(here.pid):
            time.sleep(2)
            bystander.put(bytes(20 * MB), timeout=4).drop()
        return
    here.kill()
    here.restart(repaired=False)
    assert bystander.watch(sender.id).result(10)
    bystander.put(bytes(30 * MB), timeout=4).drop()
    assert isinstance(sending.exception(10), moorings.Expelled)


def test_one_that_waits_for_a_full_host_keeps_no_repair_out(start, connect):
    cluster = start(2, memory="256MiB")
    here, other = cluster.nodes
    sender, maker = connect(here), connect(other)
    for number in range(12):
        with sender.put(bytes([number]) * 4 * MB) as handle:
            sender.publish(f"v{number}", handle)
    bystander, receiver = (connect(cluster.add_node(memory="64MiB")) for _ in range(2))
    _held = fill_with_views(receiver, maker, sender)
    handles = [bystander.lookup(f"v{number}") for number in range(12)]
    begin(sender.send, receiver.id, bytes(50 * MB))
    time.sleep(3)
    here.kill()
    time.sleep(8)
    other.kill()
    for number, handle in enumerate(handles):
        assert handle.fetch(timeout=3) == bytes([number]) * 4 * MB
